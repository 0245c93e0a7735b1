# A shortened time to live reclaimed nothing

Found by an independent model tester: after a change from 30 days to 10 minutes, expired entries kept their space. An entry was also invisible at exactly its time to live, where the manual says "older than".

**Cause.** The purge's cursor was due 15 days later, and the comparison of reads was strict.

**Fix.** A cursor that is more than one pass ahead is due at once. An entry is live up to and including its expiry time.

**Test.** `ExpiryPurgeTest#shorterTimeToLiveTakesEffectAtOnce`, `StoreTimeTest#entryIsLiveAtExactlyItsTimeToLive`.
