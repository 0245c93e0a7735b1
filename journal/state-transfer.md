# Copying state from a peer

**Problem.** A [rebuild through Kafka](rebuild.md) reaches about 2 million IDs/s on one core, and its formats allow 12
million at best. The target for a new copy was 10 million. Runs are immutable, so a peer can send them as they are.

The options below were weighed by reasoning, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When files are hashed | While they are sent: the SHA-256 of each 256 KiB chunk, combined per file and then with the manifest. No format changes, and files of version 1 need nothing | At each flush and merge, which costs every write for a rare event. Before sending, which reads a slow disk twice |
| When the anchor is committed | On request, after the last chunk, as a task attribute of one commit. An idle task writes an empty commit | With every checkpoint: each anchor is a commit that needs another checkpoint |
| Whether the state digest suffices | No. It does not cover the sweep state or the list that locates the rebuild start, and a wrong one would truncate records that are needed. The anchor covers the whole manifest | Without an anchor, standbys could be sources too |
| Waiting for a peer | The rebuild runs until an offer arrives, and is then discarded | A timeout first, which slows every rebuild behind a firewall |
| A forked source | Its commit is compared with the log before any file is read | The usual verdict after publishing, which would halt every copy of the task |
| Repeated failures | The delay before another transfer doubles, until a rebuild fits into it | A fixed delay: each attempt discards the rebuild, which could then never end |

**Roofline, estimated.** At about 23 bytes per ID, 10 million IDs/s are 230 MB/s, or 100 ns per ID on the target. SHA-256
at an assumed 1.5 GB/s takes 15 ns, file writes 15, and each pass that hashes entries and tests filters about 25; the
audit makes two. The peer network's encryption was measured at 340 MB per CPU-second or more once compiled, which is up to
68 ns. The sum of about 150 ns would miss the target, so a single audit pass and the cost of encryption come first. A
disk of 125 MB/s allows 5.4 million IDs/s before any verification read.

**Found on the way.** The deep verification of a key-value store recomputes its digest, but does not check that the
filters and indexes lead to each entry. The patch adds that check.

**Wrong guess.** That the settings could be in the transfer's package. That made a package cycle through the configuration.
