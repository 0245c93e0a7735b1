# A query in Latin-1 was answered for another merchant

**Found by** an independent model tester. `merchant=caf%E9` gave 404 for a merchant with payments, or the total of one whose name has U+FFFD.

**Cause.** `URLDecoder` replaces invalid UTF-8 silently.

**Fix.** Jetty's strict decoder, at no cost. The answer is 400.

**Test.** `HttpEndpointsTest#parameterThatIsNotUtf8IsRefused`.
