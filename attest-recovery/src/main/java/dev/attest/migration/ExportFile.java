package dev.attest.migration;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** One compressed CSV file of a task's rows. It is created with its first row, because an import refuses an empty file. */
final class ExportFile implements Closeable {
    static final List<Field> ID_FIELDS = List.of(Field.MERCHANT_ID, Field.PAYMENT_ID, Field.TIMESTAMP_MS);
    static final List<Field> TOTAL_FIELDS = List.of(
            Field.MERCHANT_ID,
            Field.CURRENCY,
            Field.TOTAL_MINOR,
            Field.PAYMENT_COUNT,
            Field.OPENING_TOTAL_MINOR,
            Field.OPENING_PAYMENT_COUNT);

    private static final List<Field> TASK_FIELDS =
            List.of(Field.PARTITION, Field.PARTITION_COUNT, Field.EXPORT_VERSION);
    private static final int BUFFER_BYTES = 64 << 10;

    /** Random IDs gain little from a higher compression level. */
    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(OutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    private final Path path;
    private final List<Field> fields;
    private final List<String> taskValues;
    private final LongAdder rowCount;
    private @Nullable CsvWriter writer;
    private long fileRowCount;

    ExportFile(Path path, List<Field> fields, int partition, int partitionCount, LongAdder rowCount) {
        this.path = path;
        this.fields = fields;
        this.rowCount = rowCount;
        taskValues = List.of(Integer.toString(partition), Integer.toString(partitionCount), RowDecoder.EXPORT_VERSION);
    }

    void writeRow(String... values) {
        String[] row = Arrays.copyOf(values, values.length + taskValues.size());
        for (int index = 0; index < taskValues.size(); index++) {
            row[values.length + index] = taskValues.get(index);
        }
        getWriter().writeRecord(row);
        rowCount.increment();
        fileRowCount++;
    }

    static String formatName(String kind, int partition) {
        return String.format(Locale.ROOT, "%s-%05d.csv.gz", kind, partition);
    }

    static String computeChecksum(Path file) throws IOException {
        return new DigestUtils(DigestUtils.getSha256Digest()).digestAsHex(file);
    }

    /** Call it after {@link #close}. Returns an empty string if there is no row. */
    String computeChecksum() throws IOException {
        return writer == null ? "" : computeChecksum(path);
    }

    long getRowCount() {
        return fileRowCount;
    }

    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
        }
    }

    private CsvWriter getWriter() {
        if (writer == null) {
            try {
                writer = CsvWriter.builder()
                        .lineDelimiter(LineDelimiter.LF)
                        .build(new FastGzipStream(Files.newOutputStream(path)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            writer.writeRecord(Stream.concat(fields.stream(), TASK_FIELDS.stream())
                    .map(Field::toString)
                    .toList());
        }
        return writer;
    }
}
