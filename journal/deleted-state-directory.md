# A deleted state directory looked like a full disk

Found by an independent model tester: a standby whose state directory was deleted waited for disk space, with 67 GB free.

**Cause.** The JDK reports no usable space for a path that does not exist. The directory's lock and ID were lost too.

**Fix.** The space is that of the nearest existing ancestor. Opening a task creates the directory, its lock and its ID again.

**Test.** `LockedStateDirectoryTest#deletedDirectoryHasFreeSpaceAndIsLockedAgain`.
