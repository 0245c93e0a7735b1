# A partly lost commit record hid its results

**Found by** an independent model tester. After a power loss, the changelog kept only the first of a commit's two parts. 95,120 payments got 130,350 results, without a halt.

**Cause.** The [search of the output](lost-tail-without-checkpoint.md) accepted any changelog batch of a transaction as the explanation of its results. The output index was lost with the second part, so the check for [tears](torn-transaction.md) saw nothing either.

**Fix.** Only the last commit's transaction, or one with an output index, explains results. An index follows the last part, so the record can then be repeated.

**Test.** `LostCommitsTest.committedResultsOfAnAbortedTransactionWithoutAnOutputIndexHaltTheTask`.

**Rejected.** Accepting only committed transactions. A repair that is torn itself has aborted in the changelog, and its results are right.

**Cost.** An acquisition decodes the transactional batches after the first one of its last commit.

The loss of [only the marker](lost-marker.md) is a separate case.
