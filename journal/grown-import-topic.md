# A grown import topic had no recovery

**Found by** a model tester on real brokers.

**How it showed.** An operator added partitions to the import topic together with the input. Every task halted and named `attest recover`, which had nothing to do. `accept-growth` reported success, and the tasks halted again.

**Cause.** The command applied the rule for an ordinary input, which may grow to a multiple of the task count.

**Fix.** The workers and the command name the topic and the steps: delete it, let a worker create it, and run `attest recover apply`. Those steps continued the job on a real broker.

**Tests.** `GrownImportTopicTest`.
