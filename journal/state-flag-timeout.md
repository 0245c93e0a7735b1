# The state flag's writes timed out

**Found by** an independent model tester, before any release had the [state flag](lost-internal-topics.md). With 5 ms of latency between the brokers, `attest reset` failed and workers could not set the flag.

**Cause.** The flag's values were transaction timeouts of 1 and 2 ms. The coordinator uses the timeout in an InitProducerId request as the timeout of that request's replication. The tests had one broker. The other InitProducerId requests carry the sessions' timeout or 5 s. Moreover, a failed first write leaves the ID with producer epoch -1, which each later write cited and the broker rejected.

**Fix.** The flag is the parity of the timeout, whose magnitude is that of the client's sessions. So a worker's write has the time that its sessions' initialization has. Two larger constants would exceed some `transaction.max.timeout.ms`. `reset` may lack the workers' settings, so a rejected timeout is halved, which leaves at least half of the brokers' maximum. An ID with epoch -1 is initialized like an absent one.

**Test.** `StateFlagIT`.

**Cost.** One more request for each halving.
