# A truncation failed a command's read of the changelog

Found by an independent model tester. `attest get` and `attest verify` failed with `Offset ... is not in the log`.

**Cause.** A running owner can truncate the changelog between a command's request for the offsets and its read.

**Fix.** `ChangelogSource.retryAfterTruncation` restarts the read if the log start has advanced, for up to 10 attempts. It covers both commands, and every command's search for the last commit.

**Test.** `ConcurrentTruncationTest`.
