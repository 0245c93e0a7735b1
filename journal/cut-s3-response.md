# A cut S3 response counted as complete

Found by a model tester. A connection closed inside a response. The listing of the tombstones counted as empty, so an erased merchant returned, and intact objects were reported as damaged.

**Cause.** JDK 17's `HttpURLConnection` reports a premature end as a normal one, and the SDK parses an empty body as an empty result. Its paginator also ends at a truncated page without a token.

**Fix.** An interceptor compares every body with its `Content-Length`. A listing counts only if its last page states `IsTruncated=false`.

**Test.** `S3ResponseTest`.
