# A lost output index hides a tear

**Found by** generated damage: seeds 3015876 and 3016858 of 0.4.0. Results stayed aborted in the output, and the task ran. **The product was wrong.**

**Cause.** A transaction committed in the changelog and aborted in the output. The changelog lost its last record, the output index, before the commit marker arrived. `TearCheck` skipped each transaction of feature level 4 without an index, although the commit's header counts the partitions that the index names. `LossSearch` uses that count, but only after an election of the output, and there was none.

**Fix.** A committed transaction that lacks an index is looked up in every partition that the task can write and that no remaining index names. An exclusive output is repaired exactly. In a shared one nothing tells which aborted records are the task's, so an abort marker there halts it.

**Tests.** `TornTransactionTest#tearWhoseOutputIndexIsLostIsRepaired` and `#tearWhoseIndexOfASharedOutputIsLostHaltsTheTask`.

**Cost.** None on an intact changelog.
