# A security plug-in's own settings were refused

Found by an independent model tester: an SSL engine factory that reads a key of its own, as Spring Boot's does, could not be configured.

**Cause.** Every key that neither attest nor Kafka defines was refused.

**Fix.** If a security plug-in is set, such keys reach the clients unchanged, and are hidden in logs. A key within two edits of a valid one is still refused as misspelt; others go unnoticed in that case.

**Test.** `AttestConfigTest#securityPluginReceivesItsOwnSettings`.

## A badly misspelt security key went unnoticed

**Found by** a model reviewer: with a plug-in, `ssl.trust.store.path` was passed on, so the trust store had no effect.

**Fix.** An unknown key that begins with `ssl`, `sasl` or `security` is refused unless `security.plugin.keys` lists it. A prefix for such keys was the alternative, but 0.4.0 would not remove it, so a rollback would need other settings.

**Test.** `PluginSettingsTest`.

**Cost.** A plug-in that has such keys needs the list at the upgrade. A misspelt key with another beginning is still passed on.
