# A resized copy of the input was counted twice

An independent tester of the recovery commands restored a backup of 0.2.0 with an idle task on a copy of its input with another partition count. `cutover --from-beginning` exited with 0, and a total was 211 instead of 111.

**Cause.** `cutover` compared the records with the new tasks' stream time. With another partition count, that is the earliest time of the backup.

**Fix.** The import stores the latest time as the property `stream-time/<milliseconds>`, and `cutover` compares the records with it.

**Test.** `RestoreIT#resizedCopyIsComparedWithTheLatestStreamTimeOfExportVersion1`.

**Cost.** A resize from 0.2.0 needs `--accept-different-results` if its producers have moved at different times.
