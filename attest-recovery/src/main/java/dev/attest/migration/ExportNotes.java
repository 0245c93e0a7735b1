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
 * @param erasureCount the number of tombstones in the task's state, or -1 if it is unknown
 * @param erasedMerchants the encoded {@link ErasedMerchants} of the task's tombstones and ledger
 */
record ExportNotes(
        boolean acceptsUnusualJson,
        String importTopicId,
        String retiredInput,
        int erasureCount,
        String erasedMerchants) {
    static final ExportNotes NONE = new ExportNotes(false, "", "", -1, "");
    static final List<String> COLUMNS =
            List.of("unusual_json", "import_topic_id", "retired_input", "erasure_count", "erased_merchants");

    static ExportNotes fromRow(NamedCsvRecord row) {
        List<String> values =
                COLUMNS.stream().map(name -> row.findField(name).orElse("")).toList();
        return new ExportNotes(
                Boolean.parseBoolean(values.get(0)),
                values.get(1),
                values.get(2),
                values.get(3).matches("\\d{1,9}") ? Integer.parseInt(values.get(3)) : -1,
                values.get(4));
    }

    Stream<String> streamValues() {
        return Stream.of(
                Boolean.toString(acceptsUnusualJson),
                importTopicId,
                retiredInput,
                Integer.toString(erasureCount),
                erasedMerchants);
    }
}
