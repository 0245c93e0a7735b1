package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.attest.store.io.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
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
    private static final int BUFFER_BYTES = 128 << 10;

    private final Path path;
    private final List<Field> fields;
    private final List<String> taskValues;
    private final LongAdder rowCount;
    private final byte[] taskSuffix;
    private final ByteWriter buffer = new ByteWriter(0);
    private final StringWriter rowText = new StringWriter();
    private final CsvWriter rowWriter =
            CsvWriter.builder().lineDelimiter(LineDelimiter.LF).bufferSize(0).build(rowText);
    private @Nullable CsvGzipWriter output;
    private long fileRowCount;

    ExportFile(Path path, List<Field> fields, int partition, int partitionCount, LongAdder rowCount) {
        this.path = path;
        this.fields = fields;
        this.rowCount = rowCount;
        taskValues = List.of(Integer.toString(partition), Integer.toString(partitionCount), RowDecoder.EXPORT_VERSION);
        taskSuffix = ("," + String.join(",", taskValues) + "\n").getBytes(UTF_8);
    }

    void writeRow(String... values) {
        String[] row = Arrays.copyOf(values, values.length + taskValues.size());
        for (int index = 0; index < taskValues.size(); index++) {
            row[values.length + index] = taskValues.get(index);
        }
        beginRow();
        appendRecord(List.of(row));
    }

    /** Like {@link #writeRow}. IDs that need no quotes, as nearly all do, are copied without decoding them. */
    void writeIdRow(byte[] merchant, byte[] paymentId, long timestampMs) {
        if (!isPlain(merchant) || !isPlain(paymentId)) {
            writeRow(new String(merchant, UTF_8), new String(paymentId, UTF_8), Long.toString(timestampMs));
            return;
        }
        beginRow();
        appendBytes(merchant);
        buffer.writeByte(',');
        appendBytes(paymentId);
        buffer.writeByte(',');
        appendBytes(Long.toString(timestampMs).getBytes(UTF_8));
        appendBytes(taskSuffix);
    }

    /** Returns whether all bytes are ASCII characters above the comma, which excludes quotes, white space and comments. */
    private static boolean isPlain(byte[] value) {
        int signs = 0;
        for (byte character : value) {
            signs |= character - (',' + 1);
        }
        return signs >= 0;
    }

    private void appendRecord(List<String> values) {
        rowText.getBuffer().setLength(0);
        rowWriter.writeRecord(values);
        appendBytes(rowText.toString().getBytes(UTF_8));
    }

    private void appendBytes(byte[] bytes) {
        buffer.writeBytes(bytes, 0, bytes.length);
    }

    static String formatName(String kind, int partition) {
        return String.format(Locale.ROOT, "%s-%05d.csv.gz", kind, partition);
    }

    static String computeChecksum(Path file) throws IOException {
        return new DigestUtils(DigestUtils.getSha256Digest()).digestAsHex(file);
    }

    /** Call it after {@link #close}. Returns an empty string if there is no row. */
    String computeChecksum() throws IOException {
        return output == null ? "" : computeChecksum(path);
    }

    long getRowCount() {
        return fileRowCount;
    }

    @Override
    public void close() throws IOException {
        if (output != null) {
            try (CsvGzipWriter writer = output) {
                writer.writeRows(buffer.getArray(), buffer.getLength());
                buffer.truncate(0);
            }
        }
    }

    private void beginRow() {
        try {
            if (output == null) {
                output = new CsvGzipWriter(Files.newOutputStream(path), fields.size() + TASK_FIELDS.size());
                appendRecord(Stream.concat(fields.stream(), TASK_FIELDS.stream())
                        .map(Field::toString)
                        .toList());
            } else if (buffer.getLength() >= BUFFER_BYTES) {
                output.writeRows(buffer.getArray(), buffer.getLength());
                buffer.truncate(0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowCount.increment();
        fileRowCount++;
    }
}
