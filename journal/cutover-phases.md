# Committed phases, and the cut-over below the command line

**Problem.** The safety of a cut-over depended on the life of its command. It waited for the replay, and wrote a ledger property
that only `import` read. After a kill, a worker with a longer window turned an accepted payment into a duplicate (a total of 100
instead of 110). The logic also used Kafka's clients directly, so only tests on real brokers could run it, and those killed it at
three fixed steps.

## The phase

A task commits an `InputPhase`: the plan's ID, the end of the replay, the windows and the partitioner. It keeps those settings until
it has taken over and reached that end, and reads no import between the takeover and the end.

| Option | Verdict |
| --- | --- |
| Halt a replaying task whose window has changed | The operator would need `unpin-windows` to continue, and a canary would halt every task |
| Change the window inside a running execution | The write buffer, the pending members and the commit's schema each hold it. Not tried |
| Open the store with the replay's window, and acquire the task again at the end | Chosen. It costs one acquisition, and only if the settings differ |
| Defer imports from the start of the replay | The steps of the handover use the same topic, so they would wait too. Before the takeover, `import` refuses instead, behind its opening marker |
| Let each task compare its digest and take over by itself | One task could write results while another halts. The command compares all tasks before any takes over. A recovery has no such command, so its digest stays in the commit |

A learned partitioner is not fixed. It halts at a misrouted record, and the remedy is to name one; a fixed one would make that halt
permanent. The same holds for a named one that the state contradicts.

`HELD` and `LOADING` are derived from the committed positions, and the attribute `handover:` stays, so a state of 0.3.0 needs no
migration. A replay whose takeover 0.3.0 sent has no plan, and so keeps no window; `import` still refuses during it.

The final handovers are separate records. After a kill between two, the remaining tasks wait for a repeated command, and report
`HANDOVER`. One transaction would avoid that, but needs another transactional ID and its ACL.

## Expected imports

An import that fails before its first write leaves nothing to find. The histories "one file, imported" and "two files, one command
mistyped" are equal in Kafka, so the list is an input. A count would let a corrected file stand for a missing one, so it is a list of
files. The receipts of failed imports stay: they alone catch two parts that were imported from one path.

Receipts were quadratic because each was one record, and each record rewrote the task's ledger. A batch now has all receipts of a
task, and a finished receipt is removed. A path above 154 bytes had also overflowed a receipt.

## The move

The commands reach Kafka through `Log` and `Cluster`. The first plan read all records through `Log`. Its reader gives no timestamp
type, which the match of results and payments needs, so `Cluster` reads them with Kafka's consumer.

A wrong guess was that typed losses would remove most of the code. They removed the repeated handling of five options, three
readers of records and several loops over applications. The rest is evidence for cases that each have a test, and with
the interface and the new checks, the code grew from about 8,600 lines to 9,600. The choice of offsets
is a pure function. The checks are not: which record to read depends on the previous answer, and a waived check must not read, because
its evidence can be what is lost.

The five options stay beside `--accept`. A hash accepts one finding, but needs a second run, which a script cannot prepare.

`MigrationSimulationTest` kills export, import, cut-over and reset at random steps, crashes the workers, and compares every result
with a sequential model. Its first failures were the simulation's own: the cluster attributed one application's producers to another,
so a held task took the old results for lost commits.
Twelve restore cases moved there too, and take 2 s together instead of about 40 s each.
