# The chaos test forbade a documented halt

Found by an independent model tester: `ChaosIT` failed with the extended faults and seed 7002, although every result was right.

**Cause.** A processor hung for 7.8 s, over twice the progress timeout, so two tasks halted as the manual says. The test forbade every halt.

**Fix.** It permits that one kind of halt, and only in a run in which a hang has lasted that long. Faults, timing and seeds are unchanged.
