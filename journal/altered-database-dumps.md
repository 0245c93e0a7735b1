# Dumps that alter IDs were imported (partly open)

Found by an independent model tester, in 216 dumps of PostgreSQL and MySQL. Retries of the altered IDs were accepted.

**Fixed.** A `bytea` column's hexadecimal form is refused, at no cost (`FileImportTest#alteredIdIsRefusedAlsoBesideExportVersion`).

**Open, and no fix was tried.**

- The CSV parser accepts a quote that is still open at the end of the file, so a cut total is read as a smaller one (`RestoreIT#csvThatIsCutInsideItsLastQuotedFieldIsRefused`).
- JSON that `COPY` or `mysql -B` has escaped again, the literal quotes of `psql -A`, and the question marks of `mysql` without a UTF-8 locale are valid files of other IDs.
