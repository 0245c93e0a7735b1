# The import of a backup failed on a long property

**Found by** three cases of `RestoreHistoryIT`, whose application IDs have 26 characters or more. `attest import` ended with a `NullPointerException`.

**Cause.** The import records each exported task in a property, whose value can have 256 bytes. That value holds two checksums, three offsets and the application ID. The new `lacks_marker` field added 5 bytes, which took those cases past the limit. 0.4.0 has the same limit: by the fields' lengths, a backup of 2,048 tasks with offsets of nine digits exceeds it once the application ID has more than a few characters.

**Fix.** The application and its output are only compared between the tasks. If the value would be too long, it has their hash instead, and the comparison hashes both forms. A value that fits is unchanged, so an import that 0.4.0 has begun can continue.

| Option | Outcome |
| --- | --- |
| Give `lacks_marker` a property of its own | Not built. The tests would pass, and a large application's backup would still fail |
| Raise the limit | Not built. Workers of 0.4.0 read those entries |

**Test.** `RestoreStateTest`, with 2,048 tasks, offsets of 12 digits and IDs of up to 200 characters. The integration tests are unchanged.
