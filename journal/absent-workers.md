# An absence decided an irreversible change

**Found by** an independent model tester. Halfway through a deployment, the two workers with an added store were down for 30 s, and its count restarted at 1 instead of 101. A crash beside a canary pinned the canary's longer window. A restart after `unpin-windows` pinned the old window again. The last two refused most workers.

**Cause.** `UpgradeCoordinator` counted a worker as replaced after 20 s, for every change. A starting worker pinned its window without regard to the others.

**Fix.** An absent worker that has a store blocks its removal, and one with another window keeps the recorded window, until an operator removes it. A worker pins at most the shortest window of all members.

**Rejected.** Counting only workers that started after the others left: an outage after which the old version starts first looks the same.

**Tests.** `DeploymentTest`: `outageOfTheWorkersWithAStoreDoesNotEmptyIt`, `outageDoesNotPinTheWindowOfACanary`, `restartWhileAWindowIsShortenedDoesNotPinItAgain`.

**Cost.** The rollback of a store onto new disks, and the pin of a window that was lengthened onto new disks, need `attest upgrade remove --absent`.
