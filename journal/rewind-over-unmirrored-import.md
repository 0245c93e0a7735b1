# A rewind removed an import that the mirror lacked

Found by an independent model tester. The mirror had one of two imports. After the rewind, all retries of the second one's IDs were accepted.

**Cause.** The [earlier fix](rewind-lost-import.md) moved the import position back by the distance on the former topic, and only checked that the result was in range.

**Fix.** `Rewind.canRepeatImports` requires the last processed opening marker at its former distance from the moved position, whatever the operator has stated for that move.

**Test.** `ResultAlignmentTest.rewindKeepsAnImportThatTheMirrorLacks`.
