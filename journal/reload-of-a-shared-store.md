# A table's reload deleted another processor's entries

**Found by** a review of the manual. `attest recover move-input` called its plan exact, and the reload then deleted every entry whose key the topic lacked, including those that another processor had put.

**Cause.** The store does not record an entry's writer, so such an entry looks like a row whose tombstone was missed. The plan did not know that the store had another writer.

**Partial fix.** The first put of another processor or handler sets a task attribute. The plan then prints the loss, and needs `--skip-results`. The task stays halted with all its entries until the operator has decided.

| Option | Outcome |
| --- | --- |
| Keep a second store with the keys that others have put | Not built. It would be exact, but changes the agreed stores of every job with a table, and doubles those writes |
| Decide by the declared `uses` | Not built. Every join reads its table, and would need an acceptance |

**Test.** `TableDowntimeTest#reloadThatDeletesAnotherProcessorsEntryNeedsAcceptance`. `reloadKeepsAnEntryThatAnotherProcessorWrote` is still expected to fail: no command ends the halt and keeps the entry.

**Cost.** One comparison for each put into a table's store.

**Limit.** 0.4.0 sets no such attribute, so it counts from the first such put under this release.
