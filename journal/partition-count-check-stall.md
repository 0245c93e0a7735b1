# The partition count check waited for Kafka's controller

**Found by** an independent model tester.

**Symptom.** While the controller was down or had a quota, new merchants got no result for 40 s, and tasks moved without need.

**Cause.** The fallback to the brokers, and the broker probes, shared the connection that the controller's request blocked.

**Fix.** They have their own connection. After the fallback has succeeded, the controller is skipped for 30 s, or until the fallback fails.

**Test.** `SlowBrokerIT.countsPartitionsWhileTheControllerDoesNotAnswer`.

**Cost.** Up to one more connection per broker.
