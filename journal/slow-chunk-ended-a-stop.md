# A stop ended beside a transfer that advanced slowly

Found by a model reviewer of a [flaky test](flaky-tests.md). With a `transfer.bytes.per.second` of some hundred bytes, an owner without a standby exited before its only other copy was complete.

**Cause.** The receiver pauses after each chunk of up to 480 KiB until the rate is met. A pause of over 30 s showed no progress, which ends a stop.

**Fix.** A chunk has at most one second's bytes. Limits from 480 KiB/s on are unaffected.

**Test.** `TransferTest#stoppingOwnerWaitsForAChunkThatOutlastsItsTimeout`.
