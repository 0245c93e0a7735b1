# The rollback of a stage changed the results of the other stages

**Found by** an independent model tester: 24 of 283 joins missed their row after the rolling rollback of an unused stage.

**Cause.** The [drain](stage-rollback.md) stopped each source at its high watermark, and treated it as complete. Those offsets are no snapshot: a slow broker or an open transaction puts a record below its limit and an earlier row above its own.

**Fix.** The sources stop at one timestamp (`DrainLimit`). In each round, every source reaches a new end offset or a record above the limit, and the highest admitted timestamp becomes the next limit. The rounds end when one admits nothing, so a source whose timestamps lag also stops. All sources resume, and the rounds restart, if a `PRIORITY` record or a stage record of one of several sources must exceed the limit.

**Rejected.** One fixed timestamp never stops a lagging source. A second fixed set of offsets is no snapshot either.

**Cost.** The drain takes one to several seconds longer. It can reach its [timeout](drain-timeout.md) under a load with constant timestamps, a busy `PRIORITY` source, or a processor that raises timestamps. The rollback then needs a pause of the producers.

**Tests.** `StageDrainOrderTest`, and `StageOrderEdgeCaseTest` for the open case.

**Open.** A source also stops at an `UNTIMED` record that its processor would discard, and the earlier records behind that one are overtaken. Restarting the rounds whenever an earlier record follows would make the drain of any unordered topic time out.

**Later.** [Logical time](stage-migration.md#removing-a-stage) has replaced this mechanism, and closed its open cases.
