package dev.attest.migration;

import dev.attest.control.ControlRecord;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.store.io.RecordCodec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The input of an exported application after a cut-over to a new topic. Nothing processes it any more, so a payment that
 * arrives there would get no result.
 *
 * @param endOffsets by partition, the offset below which each payment is in the backup or was reported
 */
public record RetiredInput(String topic, String topicId, List<Long> endOffsets) {
    static final RecordCodec<RetiredInput> CODEC = new RecordCodec<>(RetiredInput.class);

    static RetiredInput fromStableOffsets(TopicView topic) {
        return new RetiredInput(
                topic.name(),
                topic.id().toString(),
                Arrays.stream(topic.fetchOffsets(Cluster.Bound.STABLE_OFFSET))
                        .boxed()
                        .toList());
    }

    /** Returns the input that the cut-over of {@code applicationId} has retired. */
    public static Optional<RetiredInput> findRecord(Cluster cluster, String applicationId) {
        return ImportHistory.readHistory(cluster, applicationId).findRetiredInput();
    }

    /** Describes what {@code partition} has had from {@code offset} on, unless that is only markers and aborted records. */
    static Optional<String> describeRecords(TopicView topic, int partition, long offset, OffsetRange stable) {
        // A task need not pass the transaction marker after its last payment.
        if (stable.start() > offset + 1) {
            return Optional.of("deleted records");
        }
        return topic.hasRecord(partition, offset, stable.end())
                ? Optional.of("payments that the totals would lack, up to offset " + stable.end())
                : Optional.empty();
    }

    /**
     * Halts the tasks whose totals lack new payments of the topic, and then records those payments as reported. Returns the
     * value for the next check, or nothing once the topic or this record is deleted.
     */
    public Optional<RetiredInput> haltAffectedTasks(Cluster cluster, String applicationId) {
        TopicView view = cluster.findTopic(topic)
                .filter(found -> found.id().toString().equals(topicId))
                .orElse(null);
        if (view == null) {
            return Optional.empty();
        }
        List<Long> stableOffsets = fromStableOffsets(view).endOffsets;
        if (stableOffsets.equals(endOffsets)) {
            return Optional.of(this);
        }
        try (Log log = cluster.openLog(applicationId)) {
            // Another worker can have reported the payments.
            ImportHistory history = ImportHistory.readHistory(cluster, applicationId);
            List<Long> reported =
                    history.findRetiredInput().map(RetiredInput::endOffsets).orElse(null);
            if (reported == null) {
                return Optional.empty();
            }
            ApplicationMetadata metadata = ApplicationMetadata.readControlTopic(cluster, log, applicationId);
            int taskCount = metadata.getTaskCount(applicationId);
            // A partitioner that takes a hash modulo the partition count preserves the remainder modulo this number.
            int modulus = BigInteger.valueOf(taskCount)
                    .gcd(BigInteger.valueOf(view.partitionCount()))
                    .intValue();
            SortedMap<Integer, String> findingsByTask = new TreeMap<>();
            List<Long> nextOffsets = new ArrayList<>();
            for (int partition = 0; partition < view.partitionCount(); partition++) {
                long offset = partition < reported.size() ? reported.get(partition) : 0;
                long endOffset = stableOffsets.get(partition);
                if (endOffset > offset
                        && describeRecords(
                                        view,
                                        partition,
                                        offset,
                                        new OffsetRange(
                                                view.fetchRange(partition).start(), endOffset))
                                .isPresent()) {
                    List<Integer> tasks = IntStream.iterate(
                                    partition % modulus, task -> task < taskCount, task -> task + modulus)
                            .boxed()
                            .toList();
                    String finding = view.getPartition(partition) + " from offset " + offset + " to " + endOffset;
                    if (tasks.stream()
                            .anyMatch(task -> metadata.control().getTask(task).halt() != null)) {
                        // The report would replace the reason of that halt, so it follows the resume.
                        endOffset = offset;
                    } else {
                        tasks.forEach(
                                task -> findingsByTask.merge(task, finding, (first, second) -> first + ", " + second));
                    }
                }
                nextOffsets.add(endOffset);
            }
            ApplicationFence.appendHalts(
                    cluster,
                    log,
                    applicationId,
                    findingsByTask.entrySet().stream()
                            .map(
                                    task -> new ControlRecord.Halt(
                                            task.getKey(),
                                            "the former input has received payments after the cut-over, which have no result: "
                                                    + task.getValue()
                                                    + ". Move their producer to the new input, copy those payments there, and run 'attest recover resume'")));
            RetiredInput next = new RetiredInput(topic, topicId, nextOffsets);
            if (!nextOffsets.equals(reported)) {
                history.writeRetiredInput(log, next);
            }
            return Optional.of(next);
        }
    }
}
