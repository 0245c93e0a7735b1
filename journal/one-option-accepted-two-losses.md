# `--accept-different-results` also accepted missing results

**Found by** an independent model tester. After a run with a wrong group, 150 of 200 results were lost under an option whose help named only a differing replay.

**Fix.** Each refusal of a cut-over that prevents missing results needs `--skip-results`, as in `attest recover`. It costs nothing.

**Test.** `RestoreHistoryIT#backupAheadOfTheResultsAndTheGroupIsRefused`.
