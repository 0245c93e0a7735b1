package dev.attest.program;

import dev.attest.store.InputProgress;
import dev.attest.store.io.RecordCodec;
import java.util.Base64;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a task with ordered stages commits about logical time. A <em>node</em> is an input or a store, under the name that
 * {@link #nameTopic} or {@link #nameStore} gives it. A handler has the node of its timers or windows.
 *
 * @param lastKeys by node, the key of the latest call of its operator
 * @param sources by topic
 * @param stages by topic
 * @param highestTime see {@link TimeReport#highestTime}
 */
public record EventTimeState(
        SortedMap<String, OrderKey> lastKeys,
        SortedMap<String, Source> sources,
        SortedMap<String, Stage> stages,
        LogicalTime highestTime) {
    public static final String ATTRIBUTE_NAME = "event-time";

    /** Lists, with commas, the nodes that the first version with ordered stages has added, until that version has committed its times. */
    public static final String ADDED_NODES_ATTRIBUTE = "stage-added-nodes";

    private static final String STORE_PREFIX = "store ";
    private static final String PARTITION_SEPARATOR = "@";

    public EventTimeState(
            Map<String, OrderKey> lastKeys,
            Map<String, Source> sources,
            Map<String, Stage> stages,
            LogicalTime highestTime) {
        this(new TreeMap<>(lastKeys), new TreeMap<>(sources), new TreeMap<>(stages), highestTime);
    }

    /** No later record of a source partition has a time below {@code maxTimestampMs} or {@code floor}. */
    public record Source(long maxTimestampMs, LogicalTime floor) {}

    /** A task's state as a writer and as the reader of one stage. */
    public record Stage(LogicalTime promise, ReadRange readRange) {}

    /**
     * The records of a stage that waited in memory, and that the next execution reads again. Those from {@code startOffset}
     * to before {@code endOffset} are processed if their key is at most {@code processedKey}.
     *
     * @param endEpoch the leader epoch before {@code endOffset}, or -1. A record of a later one has replaced a lost tail
     */
    public record ReadRange(UUID topicId, long startOffset, long endOffset, int endEpoch, StageKey processedKey) {
        public static final ReadRange EMPTY = new ReadRange(new UUID(0, 0), 0, 0, -1, StageKey.MIN);
    }

    public static String nameTopic(String topic) {
        return "topic ".concat(topic);
    }

    /** Names the entry of {@link #sources} for a partition that has a time of its own. */
    public static String namePartition(TopicPartition partition) {
        return partition.topic() + PARTITION_SEPARATOR + partition.partition();
    }

    /** {@code storeName} is the name in the application's definition. */
    public static String nameStore(String storeName) {
        return STORE_PREFIX.concat(storeName);
    }

    public static boolean isStore(String node) {
        return node.startsWith(STORE_PREFIX);
    }

    public static @Nullable EventTimeState findInProgress(InputProgress progress) {
        String value = progress.attributes().get(ATTRIBUTE_NAME);
        return value == null
                ? null
                : CodecHolder.CODEC.decode(Base64.getDecoder().decode(value));
    }

    public void saveAttribute(Map<String, String> attributes) {
        attributes.put(ATTRIBUTE_NAME, Base64.getEncoder().encodeToString(CodecHolder.CODEC.encode(this)));
    }

    /** Returns this state without the times of the source {@code topic}, which is read from its start again. */
    public EventTimeState removeSource(String topic) {
        EventTimeState copy = new EventTimeState(new TreeMap<>(lastKeys), new TreeMap<>(sources), stages, highestTime);
        copy.lastKeys.remove(nameTopic(topic));
        copy.sources.keySet().removeIf(name -> name.equals(topic) || name.startsWith(topic + PARTITION_SEPARATOR));
        return copy;
    }

    /** Returns whether records of the stage {@code topic} have waited in memory. */
    public boolean hasReadRange(String topic) {
        Stage stage = stages.get(topic);
        return stage != null
                && Math.max(0, stage.readRange().startOffset())
                        < stage.readRange().endOffset();
    }

    /** Returns the {@link #lastKeys} of the stores, by the names of their definitions. */
    public Map<String, OrderKey> getStoreKeys() {
        return lastKeys.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(STORE_PREFIX))
                .collect(Collectors.toMap(
                        entry -> entry.getKey().substring(STORE_PREFIX.length()), Map.Entry::getValue));
    }

    /** Jobs without ordered stages never load it. */
    private static final class CodecHolder {
        static final RecordCodec<EventTimeState> CODEC = new RecordCodec<>(EventTimeState.class);
    }
}
