# Dumps that alter IDs were imported (partly open)

Found by an independent model tester, in 216 dumps of PostgreSQL and MySQL. Retries of the altered IDs were accepted.

**Fixed**, at no cost.

- A `bytea` column's hexadecimal form is refused (`FileImportTest#alteredIdIsRefusedAlsoBesideExportVersion`).
- The CSV parser accepted a quote that was still open at the end of the file, so a cut total was read as a smaller one. FastCSV 4.3 can refuse that (`RestoreIT#csvThatIsCutInsideItsLastQuotedFieldIsRefused`).

**Open, because these files equal valid ones byte for byte.**

- A file that is cut at a line end, or inside an unquoted last field (`RestoreIT#csvThatIsCutInsideItsLastUnquotedFieldIsRefused`). Requiring a final line break would catch only the second, and would refuse files as editors and spreadsheets save them. A backup lists its checksums, and gzip has its own.
- JSON that `COPY` or `mysql -B` has escaped again, the literal quotes of `psql -A`, and the question marks of `mysql` without a UTF-8 locale are valid files of other IDs.
