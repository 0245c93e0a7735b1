package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.ConfigurationException;
import dev.attest.config.KafkaScope;
import dev.attest.log.OffsetRange;
import dev.attest.payments.ImportContent;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Tells whether the tasks could take over from the old system now. */
final class ReplayCheck implements AutoCloseable {
    private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(2);

    private final InputOffsets input;
    private final StatusSource status;
    private final StallFilter stalls = new StallFilter();
    private final KafkaConsumer<byte[], byte[]> consumer;

    ReplayCheck(ConnectionOptions connection, InputOffsets input) {
        this.input = input;
        status = new StatusSource(connection.createConfig());
        Map<String, Object> settings = connection.getClientProperties(KafkaScope.CONSUMER);
        settings.putAll(Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false));
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Returns the state of a task that is not running or is stalled, or null. */
    @Nullable
    String findStalledTask() {
        List<String> stalled = status.readStatus().tasks().stream()
                .filter(task -> stalls.isStalled(task.partition(), task.stall()) || !task.isRunning())
                .map(task -> "task " + task.partition() + " is " + task.phase()
                        + (task.stall() == null ? "" : ": " + task.stall().detail()))
                .toList();
        return stalled.isEmpty() ? null : stalled.get(0);
    }

    /**
     * Returns the number of offsets from {@code actual} to {@code expected}, or 0 if they hold only markers and aborted
     * records, which a task need not pass.
     */
    long measureLag(long[] actual, long[] expected) {
        Set<TopicPartition> unread = input.listPartitions().stream()
                .filter(partition -> actual[partition.partition()] < expected[partition.partition()])
                .collect(Collectors.toCollection(HashSet::new));
        long lag = unread.stream()
                .mapToLong(partition -> expected[partition.partition()] - actual[partition.partition()])
                .sum();
        consumer.assign(unread);
        consumer.resume(unread);
        unread.forEach(partition -> consumer.seek(partition, actual[partition.partition()]));
        long deadlineNs = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
        while (!unread.isEmpty() && System.nanoTime() - deadlineNs < 0) {
            for (var record : consumer.poll(Duration.ofMillis(20))) {
                if (record.offset() < expected[record.partition()]) {
                    return lag;
                }
            }
            List<TopicPartition> finished = unread.stream()
                    .filter(partition -> consumer.position(partition) >= expected[partition.partition()])
                    .toList();
            consumer.pause(finished);
            finished.forEach(unread::remove);
            if (!finished.isEmpty()) {
                deadlineNs = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
            }
        }
        return unread.isEmpty() ? 0 : lag;
    }

    /** Returns whether {@code range} of an import topic has rows, or has records that are deleted. */
    boolean mayHaveRows(TopicPartition partition, OffsetRange range) {
        if (consumer.partitionsFor(partition.topic()).size() <= partition.partition()
                || consumer.beginningOffsets(List.of(partition)).getOrDefault(partition, 0L) > range.start()
                || consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L) < range.end()) {
            return true;
        }
        consumer.assign(List.of(partition));
        consumer.seek(partition, range.start());
        while (consumer.position(partition) < range.end()) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                if (record.offset() < range.end() && record.value() != null && ImportContent.hasRows(record.value())) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Throws if a replayed total differs from the results that the exported application has written to {@code outputTopic}.
     * Then raises {@code finalOffsets} past those results, which its consumer group can trail.
     */
    void compareResults(
            TaskReports tasks,
            List<SnapshotPosition> positions,
            String outputTopic,
            long[] finalOffsets,
            PrintWriter output) {
        output.println("Comparing the replayed totals with the results in topic " + outputTopic);
        try {
            var comparison =
                    new ResultComparison(consumer, tasks, input.description().name());
            comparison.compareTasks(positions, outputTopic);
            comparison.advanceOffsets(finalOffsets);
        } catch (AuthorizationException e) {
            throw new ConfigurationException("The comparison needs the ACL Read on topic " + outputTopic, e);
        }
    }

    @Override
    public void close() {
        try (status) {
            consumer.close();
        }
    }
}
