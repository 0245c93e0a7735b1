# A reader stayed with a follower that had left the ISR

**Found by** an independent model tester.

**Symptom.** With `client.rack`, tasks stalled for 285 s.

**Cause.** Such a follower answers without an error and without records, and the reader kept it for `metadata.max.age.ms`.

**Fix.** A reader that uses a follower refreshes its metadata as often as an idle one, and returns to the leader when the follower is not in the ISR.

**Test.** `SlowBrokerIT.leavesAReadReplicaThatIsNoLongerInSync`.

**Cost.** With `client.rack`, one metadata request per reader every 5 s, or less often beyond 500 partitions.
