package dev.attest.cli.importer;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.IntStream;

/**
 * A row of {@code positions.csv}: the input that a snapshot of one task reflects.
 *
 * @param nextOffset the first input record that it does not reflect
 * @param topicId the ID of the input topic, or empty if it is unknown
 */
record SnapshotPosition(int partition, long nextOffset, long streamTimeMs, String topicId) {
    static final String FILE_NAME = "positions.csv";

    private static final String PARTITION = "partition";
    private static final String NEXT_OFFSET = "next_offset";
    private static final String STREAM_TIME_MS = "stream_time_ms";
    private static final String TOPIC_ID = "topic_id";

    /** Returns one position for each partition, in order. The stream time and the topic ID are optional. */
    static List<SnapshotPosition> readPositions(Path file, int partitionCount) {
        List<SnapshotPosition> positions;
        try (var reader = CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(file)) {
            positions = reader.stream()
                    .map(row -> new SnapshotPosition(
                            Integer.parseInt(row.getField(PARTITION).strip()),
                            Long.parseUnsignedLong(row.getField(NEXT_OFFSET).strip()),
                            Long.parseUnsignedLong(
                                    row.findField(STREAM_TIME_MS).orElse("0").strip()),
                            row.findField(TOPIC_ID).orElse("").strip()))
                    .sorted(Comparator.comparingInt(SnapshotPosition::partition))
                    .toList();
        } catch (IOException
                | UncheckedIOException
                | CsvParseException
                | NoSuchElementException
                | NumberFormatException e) {
            throw new ConfigurationException(
                    "Cannot read " + file + " as CSV with the integer columns " + PARTITION + " and " + NEXT_OFFSET
                            + ": " + e,
                    e);
        }
        if (!positions.stream()
                .map(SnapshotPosition::partition)
                .toList()
                .equals(IntStream.range(0, partitionCount).boxed().toList())) {
            throw new ConfigurationException(file + " has " + positions.size()
                    + " rows; expected exactly one for each partition from 0 to " + (partitionCount - 1));
        }
        return positions;
    }

    static void writePositions(Path file, List<SnapshotPosition> positions) throws IOException {
        try (CsvWriter writer =
                CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            writer.writeRecord(PARTITION, NEXT_OFFSET, STREAM_TIME_MS, TOPIC_ID);
            positions.forEach(row -> writer.writeRecord(
                    Integer.toString(row.partition),
                    Long.toString(row.nextOffset),
                    Long.toString(row.streamTimeMs),
                    row.topicId));
        }
    }
}
