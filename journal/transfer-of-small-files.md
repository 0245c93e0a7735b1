# A transfer of small files waited for a background job for every two

**Found by** a simulation campaign: seed 7200618 on 0898d20a failed `PlacementSettles`. No result was wrong.

**How it showed.** Three empty standbys of one worker got their first commit after 125, 210 and 290 s. Each transfer then failed on a corrupt file, and the rebuild took half a second.

**Cause.** Slow background jobs had left each task with about 300 small files. A stream held two chunks at a time, and a chunk belongs to one file. So it needed 150 write jobs, and each waited behind the flushes of the worker's other tasks.

**Wrong guess.** That it was the [standby without memory](standby-without-memory.md) again. These copies never replayed slowly.

**Fix.** The stream still has two requests in flight, and buffers as many bytes as before. It now continues to request while a job waits, so up to 64 small files share the next one. The three transfers of that seed end after 56, 82 and 96 s, and it passes.

| Option | Why not |
| --- | --- |
| More requests in flight | Each needs its own connection and TLS handshake ([state-transfer.md](state-transfer.md)) |
| A timeout for a transfer | An empty copy has no estimate of its rebuild, and a large transfer rightly takes minutes |

**Test.** `SlowDiskStandbyTest#smallFilesOfATransferShareBackgroundJobs`: 16 files take 0.5 s of virtual time instead of 2.3 s.

**Cost.** One job can sync 64 files, and a flush can wait behind it. Nothing was timed on real disks.

**What remains.** Each wait for the source or for Kafka has a timeout, but the whole transfer and its local jobs have none. At 200 bytes/s, a standby that a replay completes within a minute is still incomplete then (`SlowTransferTest`, a known bug). By the code, a copy that becomes the owner continues its transfer, with a shorter timeout for each wait. No fix was built.
