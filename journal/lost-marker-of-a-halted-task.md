# A halted task's output partition kept its lost marker

**Found by** an independent tester. One power loss removed markers of a shared output and halted some tasks. Results of healthy tasks stayed unreadable.

**Cause.** Each output partition was checked by one task, and only while that task ran.

**Fix.** The next task that is not halted checks a halted task's partitions of shared outputs (`OutputMarkers`).

**Test.** `TornTransactionTest#lostMarkerOfASharedOutputIsRestoredWhileItsTaskIsHalted`.
