# Three kinds of valid payment were rejected

**Found by** a model tester, who compared 400,000 values with a parser of its own: an unpaired surrogate in an unknown field's name, a Connect envelope inside a JSON string, and `100.` with 30 zeros.

**Cause.** Jackson validates surrogates in names, nothing was unwrapped after a string, and an amount had at most 32 characters.

The difficulty is the replay: a payment whose stored result is `rejected` must not count when a restore reads it again.

| Option | Why not |
| --- | --- |
| Accept them everywhere | A replay of results of 0.4.0 would differ |
| Accept them from each task's upgrade on | A replay from an earlier snapshot cannot know that point |
| A format that everyone must name | Exact, but the default stays wrong for new applications |
| **A format that is on in every task that began at level 5** | Chosen. The rule is constant in a task's life, and an older application names it with a start time |

**Fix.** A value that every other format has failed is parsed again as `unusual-json`. `TaskOrigin` marks the older tasks. An export has a column for it, and a restore passes that on.

**Test.** `UnusualJsonTest`, and `InputFormatTest` against the checker's parser.

**Cost.** An invalid value is parsed twice, and `TaskContext` has one more method. A replay from an empty state takes the new rule, so it can differ from results of 0.4.0, which the recovery reports. `attest check` does not recognise an application that was restored from an older export.

**Open.** An older application rejects these values until it names the format. Its snapshots from before the upgrade do not say where the rule would have changed. Test: `InputFormatTest.strictTaskAcceptsValidJson`.
