# A flipped bit in an index on the heap hid an entry

**Found by** the developer of [the checks outside the heap](flipped-filter-bit.md), with `HeapDamageTest`.

**Cause.** Arrays that stay on the heap for minutes or days were used unchecked.

**Fix.** Each use is checked. A mismatch rebuilds the copy, except that a damaged filter word only causes a read.

| Array | Check |
| --- | --- |
| Hash indexes, entry headers, the key order, page tables, filters | Parity of each word |
| A set's keys and members | Their hashes, if an entry with the same hash prefix differs |
| A key-value run's indexes and cached chunks | CRC32C |

**Wrong guess.** The first version passed 2,000 random flips and failed at the 4,541st: a scan searched with keys that it did not verify. The second passed 40,000.

**Cost.** CPU ns per record in `LibraryBenchmark`, with 2 million records and 100,000 keys: the median and range of three runs. The ranges overlap. `scan` did not finish within the time limit on either commit, and `timers` was not run.

| Job | Before | After |
| --- | --- | --- |
| `payments` | 2,297 (2,240 to 2,906) | 2,627 (2,365 to 2,732) |
| `deduplicate` | 2,306 (2,053 to 2,440) | 2,325 (1,856 to 2,358) |
| `count` | 877 (853 to 878) | 916 (862 to 975) |

**Open.** A flip in a field, a reference, a variable or a buffer in use. One chosen field could be guarded, but a check itself depends on fields and variables: a lookup result that flips after the last check cannot be told from the correct result for an absent entry.

**Tests.** `HeapDamageTest.flippedBitInAnArrayChangesNoAnswer`. `damagedFieldHidesNoMember` shows the limit.
