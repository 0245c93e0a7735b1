# Large values exhausted the heap

**Found by** an independent model tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A rebuild of 128 tasks with values of 10 KB crashed in a loop | Each task kept the log's whole last commit, assembled another, and could add it to its memtable | Only the header is kept. Commits from 32 KiB on take turns in 24 MiB per thread for owners, and as much for standbys. They wait while memtables exceed their budget by half |
| Values of 900 KB that expired together crashed the worker | A step deleted 256 entries, and each deletion cached the old value | A step ends at 1 MiB. A store's uncommitted layer caches no large value beyond 4 MiB |
| A scan of values of 500 KB halted its task | Pages had up to 1,024 entries | A page ends at 1 MiB |

A reader that makes no progress for 5 s stops counting, so an unreachable partition cannot block other rebuilds. Taking its memory away was rejected, because a slow link would then never complete a commit. So the bound is soft while many readers are stuck inside commits.

One worker then rebuilt 2,048 tasks without an exit: 2.2 GB of values with a heap of 1,200 MB, and 600 MB with a heap of 400 MB (n=1 each). With the small heap it had not loaded 2.2 GB after 240 s on an overloaded machine, so that rebuild was not tried.

**Cost.** A reader that has waited fetches its commit's first part again. An uncached value is read twice if a call reads and then replaces it.

**Tests.** `FollowerTest.rebuildsTakeTurnsAtLargeCommitsAndPassAPausedOne`, `LargeValueTest`.
