# The backlog test exhausted its own heap

**Found by** a run of `BacklogChaosIT`, which CI skips. All 11,005,814 results were right, and the test's JVM then threw `OutOfMemoryError`.

**Cause.** The check of the changelog held all of its records, and with them the consumer's fetch buffers: about 650 MB of a 1 GB heap when it failed.

**Fix.** The check decodes each record as it arrives, and retains only commit headers. Its assertions, the workload and the heap are unchanged.

**Test.** `BacklogChaosIT`.

**Cost.** None. The product is unchanged.
