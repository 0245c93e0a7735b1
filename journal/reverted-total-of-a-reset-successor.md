# A resume lost an import that had reverted a total

Found by an independent model tester. An application imported two files with totals, and its successor imported the first one again. After the successor's reset, `recover resume` exited with 0, and a total was 2002 instead of 1002.

**Cause.** `ResetNotes` counted a file as present if the predecessor had ever imported it.

**Fix.** The reset also records lost imports if the successor has repeated a file with totals without the predecessor's later ones. `resume` then refuses.

**Test.** `RestoreSuccessionIT.resumeIsRefusedIfAResetSuccessorRevertedATotal`.

**Cost.** `resume` also refuses if those files have no merchant in common.
