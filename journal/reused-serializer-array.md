# A serializer's reused array changed pending writes

Found by an independent model tester: with a serializer that returns one array per thread, 99 of 100 sums were wrong.

**Cause.** A call's writes wait until it returns, and kept the serializer's array. The same held for an output's key while its value was serialized, for a query's key and answer, and for the test driver's keys.

**Fix.** Each is copied as the serializer returns it. That costs one small copy per key, member and value.

**Test.** `ReusedArrayTest`.
