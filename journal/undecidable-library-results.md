# Two wrong results of library jobs that no evidence decides

Both stay in the README. Each fix that was considered acts alike in two histories that need different actions.

## A Serde changes its code or configuration

| History | Right action |
| --- | --- |
| The new Serde reads a stored `1234` as cents, like the old one, and writes a further field | Continue, as for any compatible change of a schema |
| It reads `1234` as dollars, and writes a further field | Refuse |

Both decode every entry without an error, and both encode it again to other bytes. Only the old code says what the bytes meant, and the new worker does not have it.

| Considered | Why not |
| --- | --- |
| Refuse if decoding and encoding an entry changes it | Refuses the first history, which is the usual deployment, and passes the second if it adds no field |
| Commit a sample's bytes with a hash of its decoded object | A further field changes the object too. The sample would also outlast an erasure |
| Serialize fixed probe values at the start | Works only for Serdes of strings and numbers, and a registry's serializer would register a schema for the probe |
| Compare a hash of the Serde's bytecode | Refuses each upgrade of a JSON library, and misses its configuration |

The first option was [built](../experiments/job-change-limits/README.md). It halted a Serde that writes a further field, and passed one that reads cents as dollars. The others were only examined.

A program can state the change with `withVersion` and a migration.

## A reload meets another processor's entry

[The earlier entry](reload-of-a-shared-store.md) took a record of each entry's writer for an exact fix. It is not one. A processor puts key *K* into a table's store, the job is down for longer than `delete.retention.ms`, and the topic then has no record of *K*:

| History | Right action |
| --- | --- |
| The topic never had *K* | Keep the entry |
| During the downtime, the topic got a tombstone of *K*, which compaction has removed | Delete it |

The gap in the offsets is the same if the removed record had another key. So a plan that kept such entries could not be exact either, and would need the acceptance that the present one needs. The task stays halted with all its entries until the operator decides.

[An attempt](../experiments/table-downtime/README.md) recorded each key that another processor had written last in an internal store, and the reload kept those. The test of the first history then passed. In the second, the task went on to read the entry that the missed tombstone had deleted. That exchanges one wrong result for another, and adds a write to every row, so it was not kept.

Only entries that 0.4.0 has written are deleted without that printed loss. Printing it for every task that 0.4.0 has run would make each reload of an ordinary join need `--skip-results`, which also accepts other losses.
