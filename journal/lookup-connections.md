# Lookups at a broker went one at a time

**Found by** the runs on [saturated brokers](saturation.md#the-floor-and-what-is-still-missed): a kill with over 100 tasks a worker stalled for 7 to 18 s.

**Cause.** About twelve kinds of lookup shared one connection, and a broker answers the requests of a connection in turn.

**Fix.** A lookup that finds the connection busy takes one of three others (`LookupConnections`). It opens one only after 50 ms, and none to an overdue broker. Each kind still has one request in flight for each broker, so a slow broker gets larger requests instead of more.

The earlier objection was that a connection can have reached another broker under the same name. Lookups of offsets and epochs name the leader epoch, so only the confirmed leader answers them. A routing error now renews all connections to that broker. The confirmation of leaders is unchanged.

| 128 tasks a worker, 150 ms for each response, two runs | Before (4116bb64) | After (7b76d624) |
| --- | --- | --- |
| Longest steady wait | 1.8; 2.6 s | 1.7; 2.1 s |
| Longest wait after a kill | 11.0; 13.7 s | 3.7; 4.4 s |

The later build also has this release's shorter acquisition, and the two were not timed separately. The slower run of the first column shared its cores with tests.

**Not taken.** Several requests in flight on one connection overlap only the network's part. A fixed connection for each kind costs handshakes on a healthy cluster too.

**Test.** `LookupQueueIT`.

**Cost.** Up to three more connections from a worker to each slow broker that it uses.
