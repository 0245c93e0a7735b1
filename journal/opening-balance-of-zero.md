# A backup replaced an opening balance of zero

Found by an independent model tester. A balance of 5,000 was corrected to zero after a backup. A restore that named the correction before the backup's files had the 5,000 again, and every command exited with 0.

**Cause.** A balance of zero was not stored for a merchant without imports, so the backup's balance counted.

**Fix.** It is stored like any other balance. It still creates no total of its own.

**Test.** `RestoredTotalTest.openingBalanceOfZeroReplacesThatOfALaterBackup`.
