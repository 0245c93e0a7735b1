# `move-input` ignored results that were lost with the input

Found by an independent model tester: the input lost its tail, the output a longer one, and the changelog nothing. `move-input` and `resume` exited with 0, and 532 retained payments had no result.

**Cause.** The results were compared with the state only after damage to the changelog.

**Fix.** A move to a lower offset also looks for retained input without results, and then rewinds or refuses. That costs one read of the output.

**Rejected.** Aligning after every such move. The last results are usually those of lost input, which the alignment would try to reproduce.

**Test.** `ResultAlignmentTest#outputThatLostMoreThanTheInputGetsItsResultsAgain`.
