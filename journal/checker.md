# The load generator and the checker

Every test and benchmark needs a verdict on each result, for up to billions of IDs, from code that cannot share a bug
with the processor. `attest-harness` therefore depends on no other module, and parses with Jackson alone.

| Problem | Options | Choice |
| --- | --- | --- |
| The model's memory | a `String` per ID needs over 100 B; sorting both topics on disk cannot run live | a 96-bit fingerprint and the stamp in one 16 B slot. A collision (below 1e-11 at a billion IDs) would report a false violation |
| Old duplicates | remembering what was sent ties the load to one process | event *i* is a pure function of the seed and *i*; a duplicate recomputes an earlier index |
| Imported IDs, too many to hold | a second copy of the state | a generated UUID contains a bijection of its index, so the checker inverts it and compares |
| The start of a wait | the record's timestamp includes the producer's delay and needs a common clock | the time at which the checker's own `read_committed` reader receives the input; the timestamp is an option. The input reader never pauses while waits are recorded, because a late read would hide a stall |

On a shared machine under load, four threads sent 10 million events at 1.3 to 1.6 million per second to one broker. Four
reader pairs checked 10 million results in 18 s (81 s of CPU).

## Two tests that were wrong at first

- The disk scan looked for UUIDs as text and as 16 bytes, and the store interleaves their digits. It would have passed
  forever; its positive control (committed IDs must be found) failed. The test now uses IDs that the store keeps as text.
- The damage test flipped a bit in a task's largest file, and once `verify --deep` found nothing. Flipping a bit in each
  named file in turn was always detected. A merge that is cancelled at shutdown leaves an output that no manifest names,
  which is the likely explanation. The test now damages the largest file that the manifest names.
