# Damage on the owner's heap

**Problem.** One bit flipped in a swept entry made every copy fail the sweep's check and wipe right data, because the running sweep's sum is in the log. `HeapDamageTest` then found worse cases; 9 of its 22 failed.

| Flipped bit | Effect |
| --- | --- |
| A committed value that is then overwritten or deleted | The owner subtracts a wrong term. The logged digest is wrong for ever, and no rebuild passes |
| A committed key | The lookup misses it, with the same effect |
| A value that is read | A wrong result |
| A set's key or member before the commit | No copy can apply that commit |

| Option | Why not, or why |
| --- | --- |
| Accept a rebuild that contradicts the digest, and log a new one | Also accepts a rebuild that lacks entries |
| Only repeat a failed sweep | Fixes the first case alone. Kept for sweeps that an earlier owner began, since version 1 can have left one |
| **Verify an entry before a commit depends on it** | Chosen. Only the owner's copy fails, and the log stays right |

A key-value version has a 4-byte checksum that each lookup, seal and flush verifies. A set's new entries are hashed again after they are encoded. Before each seal, the digests in memory are compared with the last commit's.

Not covered: flips in the heap's indexes and cached blocks ([filters are checked](flipped-filter-bit.md)), in an encoded record before Kafka's checksum is computed, and in a committed set entry before its flush, which that flush finds. Those need ECC memory.
