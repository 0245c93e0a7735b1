# Steps lost results when a new version changed their delays

**Found by** a model tester, on real brokers, with documented migrations and no load.

| Change | Counted |
| --- | --- |
| The grace period of minute counts falls from an hour to 10 s, and their roll-up is behind `to` and `stream` | 300 of 3,000 |
| A left join becomes an inner join, and its count is migrated as the refusal asks | 60 of 300 |

**Cause.** A step waits for its predecessors partly by its grace period and partly by a [handler delay](handler-delays.md). Each had its own mechanism for a change. The [deferral](shorter-grace-period.md) saw only grace periods, and a delay changed at once. In the first case, the receiver's delay fell while the sender still had an hour of windows. In the second, the grace period became a delay that applied only to later windows.

**Fix.** This was the second bug of that pair, so `WindowDeferrals` is deleted, and `HandlerDelays` does both. A migration first turns the lost grace period into a delay, which moves no due time. Whenever a store's delay then differs from the declared one, all tasks agree on a time *T*, and each entry that has not been due yet is due at its new time, but not before both its former time and *T* plus the step's new total delay.

Each term grows along a chain of steps, so no step overtakes one that feeds it. The delays are now part of the agreed definition, so that versions with different ones never run together. The key of *T* is a hash of the version's delays and window stores. A task that has missed a version still reports its time, so nobody waits for it in vain.

| Option | Why not |
| --- | --- |
| Never shorten a delay | A step that is added later takes its delay from the declarations, and would miss every result |
| Keep the former delay for entries up to *T* | The timers of sessions and the windows before them count from different points, so their order breaks |
| Release all steps at one time | Timers and windows of one operator then tie, and the receiver can run first. So the DSL now also declares the delay that a timer's stored time includes |
| Refuse the change | The reference promises it |

**A third case.** The tester also added windows with a roll-up to a job whose other operator was 50 minutes ahead, and 0 of 3,000 records counted. A longer delay applied only to entries after *T*, the highest time of any operator, and the first version of this rule kept that. It is not needed: a receiver is never ahead of its senders, so it has not closed a window that they still delay. Each store now starts at its own time (`#addedStepsAreDelayedAlthoughAnotherOperatorIsAhead`).

**Tests.** `RewiredStepsTest`: six chains of windows, sessions and stages behind a topic, through up to three changes with a crash after each; and both directions of the join's change, with and without a stage. `HandlerDelaysTest` checks 500 random sequences of switches, and a task that has missed the end of one; the first version failed both. The earlier tests of deferrals and of the upgrade are unchanged.

**Cost.** A change of a delay needs the agreement of most workers, and a pause of a few commit intervals. The attributes of level 5 have changed, which no release has written.
