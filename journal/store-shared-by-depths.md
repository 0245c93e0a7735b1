# An input runs ahead of a stage that shares its store

**Found** while [ordering the stages](stage-order.md). A timer fires before the repartitioned record that cancels it.

**Cause.** Depths have separate times.

**Open.** No fix was implemented. A definition does not say which processor uses which store, so it cannot be refused, and the first shared access can follow the wrong result. One time for all depths needs a round among all tasks per timer. The manual gives a program with the right result: a second stage of the same depth.

**Tests.** `StageWithTimersTest` has both programs.
