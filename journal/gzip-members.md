# A damaged gzip member ended the file

Found by an independent model tester. 1,000 of 3,000 rows were imported with exit code 0.

**Cause.** `GZIPInputStream` takes a bad header of a later member for the end.

**Fix.** Commons Compress reads the file, once to its end before any row is sent, since a damaged row cannot be
withdrawn.

**Test.** `FileImportTest.gzipFileWithADamagedMemberSendsNoRow`.

**Cost.** A second decompression, and four more libraries in the distribution.
