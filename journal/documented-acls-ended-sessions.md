# The documented ACLs did not suffice for a repeated commit

**Found by** an independent model tester.

**Symptom.** A broker's restart ended sessions with `TopicAuthorizationException`.

**Cause.** A repeated commit is confirmed with the leader epoch of `__transaction_state`. The manual's table lacked Describe on that topic, and the start did not require it.

**Fix.** The detection of torn transactions needs the same ACL, so the table lists it, and a worker without it refuses to start.

**Test.** `SecuredBrokerIT.everyDocumentedAclIsNeeded` reads the table and omits each ACL in turn. It does not restart a broker.

The tester's control lacks Read on the output, which is now required too. With that ACL added, it restarted brokers six times under load: no session ended with an authorization error, and all 6,432 results were correct.
