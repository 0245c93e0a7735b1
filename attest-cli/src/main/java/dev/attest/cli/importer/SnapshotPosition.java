package dev.attest.cli.importer;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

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
