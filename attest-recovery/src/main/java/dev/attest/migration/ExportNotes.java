package dev.attest.migration;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The optional columns of {@code positions.csv}. The row's checksum omits them, because release 0.4.0 computes it without them.
 *
 * @param acceptsUnusualJson false if the task is {@linkplain dev.attest.payments.InputFormats#isStrict strict}
 * @param importTopicId the ID of the topic of {@link TaskContent#importOffset}, or empty if it is unknown
 * @param retiredInput the encoded {@link RetiredInput} of task 0, or empty
 * @param lacksMarker whether the export has seen that no transaction marker is at the row's {@link SnapshotPosition#nextOffset}
 */
record ExportNotes(boolean acceptsUnusualJson, String importTopicId, String retiredInput, boolean lacksMarker) {
    static final ExportNotes NONE = new ExportNotes(false, "", "", false);
    static final List<String> COLUMNS = List.of("unusual_json", "import_topic_id", "retired_input", "lacks_marker");

    static ExportNotes fromRow(NamedCsvRecord row) {
        List<String> values =
                COLUMNS.stream().map(name -> row.findField(name).orElse("")).toList();
        return new ExportNotes(
                Boolean.parseBoolean(values.get(0)), values.get(1), values.get(2), Boolean.parseBoolean(values.get(3)));
    }

    Stream<String> streamValues() {
        return Stream.of(
                Boolean.toString(acceptsUnusualJson), importTopicId, retiredInput, Boolean.toString(lacksMarker));
    }

    ExportNotes withLacksMarker(boolean value) {
        return new ExportNotes(acceptsUnusualJson, importTopicId, retiredInput, value);
    }
}
