# A renewed keystore stalled the worker

**Found by** an independent model tester.

**Symptom.** With a new password, no session started again. With the same one, old clients went on presenting the expired certificate. `/live` passed.

**Cause.** A client read the file once, and config providers were resolved once per process.

**Fix.** `RenewingChannelBuilder` compares the content of the keystore and the truststore before each new connection, and loads them again after a change. If a load fails, `CredentialSource` resolves the providers again. If loads still fail after 20 s, as with a new password in the properties file itself, the worker stops and names the cause.

**Tests.** `RenewedKeystoreIT`, `CredentialSourceTest`.

**Cost.** Two small file reads per connection. A keystore that is replaced with an unreadable one now stops workers that reconnect. A SASL password that changes in a provider is not read again.

A [later fix](rotated-sasl-password.md) concerns what this one left open.
