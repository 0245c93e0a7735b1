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
