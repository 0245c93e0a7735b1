# Filters outside the heap

**Problem.** 1.66 billion IDs needed a heap of 10 GB, whose collections took up to 2.3 s.

| Option | Verdict |
| --- | --- |
| Map the runs | An evicted page returns unverified, and a page fault delays every safepoint. Not built |
| A mapped cache file with a checksum in each line | Survives the process, but has the same page faults and 1.6 times the false positives (calculated). Not built |
| Shared memory | 64 MB in a default container, no huge pages, and it leaks after a kill. Not built |
| Direct buffers | Limited to the heap's size by default, and without huge pages. Kept for the first 16 MiB, and as the fallback |
| One mapping per filter | Filters below 2 MB get no huge page. Not built |
| **Pages of 16 KiB in slabs from JNA, with `madvise`** | Chosen. A probe pays for a page table lookup |

Slabs are never unmapped, so a stale read cannot crash. A reader checks after its reads that the region was not released, so it cannot use another region's bytes.

## Results

An otherwise idle machine with 32 cores ran six scenarios side by side on separate cores.

One worker on two cores under a 4 GB control group, 26 tasks, 2,500 checked events/s, six runs. The imported IDs had 2 bytes, so filters had their real size and files 40% of it. No event repeated an imported ID.

| IDs | Resident | p99 | Pages read per second, scrubs included | Longest collection | Kill to exit |
| --- | --- | --- | --- | --- | --- |
| 1.66 billion | 2.6 GB, 95% in huge pages | 136 to 141 ms | 0 to 348, and once 2,549 | 28 ms | 10 to 51 ms |
| 166 million | 0.5 GB | 139 to 140 ms | 0 to 247 | 28 ms | 28 to 37 ms |
| None | 0.2 GB | 126 to 128 ms | 0 to 193 | 34 ms | 13 to 30 ms |

One core, 100 million UUIDs, a backlog of 14 million events from the launch on, and then 24 s of a rebuild; three runs.

| JVM | CPU s of the backlog | Longest collection | Rebuilt MB |
| --- | --- | --- | --- |
| The release of version 1 | 33.1 to 37.3 | 70 ms | 1,947 to 2,185 |
| Serial, young generation of 48 MB | 44.6 to 49.6 | 78 ms | 1,551 to 1,813 |
| Serial, 300 MB | 41.8 to 48.4 | 84 ms | 1,487 to 1,911 |
| **G1 with a goal of 20 ms** | 43.3 to 47.7 | 25 ms | 1,604 to 1,901 |
| Java 17 with no option but 4 GB of memory (serial) | 53.8 to 57.5 | 80 ms | 1,650 to 1,686 |
| Java 25 likewise, on two cores (G1) | 56.1 to 58.5 | 31 ms | 2,484 to 2,520 |

**The backlog takes a third more CPU time than in the release, which misses the target.** That covers all changes since the release; the share of the page table was not isolated. One short profile on a loaded machine, with almost no filters, showed a similar loss and no single cause: 4% for the checksums of `VersionLog`, and 3% for `PartitionerEvidence.addKey`. Caching the runs' combined bucket digests, and packing two digits at a time, were not timed by themselves.

The launcher lost its options for the generations. Its compiler options stay: with the others they save about a fifth of the CPU time, but were not timed one by one.

## Profile with filters

One core of a loaded machine, 40 million UUIDs, a backlog of 10 million events from the launch on, with JFR. Each row is one run, so differences of a few percent in CPU time are noise. The release was not profiled with this input.

| Variant | CPU s | Of the task thread | Samples in `FilterProbe` |
| --- | --- | --- | --- |
| Page table lookup and load in one loop | 43.5 | 18.8 | 597 of 3,301 |
| The same with the serial collector, sized as in the release | 41.9 | 18.5 | 637 of 3,234 |
| The same with five more `dontinline` commands, for the commit of a call, partition check, output and checksum | 44.4 | 19.3 | 599 of 3,376 |
| **Page table lookups in a loop of their own** (`gatherLongs`) | 42.5 | 17.4 | 445 of 3,046 |

A second pair, with the cores swapped, gave 40.4 s and 551 samples before, and 39.5 s and 456 after. So the gain is about 2%, and most of the loss remains.

The load of each line's first word is the largest single cost, and still has 12% of the samples. The likely cause is that the checks of `ByteBuffer.getLong` lengthen the loop, so that fewer cache misses overlap than with an array. An unchecked load was not tried.

Of the other samples, the checksums of `VersionLog` have 4%, flushes and merges 6%, and `CallRevocation` under 1%. `PartitionerEvidence.addKey` was not among the top methods. Outside the samples, the compilers take 9 s and the collector 3 s. C2 spends 0.2 to 0.8 s of wall time on the static initializer of `AESCrypt`, probably because the launcher lowers its package's thresholds.

## Collections with default options

A rebuild of 31 to 37 million UUIDs and a backlog of 3 million events, one run each, at a raised priority on a loaded machine. The longest pause was 39 ms with the launcher on one core, 20 ms with Java 17's defaults on two cores, and 82 ms with them on one. Without the priority, a worker on a contended core paused for up to 425 ms.

**The serial collector misses 50 ms, and less data would not help:** those 82 ms were a full collection of 7 MB, which the JVM starts when its classes reach 21 MB. Only an option avoids it.

The launcher lost `TLABSize=64k`: with G1 a worker has 200 to 205 MB resident after 9 s, with or without it.

## Wrong guess

That a small young generation suffices. The serial collector's full collections still took 46 to 84 ms with no filter on the heap, and G1's barriers cost nothing measurable.
