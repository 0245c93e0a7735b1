# An added stage moved keys away from their state

A model tester gave a source a timestamp extractor, for which the DSL adds a stage. The producer had librdkafka's default partitioner. 156 of 200 keys accepted a retry and restarted their count.

**Cause.** A stage places keys by murmur2, and the stores behind it kept their names and their tasks.

**Fix.** The [definition](definition-semantics.md) records which sources use each store, and whether a stage does. A worker that moves a store across a stage reads the last commits, which already have the hashes that agree with each source's keys, and is refused unless murmur2 is among them. `VersionChangeTest` has both directions, and the change that stays allowed.

Refusing every such change would break the manual's way to add a stage. A halt of the tasks would come after the agreement, and so stop the job.

**Open.** A processor that does not name its stores in `uses` is not checked, because its factory needs a task (`JobChangeLimitsTest`).
