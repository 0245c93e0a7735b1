# Concurrent imports of one file failed

Found by `RestorePropertyIT`, which failed once: of two commands that imported one file into different applications, one exited with `NoSuchFileException`.

**Cause.** Both wrote their progress through the same temporary file.

**Fix.** Each write has its own. The progress names its destination, so a command ignores the other's. A kill between a write and its rename leaves a small file behind.

**Test.** `ResumePointTest`.
