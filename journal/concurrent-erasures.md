# Concurrent erasures share a batch

A model tester called `eraseSubject` for 1,000 customers at once, and got 375,000 to 850,000 control records and fenced sessions. With 4,000, the job stalled.

## Cause

Each call removed every finished request, and searched a list of all IDs for each task in each poll of the control thread. Tasks published one tombstone at a time, and compared each record with each pending request.

## Fix

A worker runs one batch of up to 1,000 calls at a time, with one read of the inputs' ends. So a task has one position and usually one scan for all of them, and the lists in its commits and reports are bounded. A caller removes its own requests, and another's only once they have expired. Reports are sets, and a task publishes 64 tombstones at once.

4,000 erasures on 16 tasks now end in 12 s with 12,166 control records, and no result waited longer than 3.8 s on three busy cores.

**Cost.** A call can wait for the previous batch before its position is taken.

**Test.** `ErasurePositionTest.concurrentErasuresTakeAFewControlRecordsEach`.
