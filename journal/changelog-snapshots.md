# Repairing a truncated changelog

**Problem.** Records of a changelog were deleted under a running owner. Nothing was reported for two minutes of load, and the next disk loss was unrecoverable. Only an acquisition compared the log start with the rebuild start.

Detection is one batched offset lookup per check interval. The choice was how to write the state again. A task of the main job holds about 1.5 GB, the heap has 1.2 GB, and a transaction times out after 60 s.

| Option | Outcome |
| --- | --- |
| Halt, and let the operator reseed | Safe, but a stall until someone acts. Kept for feature level 1, where old workers could not read a new record |
| The reseed's export, from the owner | One transaction, held in memory, and every copy wipes itself at its first record. Rejected for size |
| That export in several transactions | A crash in the middle leaves wiped standbys and half a state. Rejected |
| Sweep the windowed sets too, while processing | No pause, but the set's tallies assume that each entry is logged once. Not built |
| **A snapshot that copies skip** | Chosen. One record of at most about 4 MB per transaction; the rebuild start moves with the last one. The task pauses meanwhile |

- The exporters became cursors, and the store's maintenance pauses while one is open, since a merge would replace its files.
- An acquisition still halts on a truncated log, unless the log ends inside a snapshot. The next owner then starts the snapshot again.
- A replaced owner can mistake its successor's truncation for damage. It only attempts a commit, which is fenced.

**What failed.** A snapshot has to count as a complete sweep, or a copy that is rebuilt from it never becomes complete. The first version did that unconditionally. A rebuild that had skipped the snapshot for a later sweep then took itself for complete, and ended with 57 of 110 totals. The digest caught it.

**Found on the way.** A copy whose last commit fell below the log start was marked as outdated at once, and an outdated copy is never checkpointed. After a truncation, the commits in its memory could be the last ones. It now saves them first.

**Found in review**, each where a snapshot meets another feature, and each missed by the simulation:

- The export of a key-value store shared its run readers with lookups, which was safe while an export was one call. A task answers queries between the records of a snapshot. A query for the last key ended the export after 208 of 2,000 entries, and one for the first key made it endless. It now has readers of its own.
- A copy that was rebuilt from a snapshot names a rebuild start inside it once its first entries expire. The migration of the digests then skipped the whole snapshot, and refused a correct copy.
- The next ordinary commit could reuse the snapshot's schema, whose offset is the snapshot's start, so that decoding it read the whole state again.

**Not measured:** the pause at the main job's size. `reseed` still needs one transaction, because it replaces state instead of repeating it.
