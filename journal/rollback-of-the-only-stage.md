# A backlog was late after the rollback of a job's only stage

**Found by** a model tester, who rolled back an added global table during a backlog. The backlog joined later rows of another table, and was late for its windows.

**Cause.** A version without stages has one stream time and no row versions, so it needs all merged sources and tables to be in step. Tables were held behind the merged sources only if those shared no store with a stage, and the reader of a global table shares one. Other merged sources could run ahead of it too, and it of them.

**Fix.** Tables and operators with merged sources wait for the earlier backlog of every other such operator. That changes the time of no call.

| Exception | Why |
| --- | --- |
| An operator on which the watermark of such a source depends | It would advance by one call for each watermark. It writes the stage, whose removal stops all operators at one time if it has records |
| A task that starts with a pending handover | The handover holds the watermarks back, and can need any further record |

**A stall beside it.** Reading the hold showed that it compared a source's head, while the source waits for its table up to its call's time. An added stream with a backlog runs at its operator's later time, so it and its table waited for each other forever. The hold now compares the call's time.

**A regression.** A model tester's backlog then ran at 9 records a second. The first exception had missed that tables wait for the merged sources without a stage, so a watermark can depend on those through a table's reader. They now stay free in that case (`#backlogsDoNotAdvanceByOneCallForEachWatermark`).

**Tests.** `AddedStepsTest`: two rollbacks, and `addedStreamWithABacklogJoinsAnAddedTable`.

**Cost.** While a source waits for a global table's watermark, the task's other merged sources and tables wait with it.
A model tester measured that on live traffic, with an idle global table: the latency of a stream that was only copied rose from 0.3 s to 5.5 s, which is the maximum delay. The hold stays, because a stream that leads by that delay makes the other's waiting records late after a rollback. No narrower hold was tried (`AddedStepsTest#copiedStreamDoesNotWaitForTheGlobalTableOfAnother`, a known bug).
