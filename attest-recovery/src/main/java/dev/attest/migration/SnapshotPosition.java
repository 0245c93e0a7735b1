package dev.attest.migration;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code positions.csv}: the part of one input partition that a snapshot of its task reflects.
 *
 * @param nextOffset the first input record that it does not reflect
 * @param topicId the ID of the input topic, or empty if it is unknown
 * @param content null unless the row is of export version 2
 */
record SnapshotPosition(
        int partition,
        long nextOffset,
        long streamTimeMs,
        String topicId,
        @Nullable TaskContent content) {
    static final String FILE_NAME = "positions.csv";

    private static final String PARTITION = "partition";
    private static final String NEXT_OFFSET = "next_offset";
    private static final String STREAM_TIME_MS = "stream_time_ms";
    private static final String TOPIC_ID = "topic_id";
    private static final String ROW_CHECKSUM = "row_sha256";

    /** Returns one position for each partition, in order. The stream time and the topic ID are optional. A backup of {@code taskCount}
     * tasks reflects nothing of a partition that was added later.
     */
    static List<SnapshotPosition> readPositions(Path file, int partitionCount, int taskCount) {
        List<SnapshotPosition> positions = new ArrayList<>(readRows(file));
        TaskContent content = positions.isEmpty() ? null : positions.get(0).content();
        if (content != null && content.partitionCount() == taskCount && positions.size() >= taskCount) {
            for (int partition = taskCount; partition < partitionCount; partition++) {
                if (partition == positions.size() || positions.get(partition).partition() > partition) {
                    SnapshotPosition own = positions.get(partition % taskCount);
                    positions.add(partition, new SnapshotPosition(partition, 0, own.streamTimeMs, own.topicId, null));
                }
            }
        }
        if (!positions.stream()
                .map(SnapshotPosition::partition)
                .toList()
                .equals(IntStream.range(0, partitionCount).boxed().toList())) {
            throw new ConfigurationException(file + " has " + positions.size()
                    + " rows; expected exactly one for each partition from 0 to " + (partitionCount - 1)
                    + (content == null || content.partitionCount() == taskCount
                            ? ""
                            : ". If the input has only gained partitions, start a new application with task.count="
                                    + content.partitionCount()));
        }
        return positions;
    }

    /** Returns the rows by partition. The file of one shard has only some. */
    static List<SnapshotPosition> readRows(Path file) {
        try (var reader = CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(file)) {
            return reader.stream()
                    .map(row -> parseRow(file, row))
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
    }

    static void writePositions(Path file, List<SnapshotPosition> positions) throws IOException {
        try (CsvWriter writer =
                CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            List<String> header = new ArrayList<>(List.of(PARTITION, NEXT_OFFSET, STREAM_TIME_MS, TOPIC_ID));
            header.addAll(TaskContent.COLUMNS);
            header.addAll(ExportNotes.COLUMNS);
            header.addAll(List.of(Field.EXPORT_VERSION.toString(), ROW_CHECKSUM));
            writer.writeRecord(header);
            // A truncated file then lacks the row of a task, and not only one that counts as offset 0.
            positions.stream()
                    .sorted(Comparator.comparing(row -> !row.isAddedPartition()))
                    .forEach(row -> writer.writeRecord(Stream.concat(
                                    row.streamValues(),
                                    Stream.concat(
                                            row.getNotes().streamValues(),
                                            Stream.of(RowDecoder.EXPORT_VERSION, row.computeChecksum())))
                            .toList()));
        }
    }

    /** Returns whether the row is that of a further partition of a task, and so describes no files. */
    boolean isAddedPartition() {
        return content != null && partition >= content.partitionCount();
    }

    ExportNotes getNotes() {
        return content == null ? ExportNotes.NONE : content.notes();
    }

    /** Covers the checksums of the task's files, so it identifies the task's snapshot. */
    String computeChecksum() {
        return DigestUtils.sha256Hex(streamValues().collect(Collectors.joining(",")));
    }

    private Stream<String> streamValues() {
        return Stream.<Object>concat(
                        Stream.of(partition, nextOffset, streamTimeMs, topicId),
                        content == null ? Stream.empty() : content.streamValues())
                .map(String::valueOf);
    }

    private static SnapshotPosition parseRow(Path file, NamedCsvRecord row) {
        String location = file + ", line " + row.getStartingLineNumber() + ": ";
        Optional<String> version = row.findField(Field.EXPORT_VERSION.toString());
        if (version.isPresent() && !version.get().equals(RowDecoder.EXPORT_VERSION)) {
            throw new ConfigurationException(location + Field.EXPORT_VERSION + " is " + version.get() + "; expected "
                    + RowDecoder.EXPORT_VERSION + "; use the release that wrote this file");
        }
        SnapshotPosition position = new SnapshotPosition(
                Integer.parseInt(row.getField(PARTITION).strip()),
                Long.parseUnsignedLong(row.getField(NEXT_OFFSET).strip()),
                Long.parseUnsignedLong(row.findField(STREAM_TIME_MS).orElse("0").strip()),
                row.findField(TOPIC_ID).orElse("").strip(),
                version.isPresent() ? TaskContent.fromRow(row) : null);
        if (version.isPresent() && !position.computeChecksum().equals(row.getField(ROW_CHECKSUM))) {
            throw new ConfigurationException(
                    location + "the row does not match its " + ROW_CHECKSUM + "; copy the backup again");
        }
        return position;
    }
}
