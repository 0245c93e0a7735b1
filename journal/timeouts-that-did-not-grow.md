# Timeouts did not grow

**Found by** an independent model tester.

**Symptom.** No results when an in-sync follower needed 2.2 s per fetch, when a backlog shared a link of 400 KB/s with other partitions, or when a broker accepted 4 connections per second.

**Cause.** Three callers counted their own timeouts. The others, among them the coordinator's requests, appends and fences, always used 2 s. The fetcher's count was reset by any quick response. Handshakes had at most 2 s, and each abandoned connection used up the broker's accept rate.

**Fix.** The timeout belongs to the connection (`AdaptiveTimeout`), so every request has it. It doubles up to 16 times its setting, and is reset after 10 s without a slow request. Requests name the maximum as the broker's timeout. `SetupTimeouts` keeps the TCP timeout short and doubles that of the handshakes. Raising `socket.connection.setup.timeout.max.ms` instead would have delayed the recovery from every network partition.

**Tests.** `SlowBrokerIT` (commits, fences, appends, reads and handshakes), `AdaptiveTimeoutTest`.

**Cost.** A connection that loses several requests in a row is replaced later, after up to 32 s. A silent TLS handshake is first abandoned after 2 s instead of 0.5 s.

**Limits.** An append outside a transaction has 10 s in all. A fetch of 2 or 4 MiB must arrive within 32 s, unless `request.timeout.ms` is raised.
