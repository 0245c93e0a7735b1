# A restore into another output omitted an earlier restore's imports

An independent tester of the operator's tools restored a backup, imported rows, and restored the same backup into another output. `cutover` exited with 0. Retries of the imported IDs were accepted, and the totals lacked their opening balances.

**Cause.** An application with another output counted as an importer only if `--start-from-group` led to it.

**Fix.** `Predecessors` adds the recorded successors of every importer, in any output. The refusal names the missing files.

**Test.** `RestoreSuccessionIT#restoreIntoAnotherOutputNeedsTheImportsOfAnEarlierRestore`.

A successor with the new application's own ID has [another check](reused-id-of-a-successor.md).
