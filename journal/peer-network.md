# The peer network

A killed worker stalled its tasks for 1.1 s, nearly all of it the heartbeat timeout. Its kernel knows at once, but only a connection to the process can show that.

Figures are from one machine with 32 cores and a load average of 60 to 200, so they are noisy and high. There were three brokers and three workers at 2,500 events/s each, with small state and transparent huge pages. All results were checked.

## The transport

| Option | Outcome |
| --- | --- |
| Netty or gRPC | Not built. Applications bring their own versions, and a few hundred connections need no event loop |
| `SSLEngine` on a selector | Not built. It needs our own TLS state machine and flow control |
| Blocking `SSLSocket`, one request at a time | Chosen. No dependency, and a transfer cannot delay another connection |

The JDK cannot create a certificate, and Bouncy Castle is a large dependency for one call. With Ed25519 all lengths are fixed, so the certificate is a constant around the key.

The key and the first handshakes cost 0.4 to 0.6 s of processor time, so the network starts 2 s after the worker joins. Opening it before that costs 20 to 40 ms in a bare JVM.

Two watches with a ping every 2 s cost 0.06% of a core. Three with a ping every 50 ms, which detect silence, cost 1.4 to 1.7%.

**A wrong guess:** that TLS is fast enough as it is. AES-GCM uses the processor's instructions only after C2 has compiled it, and the launcher raises C2's thresholds. MB per second of processor time, both sides together, in consecutive parts of one transfer:

| JVM options | First 20 MB | Next 80 | Next 200 | Next 400 |
| --- | --- | --- | --- | --- |
| Defaults | 25 | 37 | 266 | 563 |
| The launcher's thresholds | 17 | 26 | 35 | 160 |
| These with ChaCha20 | 36 | 74 | 83 | 77 |
| These, scaled by 0.005 for the cipher's package (chosen) | 20 | 148 | 240 | 336 |

## Who watches whom

A coordinator that watches everyone needs 1,000 connections. Standbys that watch their owners miss workers without tasks, and applications without standbys. Neighbors on a ring cover everyone with a constant number. They report on the control topic, which every worker already reads, so the coordinator's own death needs no special case.

A heartbeat that was in flight at the kill must not revive the worker. So only the worker's own new record ends the verdict.

## A firewall is not a crash

"Closed, then refused" is also what a rejecting firewall produces. But a firewall sends a reset, while a process that ends without unread data sends a FIN. So only the watched side sends, and only a FIN counts. With nftables rules `reject with tcp reset`, `reject` and `drop` on all peer ports for 14 s each, there was no verdict and no move.

A proxy that stops does send a FIN. The worker refutes the report, which also forbids further ones on that process.

## Results

| After kill -9 | Median | Range |
| --- | --- | --- |
| The kernel has ended the process (6 kills, 250 to 300 MB resident) | 48 ms | 34 to 68 |
| The coordinator's verdict | 53 ms | 38 to 76 |
| Stall (5 kills) | 0.38 s | 0.28 to 0.60 |
| Stall with `peer.port=-1` (5 kills, run afterwards) | 1.20 s | 1.04 to 1.29 |

The verdict follows the end of the process by 2 to 12 ms. The rest is the kernel's teardown, which took up to 300 ms at a load average of 200.
