# Prefetches were limited for each task, but not for the worker

**Found by** a model tester, twice with the default heap. 160 tasks of misrouted payments ran out of it after 6 million results. So did 512 tasks with values of 7 KB on a disk with reads of 2 ms.

| Cause | Fix |
| --- | --- |
| A windowed set dropped its hints only after a lookup, or at 65,536 pairs: 10 MB for each task | It keeps the hints of two groups of records, and at most 8 MiB of one |
| Each waiting task kept the results of up to 512 lookups, and nothing limited the waiting tasks | A worker has at most 8,192 key-value lookups whose results no task has taken. Beyond that a thread reads for itself. A commit takes the results that no lookup has |

Dropping the hints at the end of each group was rejected: a table's short groups would drop those of the stream that they interrupt. Letting a task wait for permits needs a queue across threads, and gains nothing while the disk has 8,192 reads to do.

**Tests.** `UnusedHintTest` and `KeyValuePrefetchTest.storesShareALimitForTheirUnfinishedLookups`.

**Cost.** Beyond that limit, a thread's other tasks wait for one group's reads.
