# A second mirror replayed payments that the state had

Found by an independent model tester. The second mirror's output ended before the first failover, and 10 payments got `duplicate` as their only result.

**Cause.** Only the last result of the first cluster was recognised. Without it, that cluster's offsets were compared with the position on the second.

**Fix.** `FormerResults.findCoverage` searches for that result. If it is absent, the oldest result's offset and timestamp show whether it has expired. Otherwise `move-input` needs the state's position and `--skip-results`.

**Test.** `ResultAlignmentTest`: `secondMirrorThatEndsBeforeTheFirstFailoverNeedsAcceptance`, `secondMirrorWhoseFormerResultsHaveExpiredNeedsNoOption`.

**Cost.** The attribute `former-results-time`, and one more pass over the results in a second failover.
