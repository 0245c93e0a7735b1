# `set-aside` moved the newest copy of a task without a halt

**Found by** an independent tester, once. The changelog lost its tail, and the control topic was lost too. `set-aside` moved the newest copies, and the task halted at its next start.

**Cause.** The workers' halts were lost with the control topic. `reseed` acts only on halted tasks and did nothing, whereas `set-aside` acts on every copy, and had no halt for its notes. No identity record named the import topic either, so lost imports were not checked.

**Fix.** Both commands first halt a task whose changelog ends before the disk's commit, unless the control topic records a resume of that task: the disk can then have missed that recovery. The import topic is looked up by its name.

**Test.** `LostImportRecoveryTest#newestDiskIsReseededIfTheHaltIsLostWithTheControlTopic`.
