# The testers' scripts for 0.2.0, run on 3f3cb590

Of 95 runs with a trigger, 91 passed unchanged, and of 89 controls, 86. The others:

| Case | Outcome | Follow-up |
| --- | --- | --- |
| A late marker on Kafka 4.1 | The script could not download the brokers | With local jars, the worker refuses them |
| A mirror after a takeover, and its control | `move-input` refuses the import topic's offset | Both are exact with `--results-match`, which the refusal names |
| A second import with another partitioner | The import fails | An adapted copy confirms that the tasks halt and name the partitioner |
| Large responses are dropped | The stall reached the script's limit of 25 s, at a load average of about 180 on 32 cores | 12 s in a second run on a less loaded machine. The first run's cause was not established |
| The control of a repin after a lost schema | 20 unexpected results: the script's model omits payments that had no result before the halt, although this control keeps them in the input | Exact with those payments in the model |
| The control of the documented ACLs | The worker refuses to start without Read on the output | Exact with that ACL |

# The scripts again, with one audit and one planner

A model tester ran them on real Kafka 4.2.2 brokers, on six builds from 57dbd4d3 to 6d1445c3, each script on one build and without its control. The machine's load average was 60 to 100 on 32 cores. 97 runs passed unchanged; 13 of them only print their observations, which the model tester read. The others:

| Case | Outcome | Follow-up |
| --- | --- | --- |
| A cut-over with a halted task | `cutover` needs `--imports` | Passed with it |
| A rolling increase of the window | The script chooses partitions freely, so the learned partitioner halts its tasks | Exact with `--partitioner any` |
| A mirror after a takeover; two scripts that import with another partitioner | The refusals of the table above. One script then times out before its check of timestamps in seconds | A variant with `--partitioner any` passed. The others were not adapted |
| Slow tiered reads | A false "cannot connect", as before | [Fixed later](tiered-reads.md) |
| Each fsync takes 150 ms while tasks arrive | Tasks that did not move waited 3.2 s, and 3.7 s in a second run. No result was wrong | Not separated from the machine's load |
| A hold of level 1, a reseed at level 1, a late marker on Kafka 4.1 | No verdict: they need releases or brokers that can no longer join | |
| Epoch overflow, an isolated leader, a foreign transaction, four shell scripts of operations, two of stress, two soak runs | Not run, or stopped before their end | Open |

Nine scripts of the library ran separately. Seven passed unchanged, one after a `uses` declaration, and one after an update of its model.

## Other damage

35 further runs had one broker, a running producer and a checker that shares no code with attest. They cut the tails of the outputs, the changelog, the control topic, the input and Kafka's internal topics, deleted topics, started second applications, and killed `export`, `import`, `cutover` and `recover` at random times.

| Finding | Outcome |
| --- | --- |
| `__transaction_state` ended at a `PrepareCommit`, and no task ran again | [Fixed](stuck-transaction.md), and exact in a second run |
| An output lost results that 0.3.0 had committed. The halt named only the last commit's, and 133 stayed missing after the accepted plan | Fixed. None was missing in a second run |
| The plan for a recreated output named no loss | Fixed. A second run needed `--accept` |
| A task that had lost a marker and later commits was offered only repeats | Fixed by its developer, and not run again |
| `recover` timed out at a hanging transaction of a task without a published halt | Not seen in a second run on a later build, nor in a third that cut the changelog at its last marker. That one ended the transaction, and was exact |
| The input, the output and the changelog lost the same tail. The plan was exact for the retained input, but did not mention the 262 lost payments | Fixed. In a second run, the plan printed exactly their offsets |
