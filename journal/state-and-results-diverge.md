# Recovery ignored where the results end

An independent model tester let the changelog and the output lose different tails, and got 100 results repeated or omitted. On a mirror whose changelog lagged, all 400 later results were wrong. Every step exited with 0.

**Cause.** No action read the output, and `move-input` accepted any offset. The runbook's offset, the first record without a result, skipped the records that the state lacked.

**Fix.** `PositionPlan` matches the payments job's last results with the input, by offset or, on a mirror, by key, ID and timestamp. It replays what the state lacks through the handover attribute, or rebuilds an earlier state if the output trails. Anything else is refused until the operator accepts it. Results of other jobs name no input, so the operator must confirm them.

**Failed attempts.** The first version let `move-input` run before `reseed` on a mirror. The position was then set without a check, and the test with commands out of order got wrong totals. Finding the offset without the operator was dropped: producers' retries after a failover look like the originals.

**Cost.** Two options, and refusals where scripts passed before, as on a mirror without the output. The actions read the output, and a rewind rebuilds a task in a temporary directory.

**Test.** `ResultAlignmentTest`. The seeded simulation had only forgotten lost results in its history, and now truncates the output.
