# A mirror that ended before a takeover gave false duplicates

Found by an independent model tester. The mirrored output ended 20 results before the takeover offset. Every action exited with 0, and those payments got `duplicate` as their only result.

**Cause.** `PositionPlan` assumed results up to the takeover offset and rewound no further, but kept the operator's earlier position. `--skip-results` also kept such a position.

**Fix.** Missing results before a takeover or an earlier replay are refused, on any cluster. `--skip-results` needs the state's position. A mirror without any result needs `--results-match`. There is no rewind into a cut-over, since the old system can have written those results in another format.

**Test.** `ResultAlignmentTest`: `mirrorWhoseOutputEndsBeforeTheTakeoverNeedsAcceptance`, `mirrorWithoutAResultAfterTheTakeoverNeedsConfirmation`, `outputThatLostResultsBeforeTheTakeoverNeedsAcceptance`.

**Cost.** A task without a result since its takeover can need `--results-match`.
