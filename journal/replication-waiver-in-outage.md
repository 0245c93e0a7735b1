# One live broker counted as a cluster of one

**Found by** an independent model tester, by reading the code.

**Symptom.** While two of three brokers were down, the rules accepted an unreplicated output. The internal topics take its replication factor, so a first start could create them unreplicated. This needs an output with one replica, or `replication.factor=1`; other topics were always checked. It was not run on real brokers.

**Cause.** The waiver for a single broker counted the broker list, which omits fenced brokers.

**Fix.** It also counts every broker that holds a replica of one of the application's topics or of the transaction log.

**Test.** `SafetyRulesTest.unreplicatedOutputIsRefusedWhileTheOtherBrokersAreDown`.

**Limit.** A broker that is down and holds none of these replicas is not counted until it returns.
