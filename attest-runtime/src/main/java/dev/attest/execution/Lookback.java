package dev.attest.execution;

import dev.attest.control.ControlRecord;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.program.ExecutionContext;
import dev.attest.program.ProcessingException;
import dev.attest.store.CommitField;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;

/**
 * The input partitions in which a task has not reached its {@link StartPosition}. A start is a finished {@link HandoverState
 * handover}, so recovery expects no results before it. A recovery can extend a handover, so this field keeps the lookback's end.
 *
 * @param ends by the {@linkplain InputNames name} of the partition
 */
public record Lookback(SortedMap<String, End> ends) {
    private static final CommitField<Lookback> FIELD = new CommitField<>(16, Lookback.class);

    /** The start offset of a partition, and the offset at which the lookback follows its extension. */
    public record End(UUID topicId, long offset, Optional<Long> extensionEndOffset) {}

    /** Returns {@code progress} with the positions of {@code start} for {@code task}, unless that has begun to read the topic. */
    public static InputProgress applyStart(
            InputProgress progress, ControlRecord.InputStart start, int task, int taskCount) {
        if (progress.positions().keySet().stream().map(InputNames::getTopic).anyMatch(start.topic()::equals)) {
            return progress;
        }
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        SortedMap<String, End> ends = readEnds(progress);
        for (int partition = task; partition < start.partitions().size(); partition += taskCount) {
            String name = InputNames.formatName(new TopicPartition(start.topic(), partition), task);
            OffsetRange lookback = start.partitions().get(partition);
            long firstOffset = start.getFirstOffset(partition);
            positions.put(name, new InputPosition(firstOffset, -1));
            new HandoverState(firstOffset, lookback.end(), true).saveAttribute(name, attributes);
            ends.put(name, new End(start.topicId(), lookback.end(), Optional.of(lookback.start())));
        }
        return replaceField(progress.withPositions(positions).withAttributes(attributes), ends);
    }

    /** Returns whether the task with {@code progress} has unread records before the start of an input. */
    public static boolean isPending(InputProgress progress) {
        return progress.fields().findField(FIELD.tag()) != null;
    }

    /** Returns the offsets of the lookback of the partition {@code name}. Those below it belong to its extension. */
    static OffsetRange getOffsets(ExecutionContext context, String name) {
        End end = readEnds(context.progress()).get(name);
        return end != null && end.topicId.equals(getTopicId(context, name))
                ? new OffsetRange(end.extensionEndOffset.orElse(0L), end.offset)
                : new OffsetRange(0, 0);
    }

    /** Throws {@link ProcessingException} if the partition {@code name} was replaced during its lookback, whose end is then unknown. */
    static void checkTopicId(ExecutionContext context, String name) {
        End end = readEnds(context.progress()).get(name);
        if (end != null
                && context.progress().positions().containsKey(name)
                && !end.topicId.equals(getTopicId(context, name))) {
            throw ProcessingException.createRefusal(
                    "input " + name + " was replaced before the task had reached its start position."
                            + " Run 'attest reset', and start the application again");
        }
    }

    private static UUID getTopicId(ExecutionContext context, String name) {
        return Destination.describeTopic(context, InputNames.getTopic(name)).id();
    }

    /** Returns {@code progress} without the lookbacks that it has passed. */
    static InputProgress removePassed(InputProgress progress) {
        return isPending(progress) ? replaceField(progress, readEnds(progress)) : progress;
    }

    private static InputProgress replaceField(InputProgress progress, SortedMap<String, End> ends) {
        ends.entrySet().removeIf(end -> {
            InputPosition position = progress.positions().get(end.getKey());
            return position == null || position.offset() >= end.getValue().offset;
        });
        return ends.isEmpty()
                ? progress.withFields(progress.fields().withoutField(FIELD.tag()))
                : progress.withField(FIELD, new Lookback(ends));
    }

    private static SortedMap<String, End> readEnds(InputProgress progress) {
        Lookback lookback = progress.findField(FIELD);
        return lookback == null ? new TreeMap<>() : new TreeMap<>(lookback.ends);
    }
}
