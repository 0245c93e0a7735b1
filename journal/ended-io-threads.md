# A Kafka I/O thread ended for good

**Found by** an independent model tester.

**Symptom.** After a failed name lookup, one malformed response, or a lack of heap or direct memory, a request, append, fetch or marker thread ended. The worker neither recovered nor stopped, and `/live` passed.

**Cause.** Each thread had its own policy, and most were "fail every call from now on". Direct memory ran out because the JDK caches, per thread, a direct buffer as large as the largest heap buffer that the thread has passed to a socket.

**Fix.** `ThreadSupervisor` is the one rule for these threads, the peer listener and the peer watches: the job restarts with new connections after an exception, and an error stops the worker. Calls in flight are treated as after a disconnection, so no append is repeated, and cursors keep their positions. A commit thread still ends its session after an exception. `ChunkedTransportLayer` moves plaintext through 64 KiB per thread; TLS already used small buffers.

**Tests.** `ThreadFailureIT`.

**Wrong guesses.** The first test allowed 3 MB of direct memory, but the store's first slab takes 4 MiB. Kafka wraps an error of a SASL callback in an exception, so one version of the test passed only through the timeout for unloadable credentials. It now throws from an SSL engine factory.

**Cost.** If a processor exhausts the heap and an I/O thread is hit, the worker now stops. A large message needs one system call per 64 KiB; the effect on throughput was not measured.
