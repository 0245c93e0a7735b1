# Handlers saw the time of a later record

Found by an independent model tester: after a gap of 3 h, none of 10 timers found its entry, and an hour's sum of minute windows was 5 instead of 10.

**Cause.** Stream time jumped to the record's timestamp, or to the idle time, before the handlers that precede it ran.

**Fix.** It stops at each due timer and window.

**Cost.** A handler that schedules its next timer from stream time now runs once per period of a gap, not once per gap.

**Test.** `HandlerTimeTest`. The simulation's model used to take each handler's time from the run, and now computes it.
