# Colliding keys shared one probe sequence

**Found by** an independent model tester, who read what the work on [colliding IDs](hash-collisions.md) left open.

**How it showed.** XXH3 ignores 8 bytes of a key that starts with its default secret. With 4,000 such keys, a key-value store's index had a probe sequence of 3,046 slots, and a lookup compares the key of each live one. Every answer was right. This was reproduced on the index alone, with keys that are not UTF-8, so not with merchant IDs.

**Cause.** The index multiplies the unseeded hash by a secret number, which cannot separate equal hashes.

**Fix.** A new key that meets eight slots with its own tag takes its tag from `SeededHash` instead. The hash itself cannot change, because stored filters and digests use it. Switching the whole index, as the set does, would end the prefetching of ordinary keys, which knows only their hashes.

**Test.** `VersionIndexTest.keysWithOneHashShareNoLongProbeSequence`.

**Cost.** In an index that has met such keys, a miss computes a second hash. A colliding key that is not cached still passes the filters, and costs one read per run.
