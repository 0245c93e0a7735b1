package dev.attest.migration;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Reads the rows of a file as text fields. */
interface RowReader extends Closeable {
    /** Opens a CSV file if the name ends with .csv or .tsv, before any .gz, and otherwise a JSON Lines file. */
    static RowReader open(Path file) throws IOException {
        return file.toString().matches("(?is).*\\.[ct]sv(\\.gz)?") ? new CsvRowReader(file) : new JsonRowReader(file);
    }

    static boolean isCompressed(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    /** Decompresses the file if its name ends with .gz. */
    static InputStream openContent(Path file) throws IOException {
        InputStream input = Files.newInputStream(file);
        try {
            // Unlike GZIPInputStream, this class does not take a damaged header of a later member for the end.
            return isCompressed(file)
                    ? GzipCompressorInputStream.builder()
                            .setInputStream(new BufferedInputStream(input, 64 << 10))
                            .setDecompressConcatenated(true)
                            .get()
                    : input;
        } catch (IOException e) {
            input.close();
            throw e;
        }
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
