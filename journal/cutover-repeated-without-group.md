# A cut-over that was repeated without its group omitted results

Found by an independent model tester. After a refusal for lost results, `cutover` without `--start-from-group` exited with 0, and 10 of 20 payments had no result.

**Cause.** The first command had replayed them without results, and the second did not check how far.

**Fix and test.** Those of [a corrected group](cutover-with-corrected-group.md): every takeover compares its offsets with the end of the replay.
