# Every worker of a first start looked up every partition

**Found by** the [run with 1,000 workers](where-the-time-goes.md): no task ran for 137 s, and two million lookups of the changelog's ends failed.

**Cause.** Each worker that finds no identity record proves by itself that the changelog is empty, and then searches the output. One worker's proof suffices, because the others stop at its identity record, but in the overload none finished.

| Option | Why not |
| --- | --- |
| Few lookups at a time | All workers advance equally, so the total is the same |
| A random delay | A worker does not know how many others there are, so a sole one would wait too |
| Rank by member records | A worker writes none before it knows that the control topic was not lost |
| **Rank by an empty record in the heartbeat partition** | Chosen. Every release skips it |

**Fix.** From 128 tasks on, the first worker checks at once, the next two after 4 s, the next four after 8 s, and all after 40 s. A wrong rank changes only that delay. A worker with copies on its disk does not wait.

**Test.** `FirstStartLookupTest`: six workers look up each partition once instead of six times. It was not run on a cluster.

**Cost.** One append and one lookup. If the first worker is refused, the others learn that up to 40 s later, and so does a worker with an empty disk after the loss of the control topic.
