# A recreated input was skipped at feature level 1

**Found by** the review of [an earlier fix](deleted-rolled-back-input.md). An input that was rolled back, recreated and added again continued at its former position.

**Cause.** A commit of format version 1 has no topic IDs, and the rollback removes the identity record.

**Fix.** The owner copies the IDs into a control record, which older releases skip.

**Test.** `MissingEvidenceTest.rolledBackInputThatIsRecreatedAtLevel1IsReadFromItsStart`.

**Cost.** One control record per task, at level 1 and after a change of the definition.

**Second fix.** If 0.2.0 made the rollback, nothing names the former ID, also after the level is raised. The task now halts when that input is added again with a position above 0. `move-input` takes the operator's statement and writes the current ID to the control record, after its commit, so that an interruption leaves the position undecided. `UnknownInputIdTest` covers both statements.

**Rejected.** Kafka deletes a group's offsets with their topic, so a remaining offset could prove that the topic is the same. But 0.2.0 keeps publishing the position of a removed input, also into a recreated topic.

**Cost of the second fix.** The task also halts if the topic is the same, because the two cases leave the same records. That is a known issue, which `RetainedInputTest` shows. `attest verify` does not predict this halt.
