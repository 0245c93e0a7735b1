# Aborted records of a deleted input make a current backup look outdated

**Found by** an independent tester of the operator commands. A transaction was aborted after the export, the old application read past it, and the input was recreated. `cutover --from-beginning` refused the backup, although it reflected every payment.

**Cause.** [Without the old input](resize-with-deleted-input.md), the command compares only the offsets of the backup and of the old application's last commits. Aborted records advance those offsets as payments do.

**Still open.** Stream time does not distinguish them, because a payment need not advance it, and the old results can have expired. A comparison of the two states could, but was not attempted. Passing without one could omit payments, so the refusal remains. Its message names this case and both remedies.

**Test.** `RestoreExactnessIT#abortedRecordsOfADeletedInputDoNotOutdateTheBackup`, marked `@KnownBug`.

**Cost.** A second export and import, or `--skip-results`. No result is wrong. An export after the old application has stopped, as the manual prescribes, avoids the refusal.

**Since then,** the cut-over [uses more evidence](unobservable-cutover-facts.md) for the open cases.
