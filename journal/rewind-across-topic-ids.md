# A rewind used an offset of a deleted input

**Found by** a review of the recovery's offset comparisons, and confirmed in the simulation. The changelog had lost every commit since a recreation of the input, and the output its last result. After `reseed --skip-results`, `resume` rewound to a commit of the former topic, whose state lacked the current topic's payments.

**Cause.** `Rewind` compared each commit's offset with the end of the results, whatever its topic ID.

**Fix.** A change of the topic ID excludes the earlier commits, unless it is a move that keeps the offsets. For another input, a reseed that changes its ID excludes them even without a repin's mark.

**Test.** `RewindTopicIdTest`.

**Cost.** Without an earlier state of the current topic, `resume` needs `--skip-results`.
