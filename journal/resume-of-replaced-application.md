# `recover` resumed an application that a restore had replaced

**Found by** an independent model tester. Both applications ran, and each new payment had two results.

**Cause.** Only the text of a halt warned of the replacement, and a task that was already halted did not get that text.

**First attempt.** `resume` read the successor that the cut-over records on the control topic. A second tester found that record absent after a lost control topic and before the takeover, and stale after a reset.

**Fix.** `resume` looks for another application that has started on the same input, and that is either the recorded successor or has the same output and a task without a halt.

**Tests.** `RestoreHistoryIT#replacedApplicationResumesOnlyAfterItsSuccessorIsRemoved`, `#applicationIsNotResumedDuringAnUnfinishedCutover`.

**Cost.** It reads the control topic of each payments application. After a refused cut-over, the new application must be reset before the old one resumes.
