# A killed import could not be abandoned

**Found by** a model tester, who also explained the doubled CPU time after the failed import of the run at full size.

**How it showed.** An import into a running application was killed. `import --abandon` exited with 0 and closed nothing. For 7 days, each task appended a barrier for each fetch: 4.4 times the Produce requests.

**Cause.** The command knew an import's ID only before a cut-over. Later, only the same content gave the same ID.

**Fix.** `--abandon` reads the open markers from the tasks' commits, so it also finds those of 0.4.0 and of `attest load`. An import names its files in the ledgers before it opens (`ImportOwners`), and `--abandon` closes those with the given paths. It names the others, and so does each later import.

A corrected file at the same path does not close the import by itself. Several machines can import different files with one path, and closing a running import would let payments overtake its rows.

**Test.** `AbandonedImportTest`, which kills the command at each write.

**Cost.** Two more rounds of writes in each import.
