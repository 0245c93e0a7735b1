# A fetch that outlasted the longest timeout was repeated at the same size

**Found by** reading the [limits of the adaptive timeout](timeouts-that-did-not-grow.md), and confirmed with a proxy that withholds every large response: the cursor never advanced.

**Fix.** After a timeout at the maximum, 32 s by default, the next fetch asks for one batch, and the size grows again with each response. Shorter timeouts change nothing, so a broker's failure does not slow the catch-up after it.

**Test.** `ProtocolFaultIT.fetchesShrinkOnALinkThatIsTooSlowForTheirSize`.

**Limit.** One batch must still arrive within 32 s, and an append of at most 64 KiB within 10 s.
