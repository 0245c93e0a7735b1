# Wrapped keys made separate merchants without a report

**Found by** a model tester. One payment was accepted under four keys: plain, quoted, in Connect's envelope, and with a schema registry's prefix.

**Cause.** Input formats unwrap values only. Each of these keys is a valid merchant ID, and nothing said that they differ.

| Option | Why not |
| --- | --- |
| Unwrap keys | The producer's partitioner has hashed the wrapped bytes, so the forms are in different tasks. Stored merchants would change too |
| Reject a new wrapped key | Producers that all wrap their keys alike get right results today, and any UTF-8 is a valid ID |
| **Report it** | Chosen. The manual demands one form, and a new total under such a key raises a counter and a warning |

**Test.** `RejectionMonitorTest.warnsOnceAMinuteOfWrappedKeys`, and the known bug in `InputFormatTest`.

**Open.** Producers that use two forms still get two totals.
