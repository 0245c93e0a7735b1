# A reload kept a deleted row that another topic also had

**Found** by a review of [the reload](table-reload-position.md). A row was written by two topics of one store. The later value's tombstone expired, and that value stayed after the reload.

**Cause.** The reload compared only keys.

**Fix.** With several topics it also compares the values, as the store's Serde encodes them now.

**Test.** `ExpiredTombstoneTest#reloadDeletesARowOfWhichAnotherTopicHasAnOlderValue`.

**Cost.** Such a reload deserializes values, and deletes a row that another processor has changed. It still compares only keys if the serializer's output varies.
