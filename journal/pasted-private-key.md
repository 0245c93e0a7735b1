# An error printed a line of a pasted private key

**Found by** an independent tester, who pasted PEM text into `ssl.keystore.key` without backslashes.

**Cause.** Each line became a configuration key, and the error named the first unknown one.

**Fix.** If any key is a PEM boundary or a long line of Base64, the error names no key. Test: `AttestConfigTest.lineOfAPastedPrivateKeyIsNotPrinted`.

The tester also found that a renewed PEM keystore from a config provider was never used. [The reload after a failed authentication](rotated-sasl-password.md) fixes that; this case has no test of its own.
