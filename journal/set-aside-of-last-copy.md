# Set-aside moved the only usable copy

An independent model tester mirrored a truncated changelog without the control topic. `repin` and `resume` passed, `set-aside` moved the disk's copy, and the task halted.

**Cause.** Only the identity records showed `repin` that a changelog was a mirror. `set-aside` took a foreign copy of a task without a halt for unrelated.

**Fix.** `repin` recognises a mirror by the last commit's topic IDs, or in format version 1 by a missing marker or a failing rebuild. `set-aside` keeps every copy until the log can rebuild its task.

**Cost.** A foreign copy of a task that has never committed needs `--repeat-results`.

**Test.** `ResultAlignmentTest.mirrorWithoutTheControlTopicKeepsTheDiskUntilItIsReseeded`.
