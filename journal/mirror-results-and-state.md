# A mirror's results were not tied to the state

An independent model tester found three cases in which `move-input` gave wrong totals or repeated results.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A restarted mirror repeated records | The count of results to replay ended at the repetition | It must reach the state's offset, or the move is refused |
| A failover and a failback without a payment in between | The first cluster's higher offsets counted as ahead of the state | Each move records the last former result by content |
| The input's first offset, with an output that retains less | A first record without a result passed | The input is searched for 32 consecutive IDs with results |

**Test.** `ResultAlignmentTest`.

**Cost.** The first case needs a newer disk, although the mirror has all records. The third can read the whole input partition.
