# A restore's comparison passed wrong states, and refused an exact one

An independent model tester skipped a merchant's only payment since a backup, and imported rows after a merchant's last result. The restore passed without either, and failed once the import was repeated.

**Cause.** Only the last result with a total was compared.

**Fix.** A removed payment in the replay fails the command. A result may equal the total before a repeated import. A backup records its import offset, and `cutover` refuses if the exported application has read rows since then while the new one has imported none. It does not compare those rows. The offset alone was tried first, but a refused command advances it too.

**Test.** `RestoreGuardIT`.
