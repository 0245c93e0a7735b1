# Our own store engine instead of RocksDB

**Problem.** The seen payment IDs are nearly all of the state, and every event looks one up. Tuned Kafka Streams on RocksDB handled 38,000 to 44,000 events/s on one core with 100 million IDs, at 43 to 53 bytes per ID. Ten times that rate leaves 2.5 µs for an event's whole path, of which JSON takes about 0.5 µs.

The numbers here predate the product. They come from throwaway prototypes on shared machines, where differences under 20% are noise: one core with background work included, 13 tasks, 204 million IDs in the page cache, no write buffer and no commit record. `windowed-set.md` has the product's.

| | RocksDB 11.8, FIFO | Java memtable, SST ingestion | Java runs, filter per run | **Java runs, filter per generation** |
| --- | --- | --- | --- | --- |
| ns per event, batches of 5,000 | 5,070–5,750 | 1,980–2,030 | 600–730 | **450–565** |
| ns per event, batches of 20 | 7,600–10,000 | 2,110–2,550 | 625–875 | **545–610** |
| Disk bytes per ID | 35–37 | 34.7 | 25.7 | **25.5** |
| Rebuild, million IDs/s | 0.4 | 2 | 5–7.7 | **6.8–8.4** |

Both RocksDB variants use most or all of the 2.5 µs by themselves, and totals in RocksDB added another 1.2 to 2.5 µs. An engine of our own also puts every file operation behind the injected file system, so the simulation can crash it anywhere. The price is that we maintain it.

| Change, each by itself | Effect |
| --- | --- |
| Probing a batch at a time | 17–39% less CPU |
| A filter per generation instead of per run | 20% less CPU |
| A dictionary for merchant IDs | 11 bytes less per ID |
| Fixed-width keys | 9–23% less CPU, but only for UUIDs |
| Bit-sliced filters | 9% less CPU, which is within the noise |
| No merging | 2,940 ns per event |
| Binary fuse filters | 1,020 ns per event |
| Serial uncached reads, 90 µs each | 2,400–2,700 ns per event |
