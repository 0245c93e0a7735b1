# A recovery without a snapshot store undid an erasure silently

It was a documented limit. The changelog and the control topic were lost, and every disk preceded an erasure. The plan counted as exact, unless the merchant had paid again.

| Option | Outcome |
| --- | --- |
| Print a loss whenever a disk is behind the consumer group | A killed worker's disk almost always is, so no such recovery would be exact |
| Publish the tombstones in the group's metadata | It has 4 kB, and is written every second |
| **Publish their number** | Chosen. Release 0.4.0 ignores a suffix there |

**Fix.** Each commit counts the task's tombstones, and the group's offsets repeat that count. A state with a lower one is a printed loss, unless the control topic has the tombstones.

**Remainder.** In history A, the job stops after the disk's commit. In history B, it then erases a merchant who pays no more. If the group is lost too, or all was lost within the second before it got the count, the input, the output and the disks are equal in both. An erasure writes nothing else. A snapshot store closes that gap.

**Tests.** `StateContextTest`: `recoveryFromAnOlderDiskPrintsALostErasureWithoutAStore` and `recoveryFromTheDiskThatHasAnErasurePrintsNoSuchLoss`.
