# An aborted first commit made every acquisition read the whole output

**Found by** a model tester. A broker restarted, and later a worker was killed in its first commit of a task. With seven days of output (12 million batches), the task gave no result in 600 s, and smaller heaps ran out.

**Cause.** A writer's first output index names offset 0, and the correction follows only after the acknowledgement. The aborted transaction was suspect, because its marker came from a later coordinator. So the tear check searched from offset 0, and kept a header of every producer's batches. The transaction stayed the changelog's last one, so each owner repeated that.

**Fix.**
- A search for one transaction keeps only its producer's batches. That also holds for lost results, lost markers and orphans.
- If 4,096 offsets after the index's offset show nothing, the search continues at a lower bound. For an exclusive output, that is the offset in the commit's own header. For a shared one, it is the high watermark in the previous checkpoint, or the end of that leader epoch if it is lower.

| Option | Verdict |
| --- | --- |
| Seed the writer's first index | Does nothing for a changelog that 0.4.0 has written, and a shared output has no known end |
| Search backwards from the end | Has no bound if the worker died before its output batch |
| Treat an uncorrected index as "no commit was requested" | The changelog can have lost the correction |
| **A bound in the reader** | No format changes |

**Other searches.** The searches for existing results, commit markers, orphans and gaps have a start or a timeout, and keep one page or one entry for each producer. Two limits remain. A shared output is read from the index's offset if the task has no checkpoint yet, in constant memory. And a search decodes one whole batch at a time, however well it compresses.

**Tests.** `TornTransactionTest.searchForAnAbortedFirstCommitSkipsEarlierOutput` and `BatchIndexTest.searchKeepsNoBatchOfAnotherProducer`.

**Cost.** A loss search reads a range once for each producer that wrote there, instead of once.
