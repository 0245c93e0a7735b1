# An outdated backup passed once its input was deleted

**Found by** an independent tester of the operator commands, who recreated the input with more partitions. `cutover --from-beginning` exited with 0, and the totals lacked the 50 payments since the backup.

**Cause.** The check for later payments read only the exported input.

**Fix.** Without that topic, `cutover` reads the exported application's last commits, and refuses if one is past the backup or in another input. If that application was also reset, the case equals that of [another cluster](resize-with-unread-input.md).

**Test.** `RestoreLimitsIT#outdatedBackupOfADeletedInputIsRefused`.
