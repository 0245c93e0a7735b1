# Wrapped keys made separate merchants without a report

**Found by** a model tester. One payment was accepted under four keys: plain, quoted, in Connect's envelope, and with a schema registry's prefix.

**Cause.** Input formats unwrap values only. Each of these keys is a valid merchant ID, and nothing said that they differ.

| Option | Why not |
| --- | --- |
| Unwrap keys | The producer's partitioner has hashed the wrapped bytes, so the forms are in different tasks. Stored merchants would change too |
| Reject a new wrapped key | Producers that all wrap their keys alike get right results today, and any UTF-8 is a valid ID |
| **Report it** | Chosen. The manual demands one form, and a new total under such a key raises a counter and a warning |

**Test.** `RejectionMonitorTest.warnsOnceAMinuteOfWrappedKeys`, and the known bug in `InputFormatTest`.

## The second attempt

A report prevents nothing. The likely history is a new producer, such as Connect, whose converter wraps both keys and values, and an operator who names its format.

| Option | Why not |
| --- | --- |
| One learned form for the application, like the hash | A rejection would depend on the control topic, so a replay after its loss could differ. A halt would stop every task at a new producer's first records |
| The form of the task's stored merchants | Tasks that start under both producers would choose differently, and reject plain keys |
| Reject every wrapped key | The payments rules make any UTF-8 a merchant ID |
| **Reject a new wrapped merchant while a wrapping format applies** | Chosen. It depends only on the settings and the state. Producers that all wrap alike name `wrapped-key` |

**Test.** `InputFormatTest.wrappedKeyIsNoSecondMerchant`, `storedMerchantKeepsItsWrappedKey`, and the comparison with the checker.

**Open.** Under plain JSON, `m` and `"m"` are two merchants by the rules, and no record says otherwise. A task that 0.4.0 can have run must replay its accepted results, as with [unusual JSON](unusual-json.md). A replay of such a task from an empty state needs `wrapped-key`.
