# A restore used added output partitions

Found by an independent model tester. 74 of 100 merchants changed their output partition, and a reader with a backlog
saw results out of order.

**Cause.** A new application pins the current partition count.

**Fix.** The backup states the count in use. The cut-over refuses another one until the operator has let the readers
catch up.

**Test.** `RestoreIT.grownOutputIsRefusedUntilTheOperatorConfirmsIt`.

**Cost.** One manual step in that case.
