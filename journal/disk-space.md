# Copies that fill the disk

**Problem.** Six workers held 5 GB each on disks of 7.8 GB. After two restarts of the whole cluster and two of single
workers, balancing had built new copies, while each copy that it replaced was kept for an hour in case its task returned.
The disks filled, flushes failed, and running tasks halted on every worker. No result was wrong, but the job stopped. The
simulation had full disks, but always freed them itself.

| Option | Consequence |
| --- | --- |
| Document more headroom | Churn has no bound, so neither has the headroom |
| A shorter retention for all | A disk that returns after minutes would rebuild for nothing |
| Limits as a share of the file system | A worker with 10 MB of state on a large, shared, 90% full disk would delete its copies for no gain |
| Report free space to the planner | It could choose another worker, but needs a new heartbeat format. Not built |
| **Limits as a share of the worker's state** | Chosen: merges and growth need room in proportion to it |

Below a quarter, retained copies go after 30 s, one per half second so that only as many go as necessary. The proof that
the log can rebuild them is unchanged. Below an eighth, the rebuild of a standby pauses: a missing standby costs time
after a later fault, and a full disk stops tasks now. An owner's rebuild never pauses.

## Telling the planner

A paused standby still counted as one, and a paused move blocked all relocations: after four minutes, workers held 5 to 21
standbys.

| Option | Consequence |
| --- | --- |
| Free space in the heartbeat | An older coordinator cannot read a new format, and would declare upgraded workers dead |
| Report the copy as blocked | It is then avoided for 5 minutes, even if no other worker exists and space has been freed |
| **The coordinator notices that none of a worker's rebuilds has advanced for 10 s** | Chosen. It needs no format, and covers other causes |

From the same disks, workers then held 11 to 17 standbys after four minutes. When one of the six machines was later lost
under load, four of the other five filled to 90% and stopped there, and no task halted.
