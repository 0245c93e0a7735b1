# A recreated input was skipped at feature level 1

**Found by** the review of [an earlier fix](deleted-rolled-back-input.md). An input that was rolled back, recreated and added again continued at its former position.

**Cause.** A commit of format version 1 has no topic IDs, and the rollback removes the identity record.

**Fix.** The owner copies the IDs into a control record, which older releases skip.

**Test.** `MissingEvidenceTest.rolledBackInputThatIsRecreatedAtLevel1IsReadFromItsStart`.

**Cost.** One control record per task, at level 1 and after a change of the definition.

**Open.** If an older release made the rollback, nothing names the former ID, and the recreated topic looks like the retained one.
