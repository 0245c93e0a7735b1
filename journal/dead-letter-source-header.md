# A dead letter had an internal header

**Found by** an independent model tester: `attest recover dead-letter --dead-letter-topic` copied `attest.source`.

**Cause.** The command reads the record from the stage's topic. Only a task's buffer removed the header.

**Fix.** The code that writes every dead letter removes it.

**Test.** `DeadLettersTest`.

**Cost.** None.
