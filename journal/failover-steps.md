# Failover on slow brokers, cuts from Kafka, and overload

**Problem.** On 160 machines one replicated append (R) took 42 ms and a kill stalled for 0.87 s, although the [steps](suspicions.md) add up to 7 R. A worker cut off from Kafka alone was replaced only after 1 s. In a cold start of 1,000 workers, 169 live ones were declared silent.

## Where the time went

Traces from 160 machines, where a request without replication takes 8 to 12 ms:

| Step | ms | R | Cause | Change |
| --- | --- | --- | --- | --- |
| Report or verdict read | 40 to 160 | 1 to 4 | | |
| Claim | 75; a worker's second claim up to 220 | 2; 5 | the second missed the linger, and a connection serves one request at a time | a second connection for claims and barriers |
| Fence, from the same start | 250 | 6 | see below | |
| Barrier | 40 to 130 | 1 to 3 | | |
| First transaction | 130 to 230 | 3 to 5 | add partitions, produce, commit | the spare producer adds its partitions during the claim |
| Markers | 90 | 2 | | |

The fence needs one replication, or two for a worker that loses the race for the abort. The earlier guess for the rest was the victim's last commit, but it was as slow after a pause, where no commit is pending. The code showed up to ten requests in a row: every refused abort discarded the coordinator, and each lookup shared a connection with the description of 6,144 partitions. Now the coordinator is kept from the warm-up and through a lost race. The first watcher is warm too, and fences together with its verdict if the suspect has had two appends' time to refute.

| Not built | Gain | Why not |
| --- | --- | --- |
| The barrier together with the claim, valid if the fence later shows that no epoch has passed | 1 R | A barrier would no longer exclude later commits by itself, which the checkers and `attest recover` rely on |
| Processing before the barrier is read | 1 R | A task would run unverified |
| Standing claims of standbys | 1 R | They would block the rotation of the owner's session |
| A loser's probe together with the winner's abort | 1 R | [Unsafe](durable-fence.md) |

No step of the Spin models changed: they allow a fence at any time, and adding partitions writes no record.

## Each step's gain

`attest bench recovery --replication-delay-ms 40 --faults kill,pause`: three workers in their first minute, small state, 2,500 events/s each, results checked. Medians of three at a load average of 30 to 90, so a difference of 1 R is within the noise. A stall includes the age of the input that was uncommitted at the fault.

| Configuration | R, ms | Kill, s | In R | Pause, s | In R |
| --- | --- | --- | --- | --- | --- |
| cf5b364 | 76 | 2.11 | 28 | 2.23 | 29 |
| The same with a 300 ms timeout and heartbeats every 50 ms | 77 | 1.50 | 19 | 1.48 | 19 |
| e229a88 with those heartbeats and no peer port | 67 | 1.00 | 15 | 1.34 | 20 |
| e229a88 with pings and successors, but only the coordinator fences early | 69 | 0.87 | 13 | 1.08 | 16 |
| f3d2ee0: the parallel fence | 68 | 0.81 | 12 | 1.02 | 15 |
| e229a88: the changes above | 67 | 0.76 | 11 | 1.00 | 15 |

The timeout gains 0.7 s. Pings with successors gain 4 R over detection through Kafka after a pause; they cannot be switched separately. The parallel fence gains 1 to 2 R, and the closed connection 0.24 s, which is the difference between a pause and a kill. The changes above gain under 1 R here, where a request without replication is nearly free. They were not timed separately, nor yet on 160 machines.

Without the delay (R = 5 ms), and with victims older than a minute, in s: pause 0.414 (0.378 to 0.467, n=3); cut from Kafka 0.528 (0.520 to 0.534, n=3); kill of the coordinator 0.347 (0.237 to 0.534, n=3).

## Cut off from Kafka

| Option | Result |
| --- | --- |
| Stop the pings when an append is late | The timeout starts late, and one slow broker raises suspicions |
| Send a ping only after a response | An idle worker needs 20 requests a second |
| **A ping carries the time since any broker answered, once probes of up to three have timed out** | Chosen. It sends nothing while responses arrive |

The first version had a fixed probe timeout. Simulation seed 278, whose round trips were longer, raised suspicions without end, so it now follows the worker's published timeout. A watcher ignores these reports for 3 s after its own interruption, because workers reconnect at different times. If only requests are lost, the answer to a waiting fetch can restart the timeout once.

Six alternating injections into new one-core workers on a second, noisy machine took 1.28 s (1.08 to 1.47) before and 0.64 s (0.55 to 1.29) after. A pause took 0.55 and 0.58 s there, and a pause of 400 ms, which causes a wrong verdict, 0.53 and 0.56 s.

**One broker.** The probes began only when the task's stall was reported, after 1.25 s. They now begin when a response is 500 ms overdue. At a load average of 45 the stalls were 2.3, 2.9 and 3.1 s before, and at 50 to 100 they were 1.2, 1.6, 1.9 and 2.4 s after. On the second machine the gain was within the noise. In three of those four injections the broker also led the heartbeats, so the worker was simply declared dead after 1 s.

## Overload

The 169 wrong verdicts began 5 s after the first claims, when pings started to count. The silences were 0.4 to 1.4 s, from workers that shared their cores. A worker's own score reacts only after its first suspicion, so two rules were added:

- Pings count once a worker has gone 5 s without a pause of its own.
- Every watcher counts the refutations on the control topic. Above a threshold it gives no verdict, and above twice that no suspicion. With one threshold, the suspicions that measure the overload would stop with the verdicts, and both would return in bursts.

The price showed on 40 busy machines: at 0.6 needless suspicions a second, three real pauses were left to the heartbeats and took about 1 s to detect. The 1,000 workers had not been run again when this was written.

## Broker faults

Kafka's own transactional producer and consumer ran beside three workers at a load average of 45, before the changes above. Median (range) in s, n = 3. No task moved.

| Fault | attest | Plain clients | Difference |
| --- | --- | --- | --- |
| Kill | 4.53 (3.84 to 5.82) | 4.72 (4.34 to 5.95) | -0.13 (-0.88 to 0.19) |
| Its return | 2.18 (1.44 to 3.24) | 2.19 (1.67 to 2.98) | -0.01 (-0.24 to 0.25) |
| SIGTERM | 1.31 (0.98 to 1.77) | 1.36 (1.09 to 1.73) | -0.06 (-0.11 to 0.04) |
| Its return | 2.48 (2.33 to 2.94) | 2.67 (2.06 to 2.98) | -0.03 (-0.18 to 0.28) |

## Stability

Both versions ran at once, each on its own brokers. Each worker shared its core with busy loops and was stopped for 50 of every 100 ms (`--faults soak --throttle-percent 50 --cores-per-worker 1`). An nftables rule, `numgen random mod 100 < 1 drop`, lost 1% of all packets, also between brokers. All results were correct.

| Run | Version | p50, p99, p99.9 in s | Moves |
| --- | --- | --- | --- |
| 3 minutes | cf5b364 | 0.51, 1.38, 1.66 | 0 |
| | f3d2ee0 | 0.40, 1.08, 1.34 | 0 |
| 30 minutes | cf5b364 | 0.54, 7.3, 13.9 | 0 |
| | e229a88 | 0.52, 8.5, **38.9** | **10** |

**The long run misses the target.** For about four minutes, other work raised the load average to 150 to 320. Both clusters' controllers timed out, and the longest stall, 46 s, was a wait for brokers that did not answer or had lost their partitions. One run cannot tell whether the new version made that worse.

Two tasks moved and returned at the end of that overload, after broker probes. The other moves came from the only wrong verdict, on a silence of 366 ms; its tasks were back after 3 s. There were 89 refuted suspicions.

### Without other work

The same disturbances on a 32-core machine that ran nothing else: four clusters of eight cores side by side for 450 s, first cf5b364 and then 981353e2. All results were correct. During the soaks no task moved, no session ended and no worker was declared down.

| Version | p50, p99, p99.9 in ms | Longest wait, s | Refutations, set-up included | Packets dropped | Results |
| --- | --- | --- | --- | --- | --- |
| cf5b364 | 435, 1,239, 1,559 | 1.92 | | 49,429 | 4,069,803 |
| | 469, 1,391, 1,839 | 2.50 | | 45,861 | 4,101,380 |
| | 539, 1,479, 1,839 | 2.34 | | 46,275 | 4,104,782 |
| | 439, 1,327, 1,703 | 2.04 | | 46,723 | 4,055,313 |
| 981353e2 | 407, 1,127, 1,479 | 2.05 | 24 | 44,010 | 3,886,004 |
| | 445, 1,111, 1,367 | 1.65 | 21 | 39,242 | 3,818,454 |
| | 415, 1,151, 1,567 | 1.94 | 22 | 45,585 | 3,906,633 |
| | 423, 1,127, 1,471 | 1.76 | 24 | 47,493 | 3,895,839 |

- The host was busier for the new version: the virtual CPUs waited 1,348 s for it, against 26 s.
- Two new processes were logged as down with a closed or silent peer port, about 30 s before their soaks. The benchmark stops all workers after the fill at about that time. That is the likely cause, but it was not verified.
- The new version used half as much CPU again: 0.076 against 0.051 cores per worker.
- Four short runs cannot show an effect that needs more than 7.5 minutes, and they do not explain the result under overload above.

## 5 GB per worker

334 million imported IDs, with the [method and command of the manual](figures-before-0.4.md#stalls), on a machine that ran nothing else. The two rates of d5b32b44 ran at once on its halves, and then cf5b364 beside Kafka Streams. For lack of disk space, the brokers of d5b32b44 at 25,000 events/s and those of Kafka Streams kept their logs in tmpfs. Workers always used the disk. The time limit shortened the series of cf5b364. No injection failed, and none is left out.

| System | Events/s | Fault | Stalls in order, s |
| --- | --- | --- | --- |
| d5b32b44 | 2,500 | Kill | 0.182; 0.172; 0.142; 0.138; 0.140; 0.167; 0.141; 0.141; 0.136; 0.144 |
| | | Coordinator | 0.152; 0.163; 0.144; 0.211; 0.146; 0.179; 0.133; 0.160; 0.169; 0.151 |
| | | Pause | 0.467; 0.428; 0.385; 0.417; 0.465; 0.501; 0.436; 0.443; 0.446; 0.375 |
| | 25,000 | Kill | 0.185; 0.198; 0.162; 0.154; 0.153; 0.143; 0.191; 0.152; 0.147; 0.159 |
| | | Coordinator | 0.200; 0.140; 0.173; 0.154; 0.152; 0.180; 0.191; 0.152; 0.172; 0.150 |
| | | Pause | 0.479; 0.453; 0.455; 0.446; 0.555; 0.520; 0.392; 0.408; 0.480; 0.417 |
| cf5b364 | 2,500 | Kill | 0.987; 0.981; 0.978; 0.983; 1.05; 1.05; 0.968; 0.951; 0.951; 1.04 |
| | | Coordinator | 1.09; 0.992; 1.08; 1.07; 1.08; 1.08; 1.09; 1.09; 1.10 |
| | | Pause | 0.939; 1.04; 0.943; 1.07; 1.04; 0.951; 0.974; 0.933 |
| | 25,000 | Kill | 0.996; 1.08; 1.02; 1.00; 1.00; 1.09; 1.00 |
| | | Coordinator | 1.05; 1.05; 1.11; 1.02; 1.23; 1.03; 1.11 |
| | | Pause | 0.979; 0.981; 0.999; 0.965; 0.995; 1.07 |
| Kafka Streams | 2,500 | Kill | 6.54; 6.90; 6.78; 7.33; 7.06; 6.65; 6.81; 6.89; 6.70; 7.79 |
| | | Pause | 6.96; 7.39; 6.82; 7.56; 6.59; 6.77; 6.95; 6.75; 6.77; 7.74 |

| Run | R, ms | GB per worker | Correct results, with no violation |
| --- | --- | --- | --- |
| d5b32b44, 2,500 | 4.4 | 5.25 to 5.67 | 3,137,262 |
| d5b32b44, 25,000 | 6.6 | 5.29 to 5.88 | 32,944,825 |
| cf5b364, both rates | 8.2; 2.7 | 4.92 to 5.59 | 25,098,724 |
| Kafka Streams | 7.2 | 8.81 | 3,350,818 |

**A pause misses its median by 40 to 55 ms,** and its worst value by 5 ms at 25,000 events/s. An injection took about 13 s and restarted its victim, so most victims must have been in their first minute, when the timeout is 50 ms longer. `--min-victim-age-seconds 70` would exclude that, but was not run at this size.

In eight acquisitions from four of the slowest kills, the claim was done after 6 to 15 ms, the fence after 21 to 56 ms, the verification after 37 to 63 ms and the first commit after 57 to 80 ms.
