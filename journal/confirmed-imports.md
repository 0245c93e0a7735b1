# An import that Kafka lost twice

**Problem.** An import has no results. If the import topic and the changelog both lost their tails, and no disk or group offset had it, the task continued without its IDs and totals.

It was first taken for undecidable, because the topics equal those before the import. They do not: the command also writes to the control topic.

| Option | Outcome |
| --- | --- |
| Workers read the command's record of its run | It has end offsets without leader epochs, so a refilled topic hides the loss, and old runs are removed |
| Record each task's commit hash | Every lost tail of the changelog would halt, although the task can read the import again. It also does not say what is missing |
| **Record each task's committed position in the import topic** | Chosen. A new owner compares two numbers. Only if its commit is behind does it ask whether the topic has lost that position too |

The command reads the commits once more after its append, because an owner that had followed an earlier loss has not seen the record. The plan prints the loss, and removes the record when it is accepted. Workers of 0.3.0 skip the record.

**Tests.** `RestoreSimulationTest#confirmedImportThatTheChangelogHasLostGivesNoWrongTotal`, and two cases of `LostImportRecoveryTest`.

## What no evidence can show

| History | Right action |
| --- | --- |
| `import` exited with 0. Then the import topic, the changelog, the consumer group and the control topic all lost their writes since its start, and so did every disk | Halt |
| Nobody ran `import`, and the same elections lost nothing | Continue |

Every topic and every file is equal. Another copy in Kafka or on a worker would be lost in the same event, and the command's machine is not one that workers can read. Halting after every election would stop healthy systems. The same holds for an import by the command of 0.3.0, which confirms no position, and of which only the first three lose their writes.

**Model review.** Agreed. A checkpoint of each owner before the command exits would also outlast a power loss of all machines, but not
the loss of that disk, so the two histories would remain. A repeated import changes nothing, so that is the remedy.
