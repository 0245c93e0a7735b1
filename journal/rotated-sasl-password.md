# A rotated SASL password needed a restart

**Found by** the developer of [the keystore's renewal](renewed-keystore.md). No new connection authenticated.

**Cause.** Config providers were read again only if a keystore failed to load.

**Fix.** A failed authentication reads them too, at most every 2 s for each client role, on the client's I/O thread.

**Also.** A keystore that got its former content back left the time of its failure set, so one failure days later stopped the worker. Failures that are over 20 s apart now count separately.

**Tests.** `RotatedPasswordIT`, `CredentialSourceTest`.
