# A mirror of an output with append times was not rewound

Found by an independent model tester. Payments without a result got `duplicate` as their only one.

**Cause.** Results were matched by timestamp. The refusal advised `--results-match`, which also disabled the rewind.

**Fix.** Timestamps are ignored if no offset fits them. Ignoring them always would take a producer's retries for the originals. The option now applies only where no rewind is possible.

**Test.** `ResultAlignmentTest.mirrorOfAnOutputWithAppendTimesIsRewound`.
