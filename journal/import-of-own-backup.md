# An application imported its own backup

An independent model tester doubled every total by importing an application's backup with another `--input`, or after its input was recreated.

**Cause.** The checks applied only if `--input` had the backup's topic ID.

**Fix.** `--input` must be the application's input. An application that has state and does not wait for a cut-over refuses a new backup with its own or no application ID.

**Test.** `RestoreGuardIT.applicationRefusesItsOwnBackupWithAnotherInput`.
