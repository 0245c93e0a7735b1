# An import overtook payments that were copied to a new input

**Found by** an independent tester of the operator commands. `cutover --from-beginning --skip-results` exited with 0 before the tasks had processed the copied payments. A later import of their IDs made them duplicates, and a total was 7 instead of 100,007.

**Cause.** The [wait for the replay](import-overtakes-replay.md) assumed that the old application had processed no payment of a new input.

**Fix.** Every restore waits for the input's last stable offsets. This does not depend on `--skip-results`, which neither a repeated command nor a restore on another cluster needs.

**Test.** `RestoreExactnessIT#cutoverWaitsForPaymentsThatWereCopiedToANewInput`.

**Cost.** `cutover` also waits for the backlog of a new input without copies. Results are not delayed.
