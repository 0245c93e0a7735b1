# IDs that a tool had altered were imported

Found by an independent model tester. Retries of IDs that were escaped, rounded or padded in the file were accepted.

**Cause.** The check knew only ASCII padding and upper-case exponents, and `export_version` turned it off even in a file
that was saved again.

**Fix.** `AlteredIds` refuses each known trace by name. Only a file with the export's own gzip header is exempt. Real
dumps of PostgreSQL and MySQL then showed one more case, literal quotes between tabs. Lost leading zeros and Unicode
normalization leave no trace.

**Test.** `FileImportTest.alteredIdIsRefusedAlsoBesideExportVersion`.

**Cost.** A valid ID that resembles a trace needs JSON Lines.
