# The consumer group stayed behind a stopped application

**Found by** CI, after two rounds in which `RestoreSuccessionIT#exportedApplicationIsFencedAfterItsOutputIsRecreated` had been listed as [flaky without a cause](flaky-tests.md).

**How it showed.** The test sends one payment, stops the worker, exports the state, recreates the output and cuts over. `cutover` refused: "The backup reflects ... up to offset 1, but the results and the consumer group ... end at offset 0".

**Cause.** A task thread published its positions once a second, and only those of running tasks. The commits of a worker's last second never reached the group. With the output gone, the group is the evidence that the backup's results were once written, so the refusal was right for what the command could see. For the same reason `kafka-consumer-groups` showed a lag for a stopped application that had processed all its input.

**Fix.** A task publishes the position of its last commit when it gives up its claim and no successor may follow soon, at the point where it already starts its final audit. Closing the log waits for that request. In a handover it publishes nothing, because the request could arrive after the successor's and move the group back. The same holds after a failed claim.

**Test.** `FinalOffsetsTest` stops the only worker directly after a result, at three phases of the interval. Two of them fail without the fix.

**Cost.** A few more `OffsetCommit` requests at a stop; the publisher merges those that wait. Closing waits at most 0.5 s for them, so beside slow brokers a model tester saw the request fail, with a warning. Then, or after a kill, the group still lags by up to an interval, and such a restore still asks for an acceptance.

**A failed experiment.** Raising the interval to a minute should have made the integration test fail every time. Instead `cutover` was still running after nearly four minutes, presumably because it follows the group for its own progress. So the integration test's failure was not reproduced; its message and the simulation agree.
