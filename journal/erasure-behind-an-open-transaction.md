# An erasure let an open transaction delay every input

This came with [the position of an erasure](erasure-position.md). A request's ends include the records of open transactions, and the task held each input at its end. An `UNMERGED` input, which should delay no other, then did so until its producer had committed.

| Option | Outcome |
| --- | --- |
| Take the last stable offset as the end | It misses acknowledged records behind the open transaction, and a commit whose marker is still on its way |
| Ask the coordinator whether the transaction is undecided | It needs an ACL on other systems' IDs, a deposed coordinator can answer, and it fails as soon as a second producer writes |
| Release the hold | That deletes the subject's later records, as 0.4.0 did |
| **Release the hold, but end a call that uses an entry of the subject** | Chosen |

**Fix.** While a request waits for an open transaction in another topic, later records run with a guard on the erasable stores. The first read or write of a subject's entry ends that call without an effect, and its input waits. All other calls commute with the deletion.

**Wrong guess.** Guarding only writes is not enough: a call that finds the old entry can skip its write, and so have no effect after the erasure.

**Cost.** One null check in each access of a key-value store; not timed. The subject's timers and windows can still fire until the deletion.

**Tests.** `ErasurePositionTest`: `openTransactionOfAnUnmergedInputDelaysNoOtherInputDuringAnErasure` and `laterRecordOfTheSubjectWaitsForAnErasureBehindAnOpenTransaction`.
