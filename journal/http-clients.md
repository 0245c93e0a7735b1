# HTTP clients could fill the heap, or block the liveness check

Found by an independent model tester: each request whose client left early kept 5 to 30 KB for good, and four clients that never read made `/live` time out.

**Cause.** The JDK's server forgets to release a connection whose response fails outside its handler, and writes responses with blocking calls, here on four threads.

**Fix.** Jetty serves the endpoints: no thread waits for a client, connections are limited to 4,096, and idle ones are closed. A response timeout on the JDK's server would have ended the leak, but a client could still hold every thread until it.

**Cost.** About 2 MB of libraries in the distribution.

**Test.** `HttpEndpointsTest`.
