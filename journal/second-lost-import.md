# A recovery discarded a second lost import

**Found by** an independent recovery tester. After a recovered loss of imports up to offset 21, another import reached offset 14 and was lost too. Every action exited with 0, and 100 of 100 imported IDs were accepted again.

**Cause.** `reseed`, `set-aside` and `resume` compared offset 14 with the highest lost offset of any commit, although the partition had reused those offsets.

**Fix.** Lost positions are ordered by leader epoch first, and one covers another only within one history. The consumer group's offset has no epoch, so its generation decides: no position from before the last resume covers an offset that was published after it. A stale disk with a higher lost offset is [refused](reseed-across-topic-ids.md).

**Tests.** `LostImportRecoveryTest#secondLossAtReusedOffsetsIsRefusedUntilTheReseed` and `#higherOffsetFromBeforeARecoveredLossIsRefused`.

**Cost.** `set-aside` needs `--repeat-results` for a disk that has missed the first recovery, if no retained commit has its lost position.
