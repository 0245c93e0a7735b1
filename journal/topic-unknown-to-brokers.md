# Workers refused a topic that had just been created

**Found by** an independent model tester, once: 7 of 10 workers exited with "Output topic does not exist", just after two topics of 2,048 partitions had been created on six brokers.

**Cause, inferred and not reproduced on real brokers.** A worker asked brokers for 1 s. The controller confirms a creation before brokers apply it, and a broker that is creating the logs of one large topic applies the next one later.

| Option | Why not, or why |
| --- | --- |
| Ask every broker | All of them are busy with the same topic |
| Always wait for 30 s | A misspelt name is far more common, and needs a quick refusal |
| **Ask the controller, with a creation that only validates** | Chosen. If it would create the topic, the worker refuses after 1 s as before. Otherwise it waits for up to 30 s |

**Cost.** Without the ACL Create on that topic, a misspelt name takes 30 s to refuse.

**Test.** `ProtocolFaultIT.startWaitsForATopicThatOnlyTheControllerKnows`.
