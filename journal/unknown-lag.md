# `status` showed "input lag 0" for an unknown lag

Found by an independent model tester.

**Cause.** The summary and the status page added an unknown lag as 0.

**Fix.** They show `unknown (at least N)`.

**Test.** `StatusFormatTest.doesNotAddAnUnknownLagAsZero`.
