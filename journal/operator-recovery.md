# Ways on after the log is damaged

**Problem.** A halt that accuses the log is safe but final. An operator needs a way on for each cause, and a mistake in it must not become a silent wrong result.

| Option | Outcome |
| --- | --- |
| A recovery generation in the control topic, which workers compare with their manifests and then wipe by themselves | One command would reach every disk. Rejected: it adds a rule that deletes files to the workers, on the strength of a record in a log that has just lost data, and it does not survive a lost control topic |
| Recovery modes as worker settings | A forgotten setting turns the next halt into silent loss |
| **An offline command that acts as an ordinary session** | Chosen. The workers have no recovery code. A forgotten step ends in another halt |

- The command claims, fences and passes a barrier through the workers' own `SessionClaim`. It sees the control topic through a view in which a published halt places the task with the operator, so it cannot touch a task that is not halted, and the other tasks keep running.
- `reseed` does not clear the halt, and skips a disk that is not ahead of the log. In the first sketch it cleared the halt, so the first disk won, even an outdated standby's. Now the order of the disks does not matter.
- `reseed` first replays the log onto a disk that the log continues. Without that, a disk whose checkpoint trails its last commit would move the input positions back and repeat results.
- `repin` moves the positions of a recreated input to its start. An old position inside the new topic's range would skip records silently. It replaces the identity last, so an interrupted run can be repeated.
- `resume` refuses a task without any commit: after a recreated changelog, it would accept a week of payments again.
- `set-aside` moves files and deletes none.

Not solved: a changed input partition count, which needs a new application and an import; and a reseed larger than memory, since its records form one transaction.

The first test of `move-input` expected the output's end offset to advance by ten results and one marker. It timed out on two cores. The likely cause is that a cold task's first slice ends early and commits at once, which adds a marker. The test now requires the ten committed results to name exactly the ten remaining input offsets, in order.
