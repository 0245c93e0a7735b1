# A delayed merged input counted as idle

Found by an independent model tester: after one pause of a worker, `UnpaidOrders` reminded of 167 to 233 of 1,800 paid orders. An open transaction on the receipts had the same effect, and so did one receipt with a timestamp a year ahead.

**Cause.** An input counted as idle when its position equalled the last stable offset of its latest fetch response. That response can be older than the record that then overtakes, and the stable offset stops at an open transaction. An invalid timestamp kept its record, and all behind it, at the back of the merge.

**Fix.** The gate of priority inputs now also stands between merged inputs. A record passes an empty queue only after a high watermark that was requested after the record existed, from a confirmed leader, has been reached. A record with an invalid timestamp goes at once. Comparing the high watermark of the fetch response was not enough: it is as stale as the stable offset.

**Cost.** A job with several merged inputs makes one confirmed offset lookup per fetch for each idle input, and waits for an open transaction or a missing leader on any of them. The payments job has no merged pair.

**Test.** `MergedInputTest` takes the expected order from the writes, under five faults.
