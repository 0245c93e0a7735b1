# A flipped bit in a resident filter hid an entry

**Found by** an independent model tester, who read [the limits of the heap's checksums](heap-damage.md).

**How it showed.** With one bit flipped in the memory outside the heap, a windowed set denied a member that it held. This was reproduced on the store, not on worker processes.

**Cause.** Filters, indexes and dictionaries were checked when they were read from the disk, and then used for days.

**Fix.**

| Part | Check | On a mismatch |
| --- | --- | --- |
| Filter of a set or a key-value run | The highest bit of each word is its parity | The word excludes nothing, so the lookup reads the disk |
| Index of a key-value page | A checksum | The page is read again |
| Index and dictionary of a set | Parity of each entry; a checksum per 256 bytes | The copy is rebuilt |

A periodic comparison with the disk would leave wrong answers until its next pass. A separate checksum per filter line would cost a second cache miss.

**Cost.** By calculation, a set's false positives rise from 0.09% to 0.11%. Each tested word costs one bit count. Throughput was not measured.

**Limit.** Two flips in one word pass. So does a flip on the heap in a memtable's index, a run's top index, a cached chunk or a block that is being written. No check in the process can cover the JVM's own references or a processor's variables.

**Test.** `RegionDamageTest`. `HeapDamageTest.damagedMemtableIndexHidesNoMember` shows the limit.

A [later fix](flipped-index-bit.md) concerns what this one left open.
