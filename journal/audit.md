# One audit from recorded history

**Problem.** An independent model tester removed only an output's tail. 100 of 300 results were gone, the task ran, and `attest recover` passed. Each check covered one earlier bug, compared only the last transaction, and took a missing marker for an intact one.

**Decision.** A log loses data only at an election, and then only a suffix. So one *anchor* for each output partition (leader epoch, end offset) stands for all earlier results, and `OffsetsForLeaderEpoch` says whether it still holds. An anchor only triggers a search. The verdict comes from the batches, which the existing output indexes locate. Owners store anchors as checkpoints in the changelog.

| Option | Outcome |
| --- | --- |
| Each commit records its predecessor's exact ranges | Not built. It cannot cover the last commit, and the output index already has each transaction's identity and count |
| Checkpoints as commits | Not built. An idle task would extend its hash chain |
| Checkpoints on the control topic or in the group | Not built. Every worker would read all of them, and group metadata holds 4 KiB |
| A header that points to the last checkpoint | Not built. A lost tail or an operator's commit breaks it. A hash of the audited epochs lets an acquisition skip the search instead |
| An anchor for every partition that a task can write | Built, and removed. 2,048 tasks and a stage of 2,048 partitions in one process filled a heap of 5 GB. Tasks now track what they write, and share one lookup for each topic |

**Cost.** An acquisition without an election adds leader epoch lookups beside the tear check's fetch, and no longer reads other producers' output. A round takes four lookups for each tracked partition, and one append if anything changed. None of this has been timed on real brokers.

## Wrong guesses

- *A round may advance an anchor's epoch once the confirmed transactions pass.* `models/audit.pml` failed after 41,196 states. A transaction in flight can be lost in that election, and a successor takes it for one of the new epoch. A checkpoint now waits for it (`IGNORE_LATER_WRITES`). The model then held for 12 million states with 7 offsets; its default is 6.
- *An intact transaction proves its producer's earlier ones.* Only within one leader epoch. The named input range was one commit short.
- *A repair adopts every transaction that it names.* The record of a conflict also names one that aborted everywhere, which then counted as lost.
- *Tasks share a lookup if they ask for the same start time.* That time could be in the future, so each task sent its own: 8 million pending calls.

## Lost commits without a receipt

After an election of its changelog, an acquisition compares the committed results in shared partitions with the indexes of all changelogs. It cannot tell which task had an uncounted result, so each task with such an election halts. It reads at most 2^24 offsets, and gives no verdict if another changelog does not reach back far enough.

**What no evidence decides.** Two histories end alike: an output has a committed transaction of a producer ID that no coordinator, control record, receipt or changelog knows, and the changelog has had an election. In one, a power loss removed every record of a session, and the task must halt. In the other, another system wrote there while the brokers restarted, and the task must run. A further record elsewhere can be lost with the others, and results carry only their input's headers. A result that names its input could separate them for the payments job; that is not built.

## Open

- Results that expire before any audit halt the task if an election came between, even a clean one. A stopping worker therefore audits once more.
- Anchors compare only offsets. An unclean election of a replica whose stale tail is longer than the audited results is not noticed.
- Of 2,000 seeds with generated damage, 8 failed on the first version: 5 stalls without a halt, 2 with repeats, and 1 with a missing result. They are not analyzed yet.
