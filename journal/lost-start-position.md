# A lost control topic made a job read the input before its start

**Found by** a model tester on real brokers.

**How it showed.** After the loss of both internal topics, a task without a position read its input from the oldest record: a total of 1,101 instead of 101. A start with a former disk after `attest reset` did the same.

**Cause.** A first start that found evidence of an earlier run skipped the proposal of its start positions.

**Fix.** It proposes them in that case too, and the start from the [stored context](state-context.md) replaces them. Without one, the plan of a task that has no position prints that the start was resolved again: a time gives the same offsets, but `end` gives later ones. That search refuses no worker, because a job whose lookback expired long ago must still be able to start for its recovery.

**Tests.** `StateContextTest`, with a stored context, without one, and after a repin.

**Cost.** The loss is also printed for a start time, which the record of a start does not tell from `end`.
