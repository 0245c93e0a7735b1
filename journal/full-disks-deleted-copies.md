# Full disks deleted every complete copy

**Found by** a model tester: another program filled the disks of all three workers for 100 s. Of 12 tasks, 11 lost every complete copy, and were rebuilt from the changelog.

**Cause.** The owner and the standby halted, so the task went to a worker without a copy, whose rebuild failed again and again. Both complete copies were now unplaced, and a low disk deletes those after 30 s if another worker holds the task and the changelog has a later commit. The failing rebuild's claims satisfied the first condition. The copy's own commits satisfied the second, because its checkpoints had failed.

**Fix.** A copy is deleted only after one other worker has held the task for 30 s without a gap. A worker that cannot write releases its claim long before that. An early deletion also needs a commit under that worker's claim, which proves that its copy is complete.

| Option | Verdict |
| --- | --- |
| Ask the owner for its last checkpoint | Without the peer network, nothing would be deleted early |
| Require that commit for the deletion after the truncation delay too | An idle task's former copies would stay for ever, with any erased entries |
| Give the task back to a blocked complete copy | Two such copies would pass it back and forth. The copy takes over from a rebuild once its quarantine of 2 to 4 minutes ends |

**Tests.** `LowDiskTest.fullDisksKeepTheCopiesOfTasksThatRunNowhereElse` and `RetentionTest.copyIsKeptWhileNoWorkerKeepsItsClaim`.

**Cost.** On a low disk, the former copy of a task that has not committed since its move stays for the truncation delay.

## The commit of the holder was never required

**Found by** a second model tester: the new owner needed over 30 s for its rebuild on a disk with space, and both complete copies were deleted before its first commit.

**Cause.** A copy without usable state needs no such commit, and that was read from the open store. But the store is closed while the check waits for Kafka, so every copy looked empty. Both tests above had a holder that lost its claim, and never reached that condition.

**Fix.** The check remembers the commit with which it began.

**Test.** `RetentionTest.lowDiskDeletesACopyOnlyAfterACommitOfTheHolder`.
