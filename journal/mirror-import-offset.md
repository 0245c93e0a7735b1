# A mirror's import offset was unchecked

The model that aligned a mirror's results reported this gap. `move-input` accepted any offset for the import topic, which has no results to compare, so rows could be skipped.

**Fix.** The ledger has the offset of the last processed marker. The mirror must have a marker at the same distance from the given offset. If the offset has changed and another marker fits too, the operator must confirm it. Markers are not identified by content, so a shifted mirror that has another marker at exactly the former offset passes.

**Test.** `ResultAlignmentTest.mirrorRefusesImportOffsetsThatContradictTheProcessedMarker`.

**Second fix.** The state now has the key of the last opening marker, which its expiry makes unique. The mirror must have that record at its former distance. A closing marker cannot serve, because a repeated import writes an equal one. A mirror that lacks the opening marker needs `--results-match`. Tests: `mirrorRefusesTheFormerImportOffsetAfterAnotherMarker`, `mirrorAcceptsOnlyTheImportOffsetThatTheOpeningMarkerProves`.
