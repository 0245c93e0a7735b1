# Mirrored group offsets halted the second region

Found by a model tester. MirrorMaker 2 copied the application's consumer group before the second region's workers started. They halted with "the topics were lost", stayed at feature level 3, and the failover was refused.

**Cause.** The offsets name commits of the first region's changelog, and any commit counted as evidence of an earlier run.

**Fix.** A task with a held input ignores offsets that name another changelog. It reads no input, so it can repeat nothing. Other offsets still halt a first start, because they can be those of an old system with the same group ID. The failover then restores the level of the snapshot. The manual now excludes the group from the mirror.

**Test.** `MirroredGroupTest`.
