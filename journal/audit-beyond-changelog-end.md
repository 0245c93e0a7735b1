# An audit waited for changelog offsets that were lost

**Found by** `OutputAuditTest.commitThatHasLostItsIndexAndItsOutputMarkerHaltsTheRunningTask`, when another change shifted its timing so that the last commit had two output indexes. An election removed both, and the output's marker. The idle task never halted.

**Cause.** The audit reads the changelog up to the end of the owner's last acknowledged write. The changelog now ended below that offset, so every round waited for it and timed out. With one index, the new marker had refilled the offset.

**Fix.** A read of the task's history ends at the changelog's confirmed high watermark. It costs one lookup, and only if a fetch ends early.
