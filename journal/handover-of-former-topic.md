# A take-over offset outlived its topic

An independent model tester took over from a consumer group at offset 300, recreated the input and followed the runbook. The first 300 payments changed the totals and got no result. A mirror with lower offsets lost 800 of 1,000.

**Cause.** Recovery replaced the position, and kept the attributes `handover:` and `gaps-before:`. An input that had lost its tail had the same fault.

**Fix.** `InputMoves` ends those offsets where a new position leaves their history. An unfinished replay cannot be translated, so it is refused. A worker drops a final handover that starts after its position, which ends most cases that 0.2.0 has left behind.

A topic ID inside the attribute was considered. 0.2.0 rewrites the attribute without it, and it would not cover a lost tail.

**Test.** `HandoverRecoveryTest`.
