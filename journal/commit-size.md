# The size of a commit record

**Problem.** At 20 events per commit a payment took 54 to 61 B of changelog, of which 16 B are its UUID. Kafka adds 148 B per commit (batch header, record framing, marker), or 7.4 B per event. The target was 40 B.

**Method.** The store alone runs the writes of the payments job (`PaymentCommits`): 8 random partitions of 2,048, with 9 million Zipf-0.8 merchants, 600,000 events each, no duplicates. Sweeps are included, Kafka's 148 B are added, and records of at least 1 KiB are compressed with LZ4 if that saves a tenth. No broker is involved. Version 1 gives 57.3 B this way, inside the range seen on brokers.

| Format | Totals from zero | Totals of one week |
| --- | --- | --- |
| Version 1 | 57.3 B | 59.9 B |
| Version 2 | 40.1 B | 42.8 B |

Each step's own gain is what version 2 grows by without it:

| Step | Gain per event |
| --- | --- |
| A key-value delta refers to the set's keys | 14.4 B |
| Topic names, topic IDs, attributes and definitions only in every 64th record | 3.8 B |
| Hexadecimal key suffixes in 4 bits per digit | 3.1 B |
| No section bytes for an empty store | 0.8 B |
| One header for a series of entries with new keys | 0.7 B |
| No session ID (calculated) | 0.8 B |
| 4 bytes of the record's own hash instead of 16; its child has all 16 (calculated) | 0.6 B |
| State digest, bucket layout and the reference to the schema (calculated) | costs 1.0 B |

Without any packing of keys, version 2 has 54.3 B. Commits with more than 512 keys are not packed: at 2,000 events both versions have 30.0 B after LZ4.

## CPU time

The same workload at 20 events per commit, without Kafka, on a loaded machine; three pairs of runs, in ns per event. Version 2 includes the [state digests](state-digests.md) and the [checks of the heap](heap-damage.md). Version 1 includes its LZ4.

| Step | The release of version 1 | Version 2 |
| --- | --- | --- |
| Generate and write events | 759, 777, 725 | 804, 768, 845 |
| Seal, encode and apply | 477, 475, 482 | 567, 549, 538 |
| Rebuild | 241, 234, 217 | 259, 255, 223 |

So the store is slightly slower, which misses the aim; the saving from sending and fetching 30% fewer bytes was not measured. Decoding one digit at a time made the rebuild about 20% slower (239 to 250 against 189 to 213), so it now decodes 8 at once. At 2,000 events per commit, sealing took 366 to 538 against 302 to 435, and a rebuild 150 to 181 against 144 to 164.

## A dictionary that spans commits

Simulated on the same keys with 1-byte and 2-byte codes, and not built:

| Restart after | Key bytes per event | Dictionary per copy |
| --- | --- | --- |
| every commit (the chosen format) | 3.7 | none |
| 64 commits | 3.7 | 4 KB |
| 1,000 commits | 2.6 | 65 KB |
| 80,000 commits, about where a rebuild can start | 1.6 | 75 KB |

It saves 2.1 B, or 5%, and would bring week-old totals to 40.7 B. But no record could be decoded without it. Either each checkpoint also writes 75 KB, beside about 120 KB of new IDs, or each restart reads back to the dictionary's start, which lengthens the stall. The first guess was a gain above 10 B; packing within one commit had already taken most of that. Keys without a common prefix would gain more.

## From 43 to 40 bytes

Week-old totals still missed the target. Same method, but with version 4 UUIDs, as the load generator has, and 64 million earlier events per partition.

| Step | Totals from zero | Totals of one week |
| --- | --- | --- |
| Before (from the first table) | 40.1 B | 42.8 B |
| UUIDs without their 6 constant bits (0.75 B, calculated), and a sweep after 128 instead of 32 times the live size (about 1 B, calculated) | 39.0 B | 41.4 B |
| Values that consist of varints, by bit width; an entry's header in 4 bits | 37.8 B | 39.8 B |
| Only the suffix of each further affix | 37.5 B | 39.6 B (partitions: 37.7 to 40.2) |

A real worker and broker, with 13 partitions, 9 million merchants from zero and 2% duplicates, wrote 13,996,517 bytes of segments for 389,764 checked events in 19,500 commits: 35.9 B per event.

Of a week-old commit's 791 B, Kafka has 148, the UUIDs 305, the rest of the set 101, the totals 169 and the header 68. The CPU cost was below the noise of a loaded machine, where identical code varied by half.

The rarer sweep makes a rebuild apply up to four times as many changes of totals. With 100,000 merchants that is under 1% of a rebuild of 100 million IDs, by calculation.

Not built: decimal key suffixes as varints (0.3 B, calculated), the key prefix and affixes in the schema (1.2 B), and values as differences, for which a standby would have to read each old value.

## The schema

A record without a schema names an offset to go back to. A copy has the schema in its manifest, so a restart reads nothing more. Rebuild starts are lowered to such offsets, so truncation never removes a needed schema. The simulation found that going back can land inside a record of several parts, which the decoder first took for damage.
