# A repeated import expired the backup's IDs before the replay

**Found by** an independent model tester, without any fault. 100 of 100 retries were accepted again.

**Cause.** A restore repeats later imports before it replays payments. Their times advanced stream time, so IDs had expired when their older retries were replayed.

**Fix.** While a restore waits for its cut-over, imported IDs keep their times and advance nothing. A backup is refused after an import that has passed its stream time.

**First attempt.** Not advancing time was not enough: an ID that the import had renewed was still present, kept its old time, and expired early. A second tester then found that replayed IDs had lost the later time which the import gave them, a regression of that attempt. Since the original order is lost, each ID now gets the later time: a restored pair replaces an older one, and a payment's ID gets at least the time of the repeated imports.

**Tests.** `RestoreHistoryIT#repeatedImportExpiresNoIdBeforeTheReplay`, `#repeatedImportShortensNoWindow`.

**Cost.** IDs can stay in the window for longer than they did originally. Until payments reach the import's time, a new backup lacks that time. Each processor reads the import ledger once.

**Why the late expiry stays.** In history A, a payment precedes the import and its ID keeps the payment's time. In history B, it follows the import, whose timestamps have advanced stream time. The export, the imported files, the input and the results are equal in both, and a reuse between the two expiries is new in A and a duplicate in B. Only the old changelog has the order, and a restore follows its loss. The later time accepts no duplicate. `cutover` now prints that late expiry before the replay, if a payment since the backup is earlier than an imported ID (`RestoreSimulationTest.repeatedImportThatProlongsAWindowNeedsAnAcceptance`). Recording each import's input offsets in the control topic would make it exact while that topic survives. That was not built, so `repeatedImportProlongsNoWindow` remains a known bug.
