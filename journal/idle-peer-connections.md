# Dropped idle peer connections failed queries

Found by an independent model tester: behind address translation that forgets idle connections, 4 of 40 queries timed out.

**Cause.** A pooled connection was reused at any age, and a silently dropped one gives no error.

**Fix.** One that has been idle for 3 s is closed instead. A query after such a pause costs one handshake.

**Test.** `TlsPeerNetworkTest#idleConnectionThatTheNetworkMayHaveDroppedIsNotReused`.
