package dev.attest.testkit.simulation;

import dev.attest.log.PublishedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The partition of {@code __consumer_offsets} that holds the application's group. Each request is one batch. */
public final class SimulatedOffsetLog {
    private final Map<TopicPartition, PublishedOffset> offsets = new HashMap<>();
    private final UndoLog<SimulatedOffsetLog> batches = new UndoLog<>();

    SimulatedOffsetLog() {}

    /** Returns the argument with which {@link #truncateTo} restores the present offsets. */
    public long getEndOffset() {
        return batches.getEndOffset();
    }

    /** Loses the commits and deletions from {@code offset} on. */
    public void truncateTo(long offset) {
        batches.truncateTo(offset, group -> true);
    }

    /** Deletes all offsets, as {@code offsets.retention.minutes} does. */
    public void expireOffsets() {
        deleteOffsets(partition -> true);
    }

    public Map<TopicPartition, PublishedOffset> getOffsets() {
        return offsets;
    }

    void commitOffsets(Map<TopicPartition, PublishedOffset> committed) {
        appendBatch(committed.keySet());
        offsets.putAll(committed);
    }

    void deleteOffsets(Predicate<TopicPartition> isDeleted) {
        List<TopicPartition> partitions =
                offsets.keySet().stream().filter(isDeleted).toList();
        if (!partitions.isEmpty()) {
            appendBatch(partitions);
            partitions.forEach(offsets::remove);
        }
    }

    private void appendBatch(Iterable<TopicPartition> partitions) {
        Map<TopicPartition, @Nullable PublishedOffset> previous = new HashMap<>();
        partitions.forEach(partition -> previous.put(partition, offsets.get(partition)));
        batches.append(
                this, () -> previous.forEach((partition, offset) -> offsets.compute(partition, (key, lost) -> offset)));
    }
}
