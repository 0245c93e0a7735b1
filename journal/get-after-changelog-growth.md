# `attest get` missed the totals of a grown changelog

**Found by** a model tester who followed a public report about Kafka Streams, where growing the changelog is the required procedure.

**How it showed.** The changelog grew from 2 to 4 partitions, and the tasks halted as they should. `attest get` said that 2 of 6 merchants had no payment.

**Cause.** It hashed the merchant modulo the changelog's present partition count, and read an empty partition.

**Fix.** It uses the pinned task count, and refuses a changelog with fewer partitions. `erase` and `snapshot create` take the same count, but only wait for halted tasks until their timeout.

**Test.** `ExportSourceIT.getFindsTheTotalsOfAGrownChangelog`.

**Cost.** None.
