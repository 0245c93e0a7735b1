# A large copy of version 1 ran without some live runs

**Found by** an independent model tester, who read the manual's caveat.

**How it showed.** A manifest with a valid checksum that counts a live run as expired passed every check, if the copy had over 256 KiB or 500 commits.

**Cause.** The comparison with the changelog cost as much as a rebuild, so it had been [limited to small copies](state-digests.md#before-the-migration).

**Fix.** Every such copy is compared, but the comparison stops early. Each commit has the count and digest of all inserts, so their difference summarizes the commits that are still unread. Once that plus the live entries that were read equals the copy's live entries, nothing is missing. Only runs that span the expiry floor are scanned.

**Wrong guess.** This option had been rejected because imported timestamps are not in commit order. They only make it read further.

**Cost.** Until its migration, each opening of a copy with expired entries reads from the rebuild start to the last commit with an expired entry: by calculation about a 64th of the window, or more while a sweep is overdue. A standby applies no commits meanwhile.

**Limit.** A run's own count and digest in a version 1 manifest are still taken on the manifest's checksum.

**Tests.** `WrongRunsTest.largeCopyOfVersion1ThatLacksARunFailsItsAudit`, `auditOfAnIntactCopyEndsAtTheLastExpiredEntry`, `ForgedManifestIT`.

A [later fix](unlabeled-runs.md) concerns what this one left open.
