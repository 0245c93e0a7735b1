# A restore shortened the window

**Found by** a model tester on real brokers.

**How it showed.** A job with `--window 30d` lost its changelog and its control topic, and the new worker lacked the option. `restore` and `recover` exited with 0, and 200 of 200 retries of 20-day-old payments were accepted.

**Cause.** The worker pinned its own window in the new control topic, and nothing compared that with the state.

**Fix.** A reseed or a restore [pins the windows of its states](state-context.md) first. `restore` then refuses workers with a shorter one, and after `recover` such a worker is refused at its start. Letting running workers apply the pinned window would have been exact too, but their next restart would have failed without warning.

**Tests.** `StateContextTest.shorterWindowIsRefusedUntilItIsRestoredOrUnpinned` takes both ways on.
