# An import failed behind a broker that still confirmed writes

**Found by** the run at full size, which failed at 7 of 16 billion IDs, and diagnosed by a model tester.

**How it showed.** One of three brokers confirmed each write after 4 s. `attest import --timeout 10m` failed after 130 s with "Kafka has stopped confirming writes". With 4 s for every response, it failed after 45 s in an offset lookup.

**Cause.** The producer's delivery timeout of two minutes includes the time in its queue, and up to 32 MB queued for the slow partition. The lookups had their own timeouts of 30 and 60 s. None followed `--timeout`.

**Fix.** Records no longer expire. `UnconfirmedWrites` fails the command only if a partition confirms nothing for the timeout, and the full buffer slows the readers down. The lookups and waits get the same timeout, at least two minutes. `attest load --import` has no resume point, so it waits 15 minutes.

The first version only lengthened the lookups' total timeout. With 4 s for every response it no longer failed, but sent nothing for 255 s: the workers' request timeout of 2 s never let a new connection finish its first request. An import now uses Kafka's 30 s.

A limit on each partition's unconfirmed batches was the suggested fix. It is not needed: the rows of all partitions are mixed, so the slowest sets the rate either way.

**Test.** `ImportSessionTest.writesTimeOutOnlyWhileTheirPartitionConfirmsNone`. The clients' settings were checked only on real brokers, because that takes over two minutes.

**Cost.** An import notices a dead cluster after `--timeout`, instead of after 30 s to two minutes.
