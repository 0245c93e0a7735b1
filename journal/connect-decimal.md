# A decimal of Kafka Connect was accepted with another amount

**Found by** a model tester. With `--input-format connect,protobuf-json`, a refund of 2,658,824 was accepted as 1,234.

**Cause.** Connect writes a decimal in Base64, which can consist of digits. The parser skipped the schema that says so, and took the text for a quoted amount.

**Fix.** A quoted amount whose schema type is `bytes` is rejected, like every other Base64 amount. `attest check` has the same rule.

**Test.** `InputFormatTest.quotedAmountIsNoNumberIfItsSchemaDeclaresBytes`.

**Cost.** A replay of such a payment that 0.4.0 has accepted differs from its result, and the recovery reports that. Keeping the former rule for replays would have kept a wrong total without a report.
