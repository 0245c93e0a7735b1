# After a lost import, a repeated result put an older total back

**Found by** a model reviewer, in 93b276ce. No release had it.

**How it showed.** A mirror repeated the first of a merchant's two results with a later timestamp, and stopped. After the failover and the skip of a lost import, the next total was 5,004 instead of 5,006.

**Cause.** A failover takes an imported result for a repeat if its payment count is not higher and its ID is present. A lost import can lower the count, and a longer window keeps a reused ID present, so the [generator](repeated-recoveries.md) found a total that lacked one payment. 93b276ce therefore took a result with a later timestamp than its ID for a reuse. A mirror that replaces timestamps gives one to every repeat.

**Fix.** That change is reverted. It could lose any number of payments of every repeated merchant, and the former bug loses single ones.

**Test.** `MirroredContentTest.repeatedResultWithALaterTimestampCountsOnceAfterALostImport`.

**Wrong guess.** The first version of that test failed after the revert too. Its payments were more than a window apart, so the repeated ID had expired. That is an older bug, which needs no replaced timestamp.

## What remains

Both are known bugs in `MirroredContentTest`:

- `reusedIdCountsAfterALostImportUnderALongerWindow`
- `repeatedResultOfAnExpiredIdCountsOnceAfterALostImport`

The task cannot tell the cases apart, because an imported result lacks its input offset. These options were considered, but not built:

| Option | Obstacle |
| --- | --- |
| Only a result with a mirrored payment is a reuse | A mirror can repeat the payment too |
| The command omits a result whose input offset does not ascend | The results after an earlier failover do not ascend either |
| The command omits a result that equals an earlier one | It is exact, but the earlier one can precede the snapshot, so it needs a search of the output |
