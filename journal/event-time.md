# Timers, windows and times to live

## Problem

These features must commit with the input, survive a rebuild, and cost nothing in a job that does not use them.

## Design

All three are key-value stores whose keys start with a due time, so they need no recovery code of their own. A window's key
is its closing time, which makes it its own timer. A value with a time to live carries its expiry time, and that alone
decides reads; the first index that reclaimed the space was written once per key; the last section replaces it.

Due entries run one at a time, each as its own unit of work, and stream time is committed with them. A jump that fires a
million timers therefore spreads over many commits instead of filling one write buffer.

The stored name includes whatever existing data depends on, such as `minutes#windows(size=60000ms,...)`. An incompatible
change then looks like a removed store, which is refused already, and the refusal shows the old definition.

**Finding the next entry.** A scan for each entry was compared with a cache of the first 256 to 1,024 keys. With 100,000
pending timers, in three runs at the same time, processing took 6,275, 7,199 and 7,010 ns per record with scans and 2,716,
2,797 and 2,655 ns with the cache. Both figures predate the second key-value store below.

**A mistake.** A repartition stage shares its task's stream time with its source, and the source runs at least one commit
ahead, so by default it would close windows before their records arrived. `InputMode.UNTIMED` avoids that, and the builder
now makes such an application choose. Disorder between source tasks remains; removing it needs watermarks from every task
to every task, which are not built.

## Each feature on small and large state

`LibraryBenchmark` (in the tests of `attest-payments`): one task, the real store, no Kafka, 1 M records after 1 M of
warm-up, uniformly random keys, a commit every 5,000 records. The figures are µs of thread CPU time per record, with
commits, flushes and merges but without garbage collection. They are single runs on a machine with a load of 30 to 100 on
32 cores, so only large differences count.

| Feature | 1,000 keys | 400,000 keys | 400,000 keys, first key-value store |
| --- | --- | --- | --- |
| Forward | 0.2 | 0.1 | |
| Dead-letter every record | 2.1 | 1.8 | |
| Deduplicate | 1.0 | 2.9 | |
| Count | 0.2 | 2.3 | 7.4 |
| Payments | 1.1 | 4.2 | 7.2 |
| Timer | 1.2 | 3.2 | 8.5 |
| Tumbling window | 1.1 | 3.4 | 8.8 |
| Count with a time to live | 1.4 | 7.3 | 24.0 |
| Hopping window, 4 overlapping | 5.2 | 17.2 | 44.2 |
| Scan of 5 entries, and a write | 1.8 | 19.1 | 16.9 |

The worst gap was not in any feature but under all of them. Profiles of the first key-value store showed cache misses on
one object per key, and a tree map that the sweep's scan kept switched on. Moving it to byte segments gave the last column's
difference.

What remains: a short scan seeks in every run, and a hopping window pays one read and one write per overlap. Writing each
record to one slice of time and merging the slices at the close would remove that factor, but needs a merge function in
the API. It was not built.

## Reclaiming expired entries without an index

The index doubled every insert and every deletion, in memory, in the changelog and in the runs, and each expiry was a random read.

| Option | Verdict |
| --- | --- |
| Drop expired entries in merges | Copies merge at different times, so their digests would differ |
| One store per segment of time | A point read would visit every segment, and the format would change |
| One index entry for many keys | Keeps the random reads |
| A cursor that passes over the store twice per time to live (chosen) | About three sequential visits per entry, for up to half as much space again |

The cursor is the only entry of the former index, so it survives a failover and needs no new format. An earlier release takes it
for the entry of one key, which is harmless, but reclaims nothing that has no index entry. Stream time paces the steps: a pass in
one piece would stall input, and so would free deletions if keys start with a time. `ExpiryPurgeTest` bounds space, work and
pauses. [Other jobs](other-jobs.md) has the gain.
