# Finding stalls

## Problem

An owner that was cut off from its input's leader showed `RUNNING`, lag 0 and passing health checks for as long as the cut
lasted. So did an open input transaction, and a halted task had lag 0. The lag came from the cursor, which is the path that
had stopped, and each known wait had to remember to mark itself.

## Options

| Option | Finding |
| --- | --- |
| A timer in each wait | Misses the wait that nobody foresaw |
| The coordinator compares all positions with all input ends | Thousands of lookups on one worker, and nothing while every worker is down |
| Lag from the consumer group | One request, but up to a second behind the last commit when a worker dies or halts, which is a false lag |
| A watch per task on the control thread, and the status command from outside (chosen) | Below |

`ProgressWatch` takes only a new commit as progress. A task that has not committed for a second has its input ends looked up
every 2 s, on another connection than its fetches; a busy task causes no lookup. The task's thread only supplies the name of
what it waits for, so an unnamed wait is still reported, as `UNKNOWN`. Standbys measure too. `attest status` reads the last
commit of each task that does not advance from the changelog, and so needs no worker.

The per-record path gained two plain stores per call, for the offset of a hanging call, and one addition per write. With
`LibraryBenchmark` (5 million payments, 10,000 merchants, alternating runs on a loaded machine), processing took 1,180, 1,017
and 1,052 ns before and 969, 1,123 and 1,092 ns after: no difference above the noise.

## Wrong guesses

- The first watch restarted its timer whenever the known commit changed, including to "none" when a copy closed. A task that
  failed its commit and was acquired again never reached the threshold.
- A failed lookup is not a stall: the task can be idle, and its cursor knows whether fetches are answered.
- The simulation's invariant binds only an owner that has begun to acquire. One that cannot read the control topic does not
  know that it is the owner, so only the status command can report it.

## Later findings

| Symptom | Cause | Change |
| --- | --- | --- |
| `ReconnectTest` once saw a stall of 2,848 ms | In 8 of 99 seeds, idle tasks returned before the thread had been without tasks, so the old session's stall lasted 5 s more | A running task that waits for nothing ends it |
| Output gaps of 20 and 33 s in two chaos runs | No stall: the load had ended, and the script waited for its last broker fault before it sent again. Each gap ends about 4 s after that | None |
| A lost tail of the control topic stopped all tasks | Offsets in placements and claims become ambiguous | The worker fences the sessions that it knows, and is replaced within its process. Reloading in place would have needed a reset in each user of an offset |
| A model reviewer saw no stall in `attest status` for tasks whose fence never ended | The first guess was that each new claim restarts the timer. The logs showed 74 s over seven claims, and a restart with each *move*: two stalled workers passed the tasks back and forth every 10 s | A copy that follows the changelog keeps the stall's age while it measures a lag. A worker without a copy still starts at 0 |
| An idle worker with 91 tasks ran 766 jobs a second, which a looser check had excused | Each merge freed memory, and all tasks reloaded filters for it | Sets ignore a rise of their share below 25% (443 jobs), and merges are limited to 40 a second (below the limit of 300). The strict check is back |
