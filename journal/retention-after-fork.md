# Retention deletes the only copy of lost commits

**Found by** a review, as a suspicion. `RetentionTest` reproduced it on the simulated log; it was not tried on real processes.

**Cause.** An unplaced copy was first compared with the changelog when its deletion was due, one truncation delay later. The log start could have passed its commit by then, and without hashes a higher sequence number counted as a descendant.

**Fix.** `ForkCheck` compares the copy's hash after 5 s, and then four times per retention period. A copy below the log start is also kept until the log's input positions have reached its own. Most such forks no longer arise, since [the group and the output](lost-tail-without-checkpoint.md) halt the task first.

**Cost.** One fetch per unplaced copy and check.

**Limit.** If a worker is away until the log start has passed its commit, no hash can show the fork. Its copy is deleted once the log has processed the same input, or rebuilt at once if the task is placed there.

**Left to try.** The commits' timelines show such a fork for 16 further acquisitions, without any hash. But an operator's rewind or reseed leaves the same relation between the log and every standby, so a halt would follow each of those commands, and keeping the copies would double their disk space. A timeline would first have to record that an operator has started it. This was judged from the code, and not built.
