# A takeover ran without its fence

Found by an independent model tester. 200 payments had 300 results after the fence had expired, or was released before
the tasks read their handover.

**Cause.** Workers only renewed an existing fence, and `--release-group` checked nothing.

**Fix.** A starting worker that has taken over fences the empty group again. The monitor also runs without a fence. A
release is refused while a waiting task has unread import records.

**Test.** `TakeoverIT.fenceStaysForAPendingHandoverAndReturnsWithTheWorkers`.

**Cost.** Reusing the group on the same input needs workers without `--start-from-group`.
