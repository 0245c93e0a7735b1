# A transfer could move the rebuild start too far

**Found by** an independent model tester, who read the manual's caveat.

**How it showed.** With one rebuild mark changed in the offered manifest, the transfer passed and the target's next commit had a rebuild start beyond live entries, up to which an owner truncates. A changed sweep state passed too. This was reproduced on the store, not on worker processes.

**Cause.** No digest covers these two parts of a manifest.

**Fix.** The sweep state must equal the one in the log's commit. The marks are discarded: one coarse mark at the logged rebuild start covers all received entries. Once they expire, the owner moves it by reading the changelog up to the first commit with a retained entry.

| Option for the marks | Why not |
| --- | --- |
| Log their digest | Right copies have different marks after a snapshot, and older releases log none |
| The coarse mark alone | Doubles the changelog, and a transfer in every window stops truncation for good |
| Recompute them during the transfer | Reads as much as a rebuild |

**Cost.** For one window, the owner of a transferred copy reads the changelog at the rate at which it expires. If the checkpoint's commit has no section of a key-value store, as after `attest recover`, the transfer can be refused until the task commits again. A checkpoint inside a [snapshot](changelog-snapshots.md) is refused likewise, until the source writes its next one; an independent model tester met that after an interrupted snapshot. Replacing the unproven state by the logged rebuild start is no remedy: once promoted, that copy would log an earlier sweep, and a copy that was rebuilt from the later one would count as incomplete.

**Test.** `TransferredRebuildStartTest`.
