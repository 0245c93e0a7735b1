# What the fixes after 0.4.0 cost

**No cost is shown, but the runs are too few and too variable to exclude a moderate one.** The ranges of the two builds overlap for every stall, wait, rate and core count. Every checked result was right, including 339 million at the full rate.

## Method

*Before* is 2b0848c3 (0.4.0) and *after* is 2676e238. Each benchmark ran three times for each build, alternately and starting with *before*. No run was discarded. The hardware was a virtual machine with 32 AMD EPYC cores and 128 GiB on a shared host, one for the full rate and another for the other two benchmarks. Each build ran its own brokers, without fsync. *Steal* is the time that all virtual CPUs together waited for the host during a run.

## Kills at 400,000 events/s

Six brokers had 14 cores, and ten one-core workers with standbys had 128 partitions, 9 million merchants with exponent 0.8, 2% duplicates and an empty state. After 40 s of warm-up, cores and waits were measured for 20 s. Then two workers got `kill -9`, 40 s apart, and each restarted after 12 s. R is the median time of a plain `acks=all` append. The shorter stall of each pair is calculated from the reported median and maximum.

| Run | Build | Kills, ms | Returns, ms | p50; p99, ms | Workers' cores | Brokers' cores | R, ms | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 1,208, 1,557 | 510, 2,790 | 96; 212 | 4.5 | 7.9 | 3.3 | 4 |
| 1 | After | 328, 535 | 588, 861 | 93; 191 | 4.3 | 7.1 | 3.2 | 28 |
| 2 | Before | 281, 285 | 728, 1,043 | 87; 156 | 3.6 | 6.5 | 3.0 | 23 |
| 2 | After | 559, 715 | 949, 1,192 | 94; 182 | 4.3 | 7.5 | 3.8 | 180 |
| 3 | Before | 364, 717 | 537, 593 | 91; 172 | 3.9 | 6.6 | 3.2 | 5 |
| 3 | After | 481, 1,617 | 706, 928 | 93; 171 | 4.3 | 7.4 | 3.7 | 125 |
| Median | Before | 541 | 661 | 91; 172 | 3.9 | 6.6 | 3.2 | 5 |
| Median | After | 547 | 895 | 93; 182 | 4.3 | 7.4 | 3.7 | 125 |

## A backlog and a restart, each on one core

The two ran at the same time on separate cores. The state is a tenth of that in [the documented throughput](../docs/performance.md#throughput), so the rates are not comparable with it. The restarted worker had no standby and 2,500 events/s. Each run had three restarts, but the first one's stall was lost when the output was truncated.

```sh
JAVA_OPTS=-Xmx16g taskset -c 0-23 ./attest bench throughput --systems attest --scenarios 9m-merchants \
  --live-ids 2000000 --backlog 10000000 --warm-up-seconds 15 --seconds 12 --runs 1
taskset -c 24-31 ./attest bench recovery --systems attest --brokers 1 --cores-per-worker 1 \
  --live-ids 100000 --faults restart --injections 3 --time-limit-seconds 65
```

| Run | Build | Thousand events/s | CPU time per event, µs | Peak resident MB in the backlog | Second and third restart, s | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 142 | 6.95 | 1,153 | 4.53, 7.00 | 41 |
| 1 | After | 222 | 4.49 | 1,505 | 4.39, 4.31 | 79 |
| 2 | Before | 227 | 4.40 | 1,475 | 4.26, 3.75 | 2 |
| 2 | After | 274 | 3.65 | 1,510 | 3.15, 3.16 | 1 |
| 3 | Before | 179 | 5.55 | 1,430 | 3.82, 4.50 | 10 |
| 3 | After | 197 | 5.07 | 1,509 | 3.73, 4.41 | 21 |
| Median | Before | 179 | 5.55 | 1,430 | 4.38 | 10 |
| Median | After | 222 | 4.49 | 1,505 | 4.02 | 21 |

## Conclusions

- A kill's stall varies fivefold within each build, so one more round trip of 3 to 4 ms per offset lookup cannot be resolved.
- At the full rate, the median cores are 10% higher for workers and 12% for brokers, and the median stall of a return 35%. All lie within the range of 0.4.0, and the later build had more steal in every pair. These differences are neither shown nor excluded.
- The backlog was faster in all three pairs, but 0.4.0 alone varied by 60%, so no gain is claimed. Restarts show no difference.
- Peak resident memory in the backlog was higher in all three pairs, by 5% in the median. The cause was not examined.
- Queries were not measured, so the cost of their wait for a commit in flight is unknown.

## The later fixes, at 7628771e

The same kind of machine ran four benchmarks at once, each on eight cores of its own, with one-core workers. The builds alternated three times, and every result was checked. No single fix was timed. Rates are thousand events/s, as the median and the range.

| Benchmark | Warm-up | 0.4.0 | 7628771e |
| --- | --- | --- | --- |
| Payments, 9 million merchants, 3 million IDs | 15 s | 249 (207 to 250) | 202 (188 to 212) |
| The same | 22 s | 237 (223 to 252), 12 runs | 231 (217 to 239) |
| The same without `G1MaxNewSizePercent=12` | 22 s | | 244 (238 to 247) |
| The same without the limits on inlining | 22 s | | 227 (219 to 228) |
| The same without both | 22 s | | 243 (231 to 249) |
| Joins, 100,000 keys, Zipf | 15 s | 533 (365 to 552) | 337 (308 to 435) |
| The same, 6 runs | 25 s | 500 (407 to 700) | 512 (471 to 566) |
| Windows, 100,000 keys, Zipf | 15 s | 291 (161 to 332) | 239 (230 to 294) |
| The same, 6 runs | 25 s | 437 (362 to 479) | 408 (360 to 452) |
| Payments at 2,500 events/s: cores | 15 s | 0.29 (0.29 to 0.32) | 0.34 (0.31 to 0.34) |
| The same: p99 wait, ms | 15 s | 133 (133 to 137) | 135 (135 to 136) |

**Wrong guess.** The series with 15 s of warm-up looked like a loss of a fifth to a third. With a longer warm-up, every median is within the range of 0.4.0. So a new JVM may need longer to reach its full rate; that was not traced.

**The small young generation costs a backlog about 5%**, in each of three rounds, and saves 250 MB of resident memory. It stays, because it [shortens the pauses](stall-at-full-rate.md) of a failover, and stalls rank above throughput.
