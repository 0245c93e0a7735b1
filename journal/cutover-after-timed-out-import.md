# A cut-over passed after an import that had timed out

**Found by** an independent model tester. 100 of 100 totals lacked their opening balance.

**Cause.** An import marked its files as unfinished only after every task had confirmed its opening. A timeout in that wait left no mark.

**Fix.** In an application that waits for its cut-over, the marks precede every wait for rows. This costs one more read of each task's last commit.

**Test.** `RestoreHistoryIT#importThatTimesOutBeforeItsFirstRowPreventsTheCutover`.
