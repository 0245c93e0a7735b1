# Compiling a restart without profiling code

**Problem.** A restart is CPU time in a new JVM. HotSpot's first tier emits code that counts branches and types (tier 3), and a restart ends before the optimizing compiler has used those counts. With `-XX:TieredStopAtLevel=2`, which omits only the counting, a restarted worker caught up after 6.2 s instead of 11.3.

Version 0.4.0 tried to get that by writing -1 into `Tier3DelayOn` and `Tier3DelayOff`. No checked run showed a gain, so [it was removed](launcher-options.md#writes-into-hotspots-flags).

**Cause of the missing gain.** `-XX:+PrintCompilation` showed 170 compilations a second in tier 3 during that deferral, and they were the hot methods. HotSpot ignores both limits for a method that has ten times its threshold (`TieredOldPercentage`), and for a loop at its first notification. So only the code that did not matter was spared. With those two flags changed too, the 7 s after the first had 8 such compilations.

**Decision.** `ProfilingDeferral` writes seven flags at the start of `attest payments`. It restores them 45 s after the worker's own tasks have caught up, after 500,000 records, or as soon as the worker turns out to have only standbys, whose warm-up needs the optimizing compiler. `ProfilingDeferralTest` checks the tiers of a hot method in a child JVM, so a JVM on which the deferral has no effect fails a test.

| Option | Verdict |
| --- | --- |
| `Tier3DelayOn=0` | It acts only while the optimizing compiler has a queue, and negative values are refused |
| `TieredStopAtLevel=1` or `2` | The same restart, but no optimized code for the life of the process |
| Changing that flag at run time | Not run. HotSpot also derives its compilers' configuration from it |
| The WhiteBox API | Not run. It checks the ranges too, and needs a class on the boot class path |
| **Writing flags that only choose a tier or an inlining** | Chosen. No specification covers it, so it changes nothing unless every flag is found with its type, and a property disables it |

## Checked runs with and without it

The deferral stays only if three checked, alternating runs show a gain that exceeds the range of the runs without it. **That holds at 25,000 events/s, and not at 2,500,** so it stays.

*With* is d4a01ecb, and *without* is that commit with the two calls removed from `PaymentsCommand`. They alternated on an idle virtual machine with 32 AMD EPYC cores and Java 17, starting without. Both rates ran at once, on cores 0-7 and 16-23. An untimed run had created each build's class archive. No run was discarded, and all 8.9 million results were right.

```sh
taskset -c CORES ./attest bench recovery --systems attest --brokers 1 --cores-per-worker 1 \
  --live-ids 100000 --faults restart --injections 3 --time-limit-seconds 65 --rates RATE
```

| Stall of each restart, s | 2,500 events/s, without | With | 25,000 events/s, without | With |
| --- | --- | --- | --- | --- |
| Run 1 | 5.36, 4.29, 2.86 | 2.45, 2.43, 2.61 | 5.98, 5.10, 4.16 | 2.56, 3.42, 2.75 |
| Run 2 | 3.20, 3.67, 3.26 | 2.15, 2.52, 2.85 | 4.53, 3.61, 4.42 | 3.01, 3.59, 2.42 |
| Run 3 | 3.39, 3.16, 2.73 | 2.64, 3.61, 2.69 | 4.26, 3.89, 4.01 | 3.52, 2.76, 2.35 |
| Median and range of the runs' medians | 3.26 (3.16 to 4.29) | 2.52 (2.45 to 2.69) | 4.42 (4.01 to 5.10) | 2.76 (2.75 to 3.01) |
| Gain, against the range without | | 0.74, below 1.13 | | **1.66, above 1.09** |

At 25,000 events/s, all nine restarts with the deferral were shorter than all nine without. At 2,500, every run's median was lower with it, but the first run without it was slow and widens the range. The ranges are those of the runs' medians; single restarts without it span 2.6 and 2.4 s, which exceeds both gains. The state was small, and the cost at the deferral's end was not measured here.

## Method of the other runs

One worker on one core of a shared 32-core Xeon virtual machine, with Java 17: 13 tasks and 13 standbys of an application with 2,048 tasks, 170 million imported IDs (4.3 GB), 114,000 merchants and 2,500 events/s. A second worker with a fixed placement owned the other 13 active tasks, and wrote the control records of 158 absent workers. The measured one was killed, its files, jars and class archive were evicted from the page cache, and it was launched 2 s later. Variants alternated. All 14.4 million results of that application were checked and right. The series with little state were only timed.

*First* is the time from the launch until every task has a visible result, and *caught up* until no wait exceeds 0.7 s. The host's other load changed the core's speed by up to 1.8 times, so compare only within a row. On *a half* or *a third* of the core, busy loops took the rest, and caught up means 1.5 s. A third gives about the times of [the 160 machines](where-the-time-goes.md).

## Each change's gain

| Change | Runs of each | First, s | Caught up, s |
| --- | --- | --- | --- |
| The bound: `TieredStopAtLevel=2` | 2 | 8.0, 5.7 to 4.0, 4.2 | 11.1, 11.5 to 6.0, 6.3 |
| The two flags of 0.4.0 | 2 | 8.7, 5.3 to 7.4, 5.2 | 14.0, 8.8 to 12.0, 10.5 |
| Also `TieredOldPercentage` and the loops' notification | 3, after the rows above | 4.4, 5.2, 4.6 | 7.3, 7.7, 7.1 |
| Less inlining in that code; rarer notifications of calls | 3; 3 | 4.0, 4.4, 4.9; 4.1, 4.6, 4.8 | 6.5, 6.6, 7.7; 6.4, 7.1, 7.3 |
| Covered filters load only after every task's first commit, and checkpoints by time wait. Half a core | 2 | 10.3, 10.9 to 7.6, 7.5 | 13.6, 15.4 to 13.8, 13.5 |
| The deferral lasts 45 s longer. A third; the earlier run had a profiler | 1 | | 53 to 38. A second rise of the waits, to 5 s, is gone |
| Replays and first results precede the backlogs of [arriving tasks](stall-at-full-rate.md). A third | 1 | 19.2 to 13.1 | 32 to 28 |
| **All, with the other changes of this release,** while the host was quieter | 3 | 4.0, 3.9, 4.8 to 3.1, 3.5, 3.9 | 5.9, 6.4, 8.5 to 4.3, 5.3, 9.0 |
| The same on a third | 1 | 15.6 to 13.1 | 28 to 29 |

**So the whole gain is about a sixth on a quiet host,** and far less than the first rows suggest, which ran on a busy one. The last pair shows none in the catch-up. Its waits rose again from 7 to 12 s, about 10 s after the first tasks ran. That is when a recovery's priority expires, so that standbys, merges and the peer port start during the backlog. A priority that lasts for as long as the backlog shrinks is untried; it would leave the standbys closed for longer.

Three small changes were not timed alone. In profiles, Jetty's start of the MBean server had taken 84 ms, deriving the agreement for every member record 39 ms, and JNA ran `ldconfig`.

| One worker without a standby and with little state, killed and launched at once | 0.3.0 | Without the deferral | With it |
| --- | --- | --- | --- |
| 2,500 events/s: first, s | 2.3, 2.7, 2.4 | 3.8, 3.2, 3.7 | 2.6, 2.4, 2.5 |
| Its longest wait, s | 3.0, 3.6, 3.1 | 5.2, 3.9, 4.8 | 2.9, 3.1; one run began with a backlog |
| 25,000 events/s: longest wait, s | | 7.8, 6.7 | 5.0, 5.0 |

So the restart that had become slower than in 0.3.0 is as fast again. It had more cold code to run: the first tier, the task thread and the control thread each took at least a third more.

**Cost.** The optimizing compiler's work is postponed, not saved. At 25,000 events/s the waits rose to 0.6 and 0.8 s for a second when the deferral ended.

## Where the time goes

CPU time until the first results, in ms, in the second of those three pairs:

| Threads | Before | After | What they do now |
| --- | --- | --- | --- |
| First-tier compiler; optimizing compiler | 928; 248 | 710; 102 | About 3,500 methods, none of them large |
| Task thread | 616 | 522 | Half is the replay, an eighth opens the copies |
| Main thread | 401 | 405 | The JVM's start, opening 77 jars, Jetty, the metrics and JNA |
| Control thread | 328 | 345 | Half reads the control topic |
| Kafka's request and commit threads | 438 | 452 | A third is the metadata of 2,048 partitions, which each connection loads |
| Background jobs and reads | 338 | 310 | Kafka's class initializers, uncovered filters, and 81 MB of reads |
| The whole process | 3,700 | 3,290 | |

The core is never idle, so nothing is left to overlap.

## On 160 machines

One run of 799a9790, which has the first six rows, with 5.9 GB on each worker and R = 20 ms. All 243.9 million results were right. Times are those of half, 90% and all.

| After a power loss of all workers, s | 0.4.0, with 2.3 GB on other machines | This run | Target |
| --- | --- | --- | --- |
| Joined | | 3.9 / 5.0 / 7.8 | |
| Each task's first commit | 12 / 17 / 22 | 8.8 / 12.2 / 23.9 | 10: **missed** |
| Waits below 1.5 s | 28 / 45 / 76 | 17 / 26 / 45 | 30: **missed** |

157 workers had all their first commits after 14.5 s. The median acquisition spent 2.2 of its 4.2 s in the replay, which shared the thread with the first tasks' backlogs. The last two workers were last for different reasons, and both causes were changed after that run:

- One had a task whose replay took 9.5 s beside those backlogs.
- The other joined after 8 s, and began to claim after 17. The coordinator had read its heartbeat after 9 s, and placed its tasks only after 16.6. Our reading is that its first, cold pass had left them without an owner, and that the next one waited three times as long as that pass. The worker had placed them on itself only once, and only over its predecessor. It now also replaces a placement that waits for its predecessor's disk (`ResumptionTest#tasksThatTheCoordinatorHasLeftWithoutAnOwnerResumeWithoutIt`). This also resumes tasks without a coordinator after a stop of all workers.

**What stands in the way.** The slowest machines need 5 to 8 s just to join. A profile of one worker's first 12 s had 5.9 s in Java threads: 1.2 in the task thread, 1.2 in the control thread and 1.1 in the request thread, which connects to 66 brokers. No method has more than a few percent. Code that is compiled ahead of time would remove most of it, and Java 17 has none.

## Built and not adopted

[Lambdas as ordinary classes](../experiments/lambda-classes/README.md). A restart links 2,270 lambdas, of which the class archive has 1,913. Without that linking, the CPU time until the first results was 3.2, 3.8 and 3.0 s against 4.2, 3.3 and 3.8. But such a class adds a visible stack frame, and `CallRevocation` decides from the frames whether a hanging call can be abandoned. The shipped code would also differ from the code that the unit and simulation tests run.

| Tried without a clear gain | Runs |
| --- | --- |
| First-tier thresholds of 150 or 1,500 calls instead of 400 | 2 each |
| No `--enable-native-access`, which may disable the archived module graph | 3 |
| Naming SLF4J's provider: JNA's logger then opens all jars instead | A profile |

## Wrong guesses

- That restoring the code of 0.4.0 would show the gain with a realistic state. It showed none, which led to the compilation log.
- That timing fixed work on the same core would cancel the host's noise. It took 10 to 27% longer beside the new build in all four pairs, so it depends on the build too.
- That `SIGSTOP` and `SIGCONT` emulate a slow core. Each signal woke 256 parked read threads, which then took a quarter of the CPU time.
