# A task kept the topic settings of its acquisition

**Found by** an independent model tester. 70 s after an output's `max.message.bytes` was raised, 10 of 10 valid records were dead-lettered.

**Cause.** `Destination` and `TableFreshness` copied the settings once.

**Fix.** Both read the latest description. Before an output is refused, the task waits for a description that is newer than the input record. A longer tombstone retention counts only if no unread tombstone can have expired before the change.

**Tests.** `TopicSettingsTest`, `ExpiredTombstoneTest.runningTaskFollowsAChangedRetention`.

**Cost.** One description of the topics for each fetch that has a refused output.
