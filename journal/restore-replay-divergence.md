# A restore's replay contradicted committed results

Found by an independent model tester. After a skip, an import, a longer window or a timestamp far ahead, the restored
total differed from the last result.

**Cause.** These decisions are in neither the backup nor the input.

**Fix.** `ResultComparison` compares each replayed total with its last result before the takeover. This detects the
difference, but does not repair it: a replay that follows the results was not built. Results of another system have an
unknown format, and are not compared.

**Test.** `RestoreIT.replayThatDiffersFromTheCommittedResultsIsRefused`.

**Cost.** The command reads the output since the backup, with one task's totals on the heap, or all if the partition
counts differ.
