package dev.attest.migration;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns of {@code positions.csv} that describe one task's files. A checksum is the SHA-256 of the compressed
 * file, or empty if the task has no such row.
 *
 * @param output see {@link ApplicationMetadata#describeOutput}
 * @param importOffset the task's position in the import topic
 * @param inputFingerprint see {@link InputFingerprint}
 */
record TaskContent(
        String applicationId,
        int partitionCount,
        long windowSeconds,
        String output,
        long idCount,
        String idsChecksum,
        long totalCount,
        String totalsChecksum,
        long importOffset,
        String inputFingerprint,
        ExportNotes notes) {
    static final List<String> COLUMNS = List.of(
            "application_id",
            "partition_count",
            "window_seconds",
            "output",
            "id_count",
            "ids_sha256",
            "total_count",
            "totals_sha256",
            "import_offset",
            "input_fingerprint");

    TaskContent(
            String applicationId,
            int partitionCount,
            long windowSeconds,
            String output,
            long idCount,
            String idsChecksum,
            long totalCount,
            String totalsChecksum,
            long importOffset,
            String inputFingerprint) {
        this(
                applicationId,
                partitionCount,
                windowSeconds,
                output,
                idCount,
                idsChecksum,
                totalCount,
                totalsChecksum,
                importOffset,
                inputFingerprint,
                ExportNotes.NONE);
    }

    static TaskContent fromRow(NamedCsvRecord row) {
        Iterator<String> values = COLUMNS.stream().map(row::getField).iterator();
        return new TaskContent(
                values.next(),
                Integer.parseInt(values.next()),
                Long.parseLong(values.next()),
                values.next(),
                Long.parseLong(values.next()),
                values.next(),
                Long.parseLong(values.next()),
                values.next(),
                Long.parseLong(values.next()),
                values.next(),
                ExportNotes.fromRow(row));
    }

    /** Returns the columns for an added partition of the same task. */
    TaskContent forAddedPartition(String fingerprint) {
        return new TaskContent(
                applicationId,
                partitionCount,
                windowSeconds,
                output,
                0,
                "",
                0,
                "",
                importOffset,
                fingerprint,
                new ExportNotes(notes.acceptsUnusualJson(), notes.importTopicId(), "", -1, ""));
    }

    Stream<Object> streamValues() {
        return Stream.of(
                applicationId,
                partitionCount,
                windowSeconds,
                output,
                idCount,
                idsChecksum,
                totalCount,
                totalsChecksum,
                importOffset,
                inputFingerprint);
    }
}
