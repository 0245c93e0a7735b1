# The repair of a tear hid later lost commits

Found by an independent model tester who attacked the repair: a changelog that lost its tail from a commit marker on gave 298 results for 210 payments, without a halt.

**Cause.** The transaction without a marker counted as torn. Its commit was repeated without the header that says where to search the outputs for results of lost commits.

**Fix.** The repair keeps the header, with each offset raised past the torn transaction's own results.

**Test.** `LostCommitsTest#repairOfATornTransactionKeepsTheEvidenceOfLaterCommits`. Its first version passed without the fix, because the control topic still had the same offsets.
