# A broker pause ended a transactional load

Found by an independent model tester. `attest load --transaction-size` exited with 1: `The producer attempted a transactional operation in an invalid state`.

**Cause.** The generator treated every error of a transaction as final.

**Fix.** It replaces the producer, which ends the transaction. It then sends the events again, unless a `read_committed` read shows that they have committed. It fails after 5 attempts.

**Test.** `CommandLineIT.loadCommitsEachEventOnceAfterAFailedTransaction`.
