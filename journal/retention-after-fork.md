# Retention deletes the only copy of lost commits

**Found by** a review, as a suspicion. `RetentionTest` reproduced it on the simulated log; it was not tried on real processes.

**Cause.** An unplaced copy was first compared with the changelog when its deletion was due, one truncation delay later. The log start could have passed its commit by then, and without hashes a higher sequence number counted as a descendant.

**Fix.** `ForkCheck` compares the copy's hash after 5 s, and then four times per retention period. A copy below the log start is also kept until the log's input positions have reached its own. Most such forks no longer arise, since [the group and the output](lost-tail-without-checkpoint.md) halt the task first.

**Cost.** One fetch per unplaced copy and check.

## A worker that stays away

If a worker is away until the log start has passed its commit, no hash can show the fork. Its copy was deleted once the log had processed the same input, or rebuilt at once if the task was placed there.

**Fix.** The commits' timelines show such a fork. An operator's rewind or reseed leaves the same relation between the log and every standby, so from feature level 5 on a timeline counts how many in a row owners have started. A fork within those halts the task, and the copy is kept.

**Tests.** `RetentionTest#copyBelowTheLogStartIsKeptIfAForkCoversItsInput` and `#placedCopyBelowTheLogStartIsKeptAfterAFork`. It was not tried on real processes.

**Cost.** Two bytes in a commit that carries its schema, and one more read of the changelog's end before an outdated copy is rebuilt.

**Limit.** A commit names 16 timelines, so a fork before more acquisitions stays unseen. A longer list would only move that bound.
