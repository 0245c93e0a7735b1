package dev.attest.audit;

import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.store.FeatureLevel;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * States that the results of a task's transactions below the changelog offset {@code position} were present and committed.
 * That stays true whoever writes it, so it is appended outside any transaction, as records that each have some anchors. Those
 * also bound later results, so they must have been read before any successor's barrier.
 *
 * @param electionCount a {@link PartitionMonitor#getElectionCount} from before every later transaction
 * @param anchorCount the number of anchors in all records of this checkpoint
 * @param releaseLevel the highest feature level that the writer supports. 0.4.0 does not write it
 */
record AuditCheckpoint(
        UUID changelogId,
        long position,
        AuditedEpochs epochs,
        long electionCount,
        int anchorCount,
        List<Output> outputs,
        Optional<Integer> releaseLevel) {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] KEY = "audit".getBytes(StandardCharsets.UTF_8);
    private static final RecordCodec<AuditCheckpoint> CODEC = new RecordCodec<>(AuditCheckpoint.class);

    /** The anchors of one topic, by partition. The hash of its name shows whether a topic with another ID has replaced it. */
    record Output(int nameHash, UUID topicId, boolean isManaged, SortedMap<Integer, Anchor> anchors) {
        Output withAnchors(SortedMap<Integer, Anchor> value) {
            return new Output(nameHash, topicId, isManaged, value);
        }
    }

    /**
     * The audited results in one partition. They are intact while {@code leaderEpoch} ends at or after {@code endOffset}.
     *
     * @param endOffset above their records and markers, or 0 if there are none
     * @param changelogEnd above the last transaction that wrote there
     * @param highWatermark at or below the results of each transaction that follows the checkpoint's records
     * @param writeEpoch at or below the leader epoch of the last results. A replica without it can have other records at their offsets
     */
    record Anchor(int leaderEpoch, long endOffset, long changelogEnd, long highWatermark, int writeEpoch) {
        static final Anchor NONE = new Anchor(0, 0, 0, -1, 0);
    }

    static AuditCheckpoint create(
            UUID changelogId, long position, AuditedEpochs epochs, long electionCount, List<Output> outputs) {
        return new AuditCheckpoint(
                changelogId,
                position,
                epochs,
                electionCount,
                countAnchors(outputs),
                outputs,
                Optional.of(FeatureLevel.LATEST.getNumber()));
    }

    private static int countAnchors(List<Output> outputs) {
        return outputs.stream().mapToInt(output -> output.anchors().size()).sum();
    }

    Stream<Output> streamOutputs(String topic) {
        return outputs.stream().filter(output -> output.nameHash() == topic.hashCode());
    }

    /** Returns {@link Anchor#NONE} if the checkpoint lacks {@code partition}. */
    Anchor findAnchor(TopicPartition partition) {
        return streamOutputs(partition.topic())
                .flatMap(output -> Stream.ofNullable(output.anchors().get(partition.partition())))
                .findFirst()
                .orElse(Anchor.NONE);
    }

    /** Returns whether an owner wrote it without knowing {@code partition}, which was added later or is another version's output. */
    boolean omitsPartition(TopicPartition partition) {
        return !epochs.equals(AuditedEpochs.NONE) && findAnchor(partition).highWatermark() < 0;
    }

    /** Returns whether an owner wrote it whose version of the job cannot write to {@code topic}. */
    boolean omitsTopic(String topic) {
        return !epochs.equals(AuditedEpochs.NONE)
                && streamOutputs(topic).findAny().isEmpty();
    }

    /**
     * Returns whether the {@link TruncationAudit} has kept the indexes of all results in {@code partition} from its anchor on. The
     * workers of 0.4.0 delete them without regard to another task's checkpoint.
     */
    boolean retainsIndexes(TopicPartition partition) {
        return releaseLevel.isPresent() && !omitsPartition(partition);
    }

    /** Appends the checkpoint in order, as records of at most {@code maxRecordBytes}. It is not repeated after a failure. */
    CompletableFuture<Void> appendTo(Log log, TopicPartition changelog, int maxRecordBytes) {
        byte[] fields = CODEC.encode(this);
        byte[] value = ByteBuffer.allocate(1 + fields.length)
                .put((byte) FORMAT_VERSION)
                .put(fields)
                .array();
        if (KEY.length + value.length <= maxRecordBytes || countAnchors(outputs) <= 1) {
            return log.append(changelog, KEY.clone(), value).thenAccept(offset -> {});
        }
        List<Output> parts = outputs;
        if (outputs.size() == 1) {
            Output only = outputs.get(0);
            int middle = (only.anchors().firstKey() + only.anchors().lastKey() + 1) / 2;
            parts = List.of(
                    only.withAnchors(only.anchors().headMap(middle)),
                    only.withAnchors(only.anchors().tailMap(middle)));
        }
        return EvidenceReader.runAll(
                parts, part -> withOutputs(List.of(part)).appendTo(log, changelog, maxRecordBytes));
    }

    /** Returns null for any other record. */
    static @Nullable AuditCheckpoint decodePart(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = record.value();
        if (!Arrays.equals(record.key(), KEY) || value == null || value.length == 0) {
            return null;
        } else if (value[0] != FORMAT_VERSION) {
            throw new LogException(
                    "the audit checkpoint at offset " + record.offset() + " of " + record.topic()
                            + " has format version " + value[0] + ", but this release reads " + FORMAT_VERSION,
                    null);
        }
        try {
            return CODEC.decode(Arrays.copyOfRange(value, 1, value.length));
        } catch (CorruptionException e) {
            return null;
        }
    }

    /** Returns the checkpoints of which {@code parts} has all anchors, in their order. */
    static Stream<AuditCheckpoint> joinParts(Collection<AuditCheckpoint> parts) {
        Map<AuditCheckpoint, Map<UUID, Output>> outputsByCheckpoint = new LinkedHashMap<>();
        for (AuditCheckpoint part : parts) {
            var joined = outputsByCheckpoint.computeIfAbsent(part.withOutputs(List.of()), key -> new LinkedHashMap<>());
            part.outputs()
                    .forEach(output -> joined.computeIfAbsent(
                                    output.topicId(), id -> output.withAnchors(new TreeMap<>()))
                            .anchors()
                            .putAll(output.anchors()));
        }
        return outputsByCheckpoint.entrySet().stream()
                .map(entry ->
                        entry.getKey().withOutputs(List.copyOf(entry.getValue().values())))
                .filter(joined -> countAnchors(joined.outputs()) >= joined.anchorCount());
    }

    private AuditCheckpoint withOutputs(List<Output> value) {
        return new AuditCheckpoint(changelogId, position, epochs, electionCount, anchorCount, value, releaseLevel);
    }
}
