# An import after a restore erased payments

Found by an independent model tester. Opening totals, imported again after a restore, gave 1,001 instead of 26,001.

**Cause.** The export omitted `imported-totals`, so a restored total became the opening balance that the next import
replaced.

**Fix.** Export version 2 states each opening balance. `ImportedTotal` keeps the restored payments apart from it. For
version 1 the balance is unknown, and a later import of that total is refused.

**Test.** `RestorePropertyIT`, `RestoredTotalTest`, and `RestoreIT` with a backup of 0.2.0.

**Cost.** A restore needs feature level 3, and about 6 more bytes of state per total.
