# The maximum delay did not cover other producers of a stage

**Found by** a model tester. A job wrote and read a topic that another producer wrote 2.5 s after its timestamps. 198 of those 200 records were late under `setMaxDelay(10 s)`.

**Cause.** The stage's time was its watermark, which covers only the job's own writers.

**Fix.** A stage whose topic is not managed also gets floors: the brokers' clock less the maximum delay, from the end offset that was requested afterwards. Its time is the lower of both. A foreign record beyond that delay is not counted as delayed, and `requireDeterminism` does not halt at it.

**Test.** `MaxDelayTest.stageWaitsForAnotherProducerOfItsTopic`.

**Cost.** Live records wait for the maximum delay in such a topic. A managed stage is unchanged.
