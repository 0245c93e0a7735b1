package dev.attest.cli.importer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/** Reads the rows of a file as text fields. */
interface RowReader extends Closeable {
    /** Opens a CSV file if the name ends with .csv or .tsv, and otherwise a JSON Lines file. */
    static RowReader open(Path file) throws IOException {
        String name = file.toString().toLowerCase(Locale.ROOT);
        return name.endsWith(".csv") || name.endsWith(".tsv") ? new CsvRowReader(file) : new JsonRowReader(file);
    }

    /**
     * Puts the fields of the next row that are not null into {@code row}, which is empty, or returns false at the end.
     *
     * @throws InvalidRowException for a syntax error, after which the reader is unusable
     */
    boolean readRow(Map<Field, String> row) throws IOException, InvalidRowException;

    /** Applies the checks on values that are particular to the format. The reader stays usable. */
    default void checkRow(Map<Field, String> row) throws InvalidRowException {}

    /** Returns the line on which the last row started. */
    long getLineNumber();
}
