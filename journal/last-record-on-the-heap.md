# Each task kept its last record

**Found by** a model tester: with 768 tasks, 555 payments of 1 MiB exhausted the default heap. With 9,990 empty headers in each, the worker hung in garbage collections.

**Cause.** A task kept its prepared batch, and so the record's array, until its next group. That defeated the reader's soft reference. It also kept the parsed headers that its outputs inherit.

**Fix.** Both are released with the last call that can use them.

**Test.** `IdleTaskMemoryTest`.
