# A query could miss a result that its caller had read

**Found by** a model reviewer, in the manual, which told callers to repeat the query.

**Cause.** A query waited for the commits below the changelog's last stable offset. A transaction's marker can reach the output first, and the owner may not have had the commit's confirmation either.

**Fix.** A commit's record is in the changelog before any of its markers exists. `DecidedOffsets` therefore reads the confirmed high watermark, and waits until the last stable offset has reached it. Reading the changelog up to there would have needed no polling, but its fetches wait up to 400 ms.

**Test.** `QueryFailoverTest.answerReflectsEveryVisibleResult`.

**Cost.** A query waits for the transaction that is in flight, and sends at least one more request. While a commit hangs, it times out instead of giving the earlier state.
