# A cut-over took a routine wait for a stall

`TakeoverIT` failed once: `cutover` advised to keep the old system running, because a healthy task waited for its thread.

**Cause.** By the code, a worker continues a stall across its causes, so the brief wait after a handover record inherits the duration of the wait for the handover.

**Fix.** `StallFilter` counts such a wait only in two consecutive statuses.

**Test.** `StallFilterTest`.
