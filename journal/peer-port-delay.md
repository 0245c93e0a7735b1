# Empty connections blocked the peer port

Found by an independent model tester: with 150 empty connections per second, 24 of 24 queries failed.

**Cause.** Each failed handshake made the only accepting thread sleep for 20 ms, to bound the processor time that other clients can use. Above 50 failures per second it never caught up.

**Fix.** No client delays the listener. At the limit of 64 handshakes, the address that has the most gives way. A delay per address was rejected, because behind address translation peers share the offender's address.

**Cost.** A client without credentials can use processor time for handshakes, on up to 64 threads.

**Test.** `TlsPeerNetworkTest#failedHandshakesNeverPauseTheListener`.

## Unknown clients used the worker's CPU time

That cost was a bug of its own: in TLS 1.3 the server signs before it sees the client's key.

| Option | Why not |
| --- | --- |
| A budget of failures for each address | Peers can share the offender's address |
| Exempt a client that names a known fingerprint | Every server shows its own to any client |
| **One budget, and exempt a client that names a known worker ID** | Chosen. The ID is an ALPN value, which a server of 0.4.0 ignores |

**Tests.** `UnauthenticatedHandshakeTest`, `TlsPeerNetworkTest#workerConnectsWhileUnknownClientsAreRefused`.

**Limits.** While the budget is used up, workers of 0.4.0 are refused too, and rely on Kafka. Whoever reads the network between workers sees an ID. Accepting a connection still costs a thread's time.
