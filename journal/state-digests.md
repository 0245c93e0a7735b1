# Proving that a copy has all its runs

**Problem.** In format version 1 the log had one tally of all inserts of a windowed set, and the expired part was in the manifest alone. A manifest without a live run, and with `retired` adjusted, passed the deep audit while a live ID was absent. The runs of a key-value store were checked only by a scan. Copying files from a peer needs both gaps closed.

## What a commit says

| Option | Result |
| --- | --- |
| Every bucket's count and digest in every commit | 74 buckets of 13 B for 7 days: more than the rest of a 20-event commit |
| The sum of the live buckets | The owner subtracts an expired bucket from its own manifest. The sum does not prove that split, so a wrong manifest would corrupt the log |
| **One state digest (8 B) in the header, in which each bucket's count and digest have a weight of their own** | Binds every bucket, and also finds a missing store. The weighted sum is linear, so runs and memtables add up without merging their lists |

Each run has its own buckets in the manifest, so the check at open is O(files). A manifest could still assign them to another file. The first draft appended their hash to the run, and a test showed that opening then read a block of every run. The hash now replaces the payload length in the footer, which is read anyway. A footer that was rewritten to match needs the deep audit.

A key-value run records the store's digest before and after it. The chain must lead from 0 to the logged digest, which also fixes the order. A partly rebuilt store has no digest, so its runs are linked by sequence numbers.

## Making copies agree

- Copies dropped expired entries whenever they merged. Entries now leave only with their bucket, a 64th to a 128th of the window. That keeps at most 1.4% more of a 7-day window.
- A merge dropped the older of two entries of one pair. The first design counted those as "superseded", which no audit could verify. The runtime adds a pair only if it has no live entry, so the rule was removed.
- Bucket widths are powers of two and only grow, so old buckets can be combined. After a window shrinks, entries stay up to one old bucket longer than the window.

## Migration

| Option | Why not, or why |
| --- | --- |
| Take the digests from the owner's runs | Certifies a copy that already lacks a run |
| Cover only new buckets | Needs no reading, but leaves a week unprotected |
| Differences of the logged tallies | Imports have old stamps, so commits are not in bucket order |
| **Every copy scans its runs; the owner also reads the changelog while it runs, and commits cover the buckets once both agree** | Chosen. It uses the restore budget, 256 KiB per step. A new owner starts again |

A copy that has not finished its scan when the digests arrive finishes it before it can run the task.

## Before the migration

A manifest that called live IDs expired ran until the migration found it, and at feature level 1 for ever: 1,951 of 1,951 retries
were accepted again. Without digests only the changelog can show that. A manifest that counts nothing as expired needs no pass,
since the logged tally covers its runs.

| Option | Consequence |
| --- | --- |
| Every such copy waits for the pass | Built first, and withdrawn. After one window every copy counts expired entries, so each start of an intact disk read as much as a rebuild, and a standby followed nothing meanwhile |
| Remember a passed comparison in the manifest | Still costs one rebuild per copy, and a forged manifest would set the flag |
| Stop once the expired entries explain the difference | Proves nothing about imported entries, whose stamps are not in commit order |
| Wait only if the pass is short | Chosen for 0.2.0, and [since replaced](omitted-version-1-runs.md): at most 256 KiB and 500 commits. No crash or disk fault produces such a manifest, since it needs a valid checksum and a matching tally. A large forged copy runs until the migration finds it |
