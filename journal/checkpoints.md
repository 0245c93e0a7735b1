# Checkpoints, and how the store was tested

**Problem.** A checkpoint must cover all stores of a task at one commit, must not wait for a merge of hundreds of megabytes, and must never block the processing thread.

| Option | Why not, or why |
| --- | --- |
| One job per task that flushes, merges and publishes | Replay after a crash grows with the longest merge |
| Flush and merge jobs that each publish a manifest | Two threads would have to agree on the list of files |
| **Jobs only write files; the store's thread installs them and hands a finished manifest to a third job** | Chosen. It adds one maintenance interval, 100 ms, to a checkpoint |

Merges of all tasks wait in one queue. Admission by "try to take the free slot" was rejected by calculation: threads visit their tasks in a burst every 100 ms, which starts 10 to 20 merges a second and always favours the first task. The rate limit delays the next job by the last one's size, so it needs no sleep and runs unchanged in the simulation.

`FileChannel` closes for all threads when one is interrupted. An `AsynchronousFileChannel` whose executor is the calling thread does not, and still has positional reads.

## Found by the tests

The comparison with plain maps failed on 26 of 400 seeds: a checkpoint in the middle of an export claimed complete state, because the rebuild start is the export's first record. Records and manifests now mark an export that continues.

## Each rule, removed in turn

| Removed rule | Caught by |
| --- | --- |
| Sync of a run, of the manifest, or of the directory after the rename | `CrashPointTest`, `IoErrorTest`, `StoreModelTest` |
| Sync of the directory before the manifest, or of its parent | `CrashPointTest`, `IoErrorTest` |
| Sync between revoking the manifest and deleting files | `CrashPointTest`, `IoErrorTest` |
| Sync at open, before unnamed files are deleted | `CrashPointTest` only. It takes a kill after the rename, a restart, and then a power loss |
| Delete replaced files only after publishing | `CrashPointTest`, `IoErrorTest`, `StoreModelTest` |
| A cancelled job does nothing | `CrashPointTest`, `IoErrorTest`, `StoreModelTest` |
| A flush stops at the last commit | `StoreLifecycleTest` |
| The sweep reads through the write buffer; a partial merge keeps tombstones | `SweepTest` and six others |
| Block checksum | `FileDamageTest` |
| Keep a replaced file open while another job runs | Nothing. No flush reads or replaces a file, so the rule was dead code and was deleted |
