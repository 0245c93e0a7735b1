# A payment's result counted as that of an import

**Found by** the damage campaign, seed 32000656 on e807e8d3. A task halted on an intact log, for results that were another task's.

**Cause.** Tasks whose results name their input keep no output indexes for each other, because the results themselves exclude a task. That comparison also used the position in the import topic, which nearly every result exceeds. So a task with results since its checkpoint was not excluded. If it was down while another task truncated its changelog, and its own changelog then had an election, the other's results looked uncounted.

**Fix.** A deleted index is no evidence if the results exclude the task for every external input.

| Option | Outcome |
| --- | --- |
| Never compare results with the import topic's position | Not built. It would also stop the count of retained indexes, which finds lost commits after an input has lost its tail. No large campaign could check that in time |

**Test.** `ResultAttributionTest#deletedIndexesHaltNoTaskWhoseResultsNameProcessedPayments`.

**Cost.** None.
