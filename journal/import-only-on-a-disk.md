# A recovery discarded an import that only a disk had

Found by an independent operations tester. The changelog and the import topic lost a confirmed import, which the worker's disk kept. `reseed`, `set-aside` and `resume` exited with 0. Then 100 of 100 imported IDs were accepted again, and every total lacked its opening balance.

**Cause.** `reseed` counted a disk's higher offset only if the topic still had records beyond the log's position. Imported rows give no results, so no later comparison showed the loss. A rewind had the same mistake: it checked that the earlier position was in range, but not that the records after it remained.

**Fix.** `reseed` accepts a disk whose lost import position continues the log's, and `resume` moves that position to the divergence. `set-aside` refuses to move the only copy of an import, and notes that in the halt. `resume` refuses at that note, or if the consumer group's offset is beyond the import topic's end and no commit has reached it. A rewind refuses to pass lost records of another input.

**Test.** `LostImportRecoveryTest`.

**Cost.** Continuing without such rows needs `--repeat-results`. If the topic lacks the whole leader epoch of the disk's position, the operator gives the offset. A loss that no disk, consumer group offset or replayed result shows stays undetected.
