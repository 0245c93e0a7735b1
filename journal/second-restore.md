# A second restore of one backup repeated results

An independent model tester restored a backup twice, the second time with `--start-from-group` of the first restored application. That one kept writing, and 620 payments had up to 880 results.

**Cause.** `cutover` took a group for an attest application's only if the backup named it. So it neither fenced that application nor continued after its last results.

**Fix.** It does both, and compares the totals, for every group that has an import topic. This needs that application's ACLs.

That left the first restored application running unless the option named it, and its imports unchecked. `Predecessors` now finds every application that has started on the same input and output. Each is fenced, and its [imports must be repeated](partly-repeated-imports.md). A record on a replaced application's control topic names its successor, so the imports of the exported application's own predecessors are not demanded again.

**Cost.** A cut-over reads the control topic of each payments application that it can see.

**Test.** `RestoreReplayIT`.
