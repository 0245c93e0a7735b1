# A restore passed the checks whose evidence was missing

Found by an independent model tester. `cutover` exited with 0 in three cases:

- The restore had the ID of the reset application, a new output and a repeated import. 100 accepted payments became duplicates.
- A mirror's output trailed its input, and an import was repeated. 70 of 320 results were wrong.
- A mirror had an empty output partition. 100 results were never written.

A review found more: a deleted or empty old output after a reset, a backup of 0.2.0 without a known output, and a new input after a reset.

**Cause.** An absent group offset, result or application counted as proof that nothing had happened. With a reused ID, the new application's topics counted as the old one's.

**Fix.** After a repeated import or a change of the window, each payment without an old result counts as processed, unless the original output or changelog shows otherwise. A task without any result needs a group offset or a changelog that reaches the backup. A mirror's group and changelog prove nothing, because each has its own lag. `Predecessors` ignores the topics and the group of a reused ID. A new input after a reset needs `--accept-missing-imports`.

**Test.** `RestoreLimitsIT#restoreWithTheIdOfTheResetApplicationNeedsItsOutput`, `#newInputNeedsTheImportsOfAResetApplication` and `RestoreMirrorIT#outputThatTrailsTheCopyIsRefused`.

**Cost.** On a mirror with payments after the last result, an import must follow the cut-over. A task whose results have all expired needs `--skip-results` on a mirror or after a reset, while the input retains their payments.
