# A new client never reached a slow broker

**Found by** the repair of [the import](import-behind-slow-broker.md): with 4 s for every response, a client with the workers' request timeout of 2 s sent nothing for 255 s.

**Cause.** Two timeouts doubled separately, and each reset the other. A handshake succeeded after several attempts, and its count was dropped. The first request then timed out and closed the connection. The next handshakes took over 10 s, after which the request's timeout was back at 2 s. Every other connection of the process went through the same series.

**Fix.** The time of each handshake and response counts for its broker, in all clients of the process (`BrokerLatencies`). Requests and handshakes get at least twice the recent latency, and a call six times. A broker that has not answered yet counts as the fastest known one. A timeout itself teaches nothing, so a dead broker keeps the short ones.

| 4 s for every response, one run | Before | After |
| --- | --- | --- |
| A new client's first confirmed lookup | None in 100 s | 51 s, of which 36 s are nine round trips in series |
| Handshake requests of three running workers, in 15 s | 111, from 6 s after the change | 63 then, and 3 (the periodic check) from 22 s on |

**Not taken.** A longer first handshake timeout would save most of the other 14 s, but delays the recovery of every connection that a proxy has accepted and lost.

**Test.** `SlowBrokerIT#newClientRepeatsNoRequestOfASlowBroker`: one request instead of four.

**Cost.** After a slow response, a lost connection to that broker is replaced later, for at least 5 s.
