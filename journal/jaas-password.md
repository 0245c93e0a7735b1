# A malformed JAAS setting printed its password

Found by an independent model tester: with a missing quote in `sasl.jaas.config`, the worker's error named the password.

**Cause.** Kafka's parser quotes the token at which it stops, and the message was passed on. A line break without a backslash likewise turned the rest of the text into an unknown key, which was printed.

**Fix.** The configuration parses the setting before any client does, and refuses it without the text or a cause. An unknown key with a quote or semicolon is not printed.

**Test.** `AttestConfigTest#malformedJaasSettingIsRefusedWithoutItsText`.
