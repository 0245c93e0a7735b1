# A recovery's replay decided otherwise than the lost commits

An independent model tester lost commits whose results survived. The replay gave other totals after an import of a replayed ID (101 instead of 5,101), a longer window, and a timestamp that had been over an hour ahead. No release had this replay.

**Cause.** `resume` compared only keys and IDs, but a decision also depends on the order of imports, the window and the brokers' clock.

**Fix.** `ReplayHazards` refuses in those cases. The former clock is lost, so it looks for a jump of stream time that a much older record follows; late input can cause a needless refusal. A first attempt read the window from the identity records, which pin a longer one only later.

A second tester found three more causes: an unrelated imported ID that advances stream time, another partitioner, and an invalid timestamp whose ID recurs. They are refused too, the first two even if the replay would be exact. A restore now also compares misrouted rejections.

**Third fix.** An import or a longer window that began after `resume` had the same effect, so a comparison has replaced all predictions. The command commits a digest of the results with the task's progress. The task adds each suppressed result to a second digest, and halts before its first new result unless they are equal. Imports wait for the replay, except those that explain a duplicate. A task that reads the output itself could name the first differing record, but cannot serve a restore whose output has other partitions.

**Cost.** A replay needs feature level 3, and queries fail during it. A difference shows only at its end, and a repetition rebuilds the task in a temporary directory. If the lost commits had imported totals, only the decisions are compared.

**Test.** `ReplayComparisonTest`, `ResultAlignmentTest`.
