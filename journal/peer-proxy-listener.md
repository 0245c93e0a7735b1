# A closing proxy once gave no verdict

`PeerNetworkIT.firewallMovesNothingAndAClosingProxyMisleadsOnlyOnce` failed once on an overloaded machine: no worker took the proxied one for dead.

**Cause, inferred from the code.** A verdict needs a refused connection within 200 ms. The test's proxy closed its listener and then the connections, but the kernel keeps a listener until the thread in `accept` has returned, so the probe could still connect.

**Fix.** The proxy waits for that thread before it closes the connections. The test is unchanged.
