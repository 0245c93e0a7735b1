# Another application's forgotten producer halts every task

**Found by** a model tester. Another application wrote to a shared dead-letter topic, or a mirror to the output of a region that awaited its cut-over. Its producer ID then expired or rolled over, a broker restarted while the workers were down, and all tasks halted on an intact log.

**Cause.** After an election, a producer that no coordinator knows counted as a lost session of the task.

**Fix.** It no longer counts in two cases that the records decide. A producer that a coordinator or the control topic attributes to the application still does.

- It has written a record to a topic that the job uses only for dead letters, and the record names none of the job's inputs.
- Every input awaits its cut-over, and the import topic has no takeover. The task then writes no result, so none can repeat.

**Tests.** `ResultAttributionTest#deadLetterOfAForgottenProducerHaltsOnlyIfItNamesAnInput` and `#forgottenProducerHaltsNoTaskThatAwaitsItsCutover`.

**Open** (`#foreignRecordOfTheDowntimeHaltsNoTask`). The halt stays if the foreign record is in another output, or has expired. A lost commit leaves the same evidence. A final checkpoint cannot prove that no session followed, because the changelog can be cut back to exactly that stop. `attest recover` does not know which output has the dead letters, so it still suspects such a record when a task is halted for another reason.
