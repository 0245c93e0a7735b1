package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.runtime.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds the outcome of a completed transaction, and its record count in one output, in growing tails of several changelog partitions. */
final class CommitMarkerLookup {
    private static final int SPAN_FACTOR = 16;

    /** Several hours of commits at the default commit interval. */
    private static final long MAX_OFFSET_COUNT = 1 << 20;

    private record Tail(TopicPartition partition, long offsetCount) {}

    private final ChangelogAccess changelog;
    private final TransactionId transaction;
    private final TopicPartition output;
    private final Queue<Tail> tails = new ArrayDeque<>();
    private @Nullable Request<OffsetRange> offsets;
    private @Nullable TransactionScan scan;
    private boolean isCommitted;
    private OptionalLong recordCount = OptionalLong.empty();

    CommitMarkerLookup(
            ChangelogAccess changelog, TransactionId transaction, TopicPartition output, List<Integer> tasks) {
        this.output = output;
        this.changelog = changelog;
        this.transaction = transaction;
        tasks.forEach(task ->
                tails.add(new Tail(new TopicPartition(changelog.partition().topic(), task), SPAN_FACTOR)));
    }

    /** Advances the lookup, and returns whether it has ended. */
    boolean poll() {
        while (!tails.isEmpty()) {
            if (!pollTail(tails.element())) {
                return false;
            }
        }
        return true;
    }

    private boolean pollTail(Tail tail) {
        if (offsets == null) {
            offsets = new Request<>(
                    "find the offsets of " + tail.partition(),
                    changelog.scheduling(),
                    () -> changelog.log().getOffsets(tail.partition()));
        }
        if (!offsets.poll()) {
            return false;
        }
        OffsetRange range = offsets.getResult();
        long startOffset = Math.max(range.start(), range.end() - tail.offsetCount());
        if (scan == null) {
            scan = new TransactionScan(
                    changelog,
                    transaction,
                    new OutputIndex.Range(tail.partition(), startOffset, 0, 0),
                    record -> readIndex(tail.partition(), record));
        }
        if (!scan.poll()) {
            return false;
        }
        tails.remove();
        if (scan.isCertain()) {
            isCommitted = scan.hasMarker(BatchHeader.Kind.COMMIT);
            // A task of the transaction has no range for an output to which it wrote nothing.
            if (!isCommitted || recordCount.isPresent()) {
                tails.clear();
            }
        } else if (startOffset > range.start() && tail.offsetCount() < MAX_OFFSET_COUNT) {
            tails.add(new Tail(tail.partition(), tail.offsetCount() * SPAN_FACTOR));
        }
        offsets = null;
        scan = null;
        return true;
    }

    private void readIndex(TopicPartition partition, ConsumerRecord<byte[], byte[]> record) {
        OutputIndex index = OutputIndex.decodeRecord(partition, record.key(), record.value());
        if (index != null) {
            for (OutputIndex.Range range : index.ranges()) {
                if (range.partition().equals(output)) {
                    recordCount = OptionalLong.of(range.getTotalRecordCount());
                }
            }
        }
    }

    /** Returns how many records the transaction wrote to the output, if an {@link OutputIndex} states it. */
    OptionalLong getRecordCount() {
        return recordCount;
    }

    TransactionId getTransaction() {
        return transaction;
    }

    /** Returns whether a changelog has a record of the transaction and then a commit marker, after {@link #poll} has returned true. */
    boolean isCommitted() {
        return isCommitted;
    }
}
