# A cut-over ignored a halted task

Found by an independent model tester. It printed "Stop the old system now" while a task was halted.

**Cause.** A lag of 1,000 offsets counted as none, to allow for markers and aborted records.

**Fix.** `ReplayCheck` looks for a committed record in the gap, and reads the status of the tasks.

**Test.** `TakeoverIT.haltedTaskKeepsTheOldSystemRunning`.

**Cost.** The command reads the input.
