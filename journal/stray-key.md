# A second producer gave keys a second state, without a halt

**Found by** a review of the manual. Without `checkPartitioning`, a key that a librdkafka producer sent to another partition than the Java producers got state in two tasks.

**Cause.** `ResizeGate` already learned each task's partitioner, but took a contradiction as the sign of a custom one, and only ended its own checks.

**Fix.** Once enough keys have shown a hash, with odds of 2^40 against chance, a record that contradicts it runs under a watch. If it uses its own key in a store, the call has no effect and the task halts. If it does not, it counts as before. The halt names two ways on: skipping the record, and `withCustomPartitioner()`. With `withAnyPartitionCount()`, the DSL adds a stage and the key continues its first state.

**Wrong guess.** An application whose keys had always followed one hash was expected to have no other partitioner. A model reviewer showed a healthy one: murmur2, except for one rare key that is pinned to a partition. It would have halted after the upgrade, so only tasks that began at level 5 have the check. A new application with such a partitioner must declare it.

**Why that halt stays.** When the record arrives, two histories can be equal in every topic and store:

| History | Right action |
| --- | --- |
| A custom partitioner pins the key, which never reaches another task | Process it |
| A second producer has sent the key's first record, and the usual producer's follows in another partition | Halt, or the key has two states |

Only a later record, in another task, separates them. To halt there, the first task would have to publish the key, and wait until the other one has searched its stores and committed a watch for it. That protocol was not built: it would put keys on the control topic, where no erasure reaches them, and a second producer with keys of its own would add one entry for each. Undoing the check would bring back a wrong result without any report, which is worse than a halt. No existing application meets it.

**The first way on lost state.** The halt advised `withAnyPartitionCount()`. Its stage places keys by murmur2, so with another hash the step needed a new name and an empty store. `withCustomPartitioner()` only turns the check off (`SourcePartitionsTest#declarationOfACustomPartitionerEndsTheHaltAndKeepsAllState`, with all three hashes).

**An empty key halted a healthy job.** A model tester found that librdkafka sends an empty key to a random partition, so three of four tasks of a join halted. While its hash is a candidate, an empty key now neither halts a task nor counts as evidence (`SourcePartitionsTest#emptyKeyInAnyPartitionNeitherHaltsNorEndsTheCheck`).

**The declaration does not suffice with more partitions than tasks.** A model tester ran 4 partitions on 2 tasks, and the pinned key still halted its task. `InputPartitions.findMisrouting` guards against a producer that has used another partition count, whose record looks the same, and ignores the declaration. `attest recover accept-growth` ends that check. No fix was tried (`SourcePartitionsTest#declaredCustomPartitionerMeetsNoHaltWithSeveralPartitionsInATask`).

**What stays open.**

| Case | The other history, which must not halt |
| --- | --- |
| The producers disagree among a task's first keys: 40 with 2 tasks, 4 with 1,024 | One custom partitioner. A task sees only its own keys, and both histories contradict every hash. The [candidate set](unlearned-partitioner.md) would halt both |
| A key-value store, timers or windows of the processor API, in a job with a stage | A partial aggregate before the stage, or a read of a global table. Both rightly have a key in every task. The DSL says which of its stores are such |

A model tester found two more gaps, for which no fix was tried. A filtered record that contradicts the hash ends the check for good. In a job with a stage, stream joins and sliding windows are not checked, because their described stores have composite keys.

`checkPartitioning` decides all of these, because the job then states its partitioner and its store.

**Tests.** `SourcePartitionsTest`: the halt with two hashes, the way on, and a job whose state has other keys. `#keyThatProducersPutInTwoPartitionsGetsNoSecondState` is the first open case.

**Cost.** One test for null in each use of a store, and in each record.
