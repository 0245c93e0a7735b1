# Simultaneous sweeps exceeded the heap and the quota

**Found by** an independent model tester.

**How it showed.** When the oldest IDs left the window, all tasks began to sweep in one transaction. Payments waited over 160 s under a quota of 100 KB/s. 512 tasks, or one task with 16 stores, exhausted a heap of 1,200 MB.

**Cause.** Each store swept at least 512 KiB per commit, or twice the size of the whole commit, and no limit counted those bytes.

**Fix.** A transaction has one sweep budget: twice its staged bytes, plus a 32nd of the thread's size limit, which shrinks under a quota. A task advances one store's sweep at a time, the one that holds its rebuild start back the most. In the quota case, the longest wait is now 6 s.

**Cost.** Sweeps that are due together run in turn, so truncation comes later.

**Tests.** `TransactionSweepTest`, `SweepTest.manyStoresSweepNoMorePerCommitThanOne`.
