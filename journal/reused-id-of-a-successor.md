# A restore with the ID of a reset successor omitted its imports

Left open by [an earlier fix](imports-of-a-successor.md) for an independent model tester's report. `cutover` exited with 0, and a total was 110 instead of 5,110.

**Cause.** `Predecessors` attributed a successor record with the new application's ID to an earlier run of the same cut-over.

**Fix.** Such a run first writes the new application's predecessors record. Without that record, the successor has been reset, and its imports count as unknown.

**Test.** `RestoreLimitsIT#restoreWithTheIdOfAResetSuccessorOmitsNoImport`.

**Cost.** The restore needs `--accept-missing-imports` even if that successor had no import, as it does with another ID.
