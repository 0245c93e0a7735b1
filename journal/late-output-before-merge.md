# `merge` discarded `sideOutputLateData`

**Found by** a model tester. 0 of 100 late records reached their topic.

**Cause.** `merge` created a stream without the topic, and without the refusal that other steps have.

**Fix.** The merged stream keeps the topic. Two different topics are refused, as is a following step without late records.

**Test.** `ChainedStepsTest.lateOutputPassesAMerge` and `StreamsBuilderTest.lateOutputPrecedesAMergeWithoutWindows`.

**Cost.** The topic must exist now.
