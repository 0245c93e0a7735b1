# A restart undid `recover unpin-windows`

Found by an independent model tester. If a worker restarted before the first one with the shorter window, that one was refused.

**Cause.** Every starting worker pinned the common window.

**Fix.** An unpinned window is pinned only by a worker that shortens it. An export now takes the window from the agreed definition too, because it would have stated 0 meanwhile.

**Test.** `DeploymentTest.unpinnedWindowOutlastsARestartAndIsPinnedByTheShorterOne`.

**Cost.** The permission lasts until it is used.
