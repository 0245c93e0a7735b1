# A resume finished a cut-over

An independent model tester recovered the changelog of an application that still waited for its cut-over. After `resume`, it wrote results beside the old system: 520 for 420 payments. No release had this bug.

**Cause.** The alignment of state and results took the old system's results for the task's own, and planned their replay with a final handover.

**Fix.** A task with an unfinished handover has no results, unless the import topic or the consumer group shows that a lost commit can have taken over. The replay then grows, and the handover stays unfinished. A held task with such evidence is refused, because starting it could let payments overtake unread rows.

**Test.** `HandoverRecoveryTest`.
