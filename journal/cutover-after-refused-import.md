# A cut-over passed after a refused import

Found by an independent model tester. An import exited with 2 for a shorter window, a wrong partitioner or an empty gzip file. `cutover` then exited with 0, totals restarted at 0, and 50 of 50 retries were accepted.

**Cause.** These checks preceded the receipts of the files.

**Fix.** Before a cut-over, the command writes the receipts first. A file's size and modification time identify it until its checksum is known.

**Test.** `RestoreGuardIT.refusedImportBlocksTheCutoverUntilItIsRepeatedOrAbandoned`.

**Cost.** A mistyped path needs `import --abandon`. Without `--dry-run`, the command connects before it reports an invalid file.

**Open.** A command that never writes to the application, as after a usage error or without a broker, leaves no receipt: `RestoreGuardIT#importThatNeverReachesTheApplicationBlocksTheCutover`. Refusing every cut-over without an import would cover only a snapshot of one command, and was not tried.

**Cost with many files.** A task rewrites its whole ledger for each receipt, so the work grows with the square of its share of the files. On a loaded machine, an independent model tester's import of 1,000 files took 27 s instead of 16 s. One of 4,000 files into one task, which had taken 174 s, was unfinished after 240 s and 1.1 GB of changelog.

**Since then,** [committed phases and expected imports](cutover-phases.md) have closed the open cases.
