# A new version changed the depth of a stage

**Found by** an independent model tester. An added input or stage fired timers early, after its rollback they stayed late, and the rollback reordered 340 of 9,680 records. A change of an input's mode did the same.

**Cause.** Depth follows from the definition, but buffered records, records in the topic and the stores of timers and windows kept the depth of the version that wrote them.

**Fix.** A record's header names its layout: the stages and the sources of depth 1. A record of another layout takes the receiver's depth of the stage. After a change of the layout, that depth is the highest possible until a record of the new layout corrects it (`StageDepths`). The stage's buffered records move with it, and so do the timers and windows that it wrote. A depth that receives older records goes back to their time.

**Rejected.** A drain stops the sources of lagging tasks at different times, which makes records late. A refusal would be permanent in a job that always has a pending timer. A depth that never decreases would separate two joined stages in a task where only one had a record.

**Tests.** `StageDepthChangeTest`.

**Cost.** 4 bytes in each stage record. After a rollback, a stage that stays at its depth can see its stream time go back to that of the moved one.

**Open.** Both have a test in `StageWithTimersTest`. A processor's choice of stage is invisible in the definition, and a stage can have records of several depths in one version, so such a change is not detected. Without [lookups](depth-from-lookups.md), an idle task cannot tell whether an added stage precedes or follows its own. It assumes the former, which is new with this fix: the opposite would fire timers early under any load.
