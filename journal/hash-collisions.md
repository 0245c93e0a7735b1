# Colliding IDs

**Problem.** The windowed set's hash orders its runs and forms its digest, so it has no seed, and whoever sends payments chooses the IDs. Nobody had tried inputs that collide.

**Method.** A throwaway driver on one table with files on the heap: a lookup and an addition per ID, a repeated ID for every 50, every answer checked. Figures are CPU time per ID, single runs on a busy machine.

**No wrong answer.** Every lookup compares the bytes, and `SetModelTest` already ran with all hashes equal.

**Regular IDs are harmless.** A million counters, UUIDs that differ only in their high bits, UUIDs with equal halves, decimal numbers and zero-padded ones took 0.8 to 1.3 µs each. Random UUIDs took 0.9.

**Crafted IDs were quadratic.** XXH3 of 16 bytes can be inverted when one half is fixed, so valid UUIDs with one 31-bit prefix cost nothing to compute. 40,000 of them occupied the task's thread for 13 s.

| IDs with one prefix | Flush every | Before | After |
| --- | --- | --- | --- |
| 10,000 | Never | 92 µs | 4.8 µs |
| 20,000 | Never | 219 µs | 2.0 µs |
| 40,000 | Never | 323 µs | 1.6 µs |
| 40,000 | 1,000 | 135 µs | 37 µs |
| 160,000 | 1,000 | 617 µs | 61 µs |
| 1,000,000 | 200,000 | Not run | 24 µs |

| Option | Verdict |
| --- | --- |
| A secret seed in the stored hash | A new format for runs and digests, a seed that all copies share, and a slower hash, since XXH3 has collisions for every seed. Not built |
| The memtable and the key dictionaries switch to a seeded universal hash after a long probe (chosen) | The first three rows. Ordinary input never switches |
| Writers sort the entries of one prefix by their bytes, and a lookup bisects those blocks (chosen) | The last three rows. Earlier readers need only the prefix order. Earlier runs are not sorted, so a reader checks the order once per prefix, and otherwise reads all its blocks as before |

With random IDs, `bench store` took 754 to 933 ns per event before and 760 to 837 ns after (n=3, side by side).

## What remains

- A crafted ID passes the filters, so it costs about 10 block reads in each run.
- A key-value store's index had [the same fault](colliding-keys.md).
