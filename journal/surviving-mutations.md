# Six mutations survived, and the epoch test ended early

Found by a run of all mutations and of the fault tests that CI skips. None was a fault of the system: newer checks hid the rule that a test was meant to show.

| Mutation or test | Cause | Change |
| --- | --- | --- |
| `disk-ahead-check` | Other evidence of lost commits halts the task too | `HaltTest` asserts the reason |
| `lost-tail-check` | None of 2,000 seeds caught it | `HaltTest.ownerHaltsWhenItsCommitIsWrittenBelowItsParent` |
| `tear-scan` | At feature level 3 an ordered stage waits for the task that is down, so nothing was due for truncation | `TornRepartitionTest` also runs at level 2 |
| `torn-commit` | The recovery replays the input of a commit that it has missed | The test deletes that input |
| `retention-hash-check` | A periodic check finds the fork first | `RetentionTest` also forks after the last such check |
| `handover-pending` | The test ended with an exception, and the script counts only assertions | An assertion around that call |
| `EpochExhaustionIT` | It counted two changelog offsets for a commit. With the output index there are three, so it stopped before the rotation | It counts three |
