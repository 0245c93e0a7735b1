# Empty connections blocked the peer port

Found by an independent model tester: with 150 empty connections per second, 24 of 24 queries failed.

**Cause.** Each failed handshake made the only accepting thread sleep for 20 ms, to bound the processor time that other clients can use. Above 50 failures per second it never caught up.

**Fix.** No client delays the listener. At the limit of 64 handshakes, the address that has the most gives way. A delay per address was rejected, because behind address translation peers share the offender's address.

**Cost.** A client without credentials can use processor time for handshakes, on up to 64 threads.

**Test.** `TlsPeerNetworkTest#failedHandshakesNeverPauseTheListener`.
