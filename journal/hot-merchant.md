# A backlog of one merchant, against 0.3.0

**Problem.** [One series](cost-table.md#other-workloads) had 0.4.0 at a quarter more CPU time for each event than 0.3.0, but only 5% more when counted from the start of the process.

**Method.** 16 million events of one merchant in LZ4 batches. Two or three builds drained them at the same time on the same two cores of a shared Xeon machine, each as a one-core worker. Figures are CPU time for each event from 30% to 55 or 60% of the input. Results were not checked.

| Build | ns for each event, against 0.3.0 beside it | Difference |
| --- | --- | --- |
| Before the launcher limited inlining | 2,933 and 2,792 | 5% |
| With [`FreqInlineSize=100`](stall-at-full-rate.md) | 3,307 and 2,899; 3,165 and 2,815; 3,318 and 2,938 | 12 to 14% |
| The same with `FreqInlineSize=230`, which doubled the compiler's time | 3,205 and 2,678 | 20% |
| 26 methods inlined by name | 3,075 and 2,938; 2,851 and 2,760; 2,632 and 2,348 | 3 to 12% |
| **Six byte helpers inlined by name** | 2,913 and 2,678; 2,844 and 2,760; 2,408 and 2,348 | 3 to 9% |

**The quarter did not appear on this machine, and a few percent remain,** so "no worse" is missed. The profiles of both releases have the same parts, and no single one explains the rest: the task thread takes about 100 ns more, flushes and merges 10 to 50, and the control thread 10. A guess for the quarter, which was not tested: 0.4.0 defers merges during its first seconds, so more of them fell into that series' short window.
