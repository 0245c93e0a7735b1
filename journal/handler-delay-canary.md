# A canary with the first handler delay stalled the job

**Found by** a model tester. The new version also wrote window results to a topic that the job already wrote and read, so its topics and stores were the same. After one of two workers was restarted with it, no stage gave a result.

**Cause.** The later windows gained a [handler delay](handler-delays.md). The canary's tasks stopped until all tasks had reported a start, which those of the former version never do, and their promises held back every stage.

**Fix.** The [definition](definition-semantics.md) records whether a job with ordered stages delays handlers. A change applies once most workers have it, like [a change of the ordering](ordering-canary.md).

**Test.** `OrderChangeTest.canaryWithTheFirstHandlerDelayDelaysNoResult`.

**Cost.** Halfway through such a deployment, half of the workers carry all tasks.
