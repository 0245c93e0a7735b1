# A backup that was newer than Kafka's data lost results

**Found by** an independent model tester, with a broker that returned to a copy of its disk. 100 of 400 payments got no result, and every command exited with 0.

**Cause.** The cut-over assumed that the exported application had written every result before the backup. It also took an offset to mean the same record for as long as the topic kept its ID.

**Fix.** It refuses if both the group and the results end before a retained payment that the backup reflects. A backup records a hash of each task's last payment, which the input must still match.

**Rejected.** A leader epoch instead of the hash: a controller that returns to an earlier state issues the same epochs again.

**Tests.** `RestoreHistoryIT#backupAheadOfTheResultsAndTheGroupIsRefused`, `#inputWhoseLostOffsetsAreRefilledIsRefused`.

**Cost.** An export and a cut-over read a few input records for each task, so an export needs the input's leaders. Compaction of the last payment, or a trailing group beside expired results, causes a needless refusal.
