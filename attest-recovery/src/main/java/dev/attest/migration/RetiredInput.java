package dev.attest.migration;

import dev.attest.control.ControlRecord;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportLedger;
import dev.attest.payments.Payments;
import dev.attest.store.io.RecordCodec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The input of an exported application after a cut-over to a new topic. Nothing processes it any more, so a payment that
 * arrives there would get no result.
 *
 * @param endOffsets by partition, the offset below which each payment is in the backup or was reported
 */
public record RetiredInput(String topic, String topicId, List<Long> endOffsets) {
    static final RecordCodec<RetiredInput> CODEC = new RecordCodec<>(RetiredInput.class);

    /** Its value is the number of properties that hold the encoded record, which can exceed the limit of one. */
    private static final String PROPERTY = "retired-input";

    static RetiredInput fromStableOffsets(TopicView topic) {
        return new RetiredInput(
                topic.name(),
                topic.id().toString(),
                Arrays.stream(topic.fetchOffsets(Cluster.Bound.STABLE_OFFSET))
                        .boxed()
                        .toList());
    }

    /** Returns the input that a cut-over has retired, from the {@code properties} of task 0's {@link ImportLedger}. */
    public static Optional<RetiredInput> findInProperties(Map<String, String> properties) {
        return Optional.ofNullable(properties.get(PROPERTY))
                .map(partCount -> IntStream.range(0, Integer.parseInt(partCount))
                        .mapToObj(index -> properties.get(PROPERTY + "/" + index))
                        .collect(Collectors.joining()))
                .map(RetiredInput::decodeText);
    }

    static RetiredInput decodeText(String text) {
        return CODEC.decode(Base64.getUrlDecoder().decode(text));
    }

    String encodeText() {
        return Base64.getUrlEncoder().encodeToString(CODEC.encode(this));
    }

    /** Returns the topic, unless it was deleted. */
    Optional<TopicView> findTopic(Cluster cluster) {
        return cluster.findTopic(topic).filter(found -> found.id().toString().equals(topicId));
    }

    /** Returns this value with the offsets up to which {@code history} has reported payments. */
    RetiredInput withReportedOffsets(ImportHistory history) {
        return history.findRetiredInput()
                .filter(recorded -> recorded.topicId.equals(topicId))
                .orElse(this);
    }

    /** Returns the request that commits this value in a task's state, where it outlasts the control topic. */
    ImportBatch createRequest() {
        String text = encodeText();
        ImportBatch batch = new ImportBatch();
        int partCount = 0;
        for (int start = 0; start < text.length(); start += Payments.MAX_ID_BYTES) {
            batch.addProperty(
                    PROPERTY + "/" + partCount++,
                    text.substring(start, Math.min(text.length(), start + Payments.MAX_ID_BYTES)));
        }
        batch.addProperty(PROPERTY, Integer.toString(partCount));
        return batch;
    }

    static ImportBatch createRemoval() {
        ImportBatch batch = new ImportBatch();
        batch.addProperty(PROPERTY, ImportLedger.REMOVED);
        return batch;
    }

    /** Describes what {@code partition} has had from {@code offset} on, unless that is only markers and aborted records. */
    static Optional<String> describeRecords(TopicView topic, int partition, long offset, OffsetRange stable) {
        if (stable.start() > offset) {
            return Optional.of("deleted records");
        }
        return topic.hasRecord(partition, offset, stable.end())
                ? Optional.of("payments that the totals would lack, up to offset " + stable.end())
                : Optional.empty();
    }

    /**
     * Halts the tasks whose totals lack new payments of the topic, and then records those payments as reported. Returns the
     * value for the next check, or nothing once the topic is deleted. A loss of the control topic can repeat a report.
     */
    public Optional<RetiredInput> haltAffectedTasks(Cluster cluster, String applicationId) {
        TopicView view = findTopic(cluster).orElse(null);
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
            List<Long> reported = withReportedOffsets(history).endOffsets;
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
