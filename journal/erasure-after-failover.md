# An erasure among the results of a failover

Two model testers erased a merchant after the last snapshot, let it pay again, and failed over. If the later results had no mirrored records, or the input had grown, the task halted at a result that "does not follow". If they were in another currency, their total was deleted silently.

## Cause

Such results reach the state through the import topic. A tombstone of other topic IDs applied at its stream time, and a priority input passed it, so all imported results preceded the erasure. Stream time was also wrong for a late payment that directly followed the erasure.

## Fix

A mirrored result and a tombstone both name offsets of the first cluster, so their order is known exactly. `attest restore` now translates each tombstone that follows the snapshot, and writes it to the control topic before it commits the snapshot.

| The erasure lies | Its position |
| --- | --- |
| Among the replayed results | The mirror's offset of the first record whose result follows it |
| Among the imported results | The end of the replay, and the offset of that result's import |
| After all mirrored results | After as many records without a result as the first cluster's offsets allow, and at the latest before the first record with a later timestamp |

The task needed no new rule: it already waited for every position of a tombstone, and checks that before each record. It does not hold the import topic. It writes the translated tombstone to the store, for a later restore on that cluster. An interrupted command reads the original from the store again, because its imports get new offsets.

Ordering by timestamps, as the testers suggested, fails when payments share one or arrive late. All payments of `FailoverErasureTest` have the same timestamp.

## What remained

The [tails of a tombstone](erasure-tails.md) have since replaced the last row of the table.

Transaction markers take offsets, so after a transactional producer the count is only an upper limit. A late payment that directly followed the erasure and has no mirrored result is then still deleted. The mirror drops the markers, so only a count of records in each tombstone and snapshot could tell; no commit has one. A recreated input, and a job whose results cannot be compared with its input, still use stream time alone.
