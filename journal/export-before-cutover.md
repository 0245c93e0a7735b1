# An export before the cut-over had position 0

Found by an independent model tester. The restore counted 1,496 payments instead of 1,200.

**Cause.** A held task has no position, which the export wrote as 0.

**Fix.** The export refuses a held task. The cut-over refuses such positions of 0.2.0.

**Test.** `ExportSourceIT.refusesATaskBeforeItsCutover`.

**Cost.** No backup until the cut-over; the imported files serve as one.
