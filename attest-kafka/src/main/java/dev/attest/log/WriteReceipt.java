package dev.attest.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * States that a changelog partition has acknowledged a record of {@code transaction} at {@code offset}. A writer stores it in
 * the consumer group before it commits results in a partition that tasks share, because those cannot show which changelog
 * has lost their commit.
 */
public record WriteReceipt(Origin origin, TransactionId transaction, long offset) {
    private static final String PREFIX = "attest-receipt:1;";
    private static final String APPEND_PATTERN = ";(\\d{1,18});(\\d{1,9});(\\d{1,18})";
    private static final Pattern METADATA_PATTERN =
            Pattern.compile(PREFIX + "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12});(\\d{1,18})" + APPEND_PATTERN
                    + "(?:" + APPEND_PATTERN + ")?");
    /** Kafka's value for a missing offset, for which tools report no lag. */
    private static final long NO_OFFSET = -1;

    /**
     * The changelog that a transaction continues.
     *
     * @param generation that of the task's baseline
     * @param minOffset the offset after the writer's barrier and commits. It is not stored, so a decoded receipt has 0
     * @param predecessor the last record of the writer's previous commit, or else that of the receipt which it has checked.
     *     It keeps the evidence of the replaced receipt if another writer has filled lost offsets up to {@code minOffset}
     */
    public record Origin(
            UUID changelogId,
            long generation,
            long minOffset,
            @Nullable Append predecessor) {}

    /** A record of {@code transaction} that the changelog has acknowledged at {@code offset}. */
    public record Append(TransactionId transaction, long offset) {
        private String encodeFields() {
            return ";" + transaction.producerId() + ";" + transaction.producerEpoch() + ";" + offset;
        }

        private static Append decodeFields(Matcher fields, int firstGroup) {
            return new Append(
                    new TransactionId(
                            Long.parseLong(fields.group(firstGroup)), Integer.parseInt(fields.group(firstGroup + 1))),
                    Long.parseLong(fields.group(firstGroup + 2)));
        }
    }

    public Append getAppend() {
        return new Append(transaction, offset);
    }

    /** Returns the records that the changelog must have. */
    public List<Append> listAppends() {
        Append predecessor = origin.predecessor();
        return predecessor == null ? List.of(getAppend()) : List.of(getAppend(), predecessor);
    }

    /**
     * Returns the group offsets that {@code tasks} need, given the transaction's offsets in each changelog partition.
     *
     * @throws LogException if a first offset is below {@link Origin#minOffset}, because the stored receipt can be the only
     *     evidence of that loss
     */
    public static Map<TopicPartition, PublishedOffset> createOffsets(
            List<TaskOutputs> tasks,
            TransactionId transaction,
            ToLongFunction<TopicPartition> firstOffsets,
            ToLongFunction<TopicPartition> lastOffsets) {
        Map<TopicPartition, PublishedOffset> offsets = new LinkedHashMap<>();
        for (TaskOutputs task : tasks) {
            Origin origin = task.receiptOrigin();
            if (origin != null) {
                long firstOffset = firstOffsets.applyAsLong(task.changelog());
                if (firstOffset < origin.minOffset()) {
                    throw new LogException(
                            task.changelog() + " has lost acknowledged records: it appended at offset " + firstOffset
                                    + "; expected at least " + origin.minOffset(),
                            null);
                }
                offsets.put(
                        task.changelog(),
                        new WriteReceipt(origin, transaction, lastOffsets.applyAsLong(task.changelog()))
                                .encodeOffset());
            }
        }
        return offsets;
    }

    private PublishedOffset encodeOffset() {
        return new PublishedOffset(
                NO_OFFSET,
                PREFIX + origin.changelogId() + ";" + origin.generation()
                        + listAppends().stream().map(Append::encodeFields).collect(Collectors.joining()));
    }

    /** Returns empty for any other metadata. */
    public static Optional<WriteReceipt> decodeOffset(PublishedOffset published) {
        Matcher fields = METADATA_PATTERN.matcher(published.metadata());
        if (!fields.matches()) {
            return Optional.empty();
        }
        Append append = Append.decodeFields(fields, 3);
        Append predecessor = fields.group(6) == null ? null : Append.decodeFields(fields, 6);
        var origin = new Origin(UUID.fromString(fields.group(1)), Long.parseLong(fields.group(2)), 0, predecessor);
        return Optional.of(new WriteReceipt(origin, append.transaction(), append.offset()));
    }
}
