# A rebuild failed in a deleted task directory

**Found by** a developer, from reports of copies that halted with `NoSuchFileException`. It was reproduced on the store alone.

**Cause.** An open store remembered that it had created its directory, also after a wipe.

**Fix.** A wipe resets that.

**Test.** `WrongRunsTest.wipeAfterTheDeletionOfTheDirectoryCreatesItAgain`.
