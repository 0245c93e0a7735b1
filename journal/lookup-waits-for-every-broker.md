# An idle task waited for a broker without partitions

**Found by** an independent model tester of [the fence of lost claims](lost-claim.md). After an election and the expiry of its last committer's transactional ID, a task had no result for the 60 s in which an unrelated broker was unreachable.

**Cause.** The lookup reported an unknown producer only after every broker had answered.

**Fix.** It asks only the leaders of `__transaction_state`.

**Test.** `ProtocolFaultIT#unknownProducerNeedsNoAnswerFromABrokerThatIsNoCoordinator`.

**Cost.** Such a task still waits for every transaction coordinator.
