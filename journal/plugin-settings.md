# A security plug-in's own settings were refused

Found by an independent model tester: an SSL engine factory that reads a key of its own, as Spring Boot's does, could not be configured.

**Cause.** Every key that neither attest nor Kafka defines was refused.

**Fix.** If a security plug-in is set, such keys reach the clients unchanged, and are hidden in logs. A key within two edits of a valid one is still refused as misspelt; others go unnoticed in that case.

**Test.** `AttestConfigTest#securityPluginReceivesItsOwnSettings`.
