# A truncated changelog explained every result

**Found by** a model tester on real brokers, and by seed 3018096 of 0.4.0. **The product was wrong** in both.

- A library job with snapshots lost a task's commits, and 100 results repeated without a halt.
- In the seed, a payment's result in a shared output survived its commit and its input record. The search by name could not compare it, no plan printed a loss, and the totals lacked it. This diagnosis rests on the trace and on a directed test of the same state.

**Cause.** `SharedOrphanSearch` dropped a result that no index counted if any changelog was truncated past it. That was [listed as undecidable](audit.md#what-no-evidence-decides), which it is only once the evidence is deleted.

**Decision.** Keep the evidence, and delete the exemption. An owner truncates its changelog only below a commit whose results every task's checkpoint has passed (`IndexRetention`), with the scan that already guards stages. On an intact log every result that a task must search then has its index, so an uncounted one halts the task.

| Option | Outcome |
| --- | --- |
| Only delete the exemption | Not built. A broker's restart would halt a task that was down for longer than the truncation delay |
| Defer truncations only while a halt is published | Not built. It misses a long rebuild, and a tail that is longer than the delay |
| Compare the control topic's sessions with the changelog's barriers | Not built. It misses a loss inside a session |
| Let the payments job wait too | No. Its results name their input, which excludes an intact task. It waits only with a held input, or if another application may share its results |

**Tests.** `ResultAttributionTest#lostCommitHaltsTheTaskAfterTheOtherChangelogIsTruncated` and `#changelogKeepsTheIndexesThatAHaltedTaskMustCount`. The simulation no longer excludes such repeats.

**Cost,** for a library job with several tasks and a shared output, which can be a dead-letter topic:

- While a task is halted or rebuilding and that output grows, no changelog is truncated. That also delays the removal of erased records from them. The workers log which task they wait for.
- Each worker reads every task's last checkpoint up to four times per truncation delay. It was not timed.
- Indexes that a reseed has deleted are gone. A task whose checkpoint precedes them halts once if its changelog has an election. Those that 0.4.0 has deleted [halt no task](false-halts-of-the-shared-search.md).

## Open

- An uncounted result halts every task with an unaudited election, not only its own.
