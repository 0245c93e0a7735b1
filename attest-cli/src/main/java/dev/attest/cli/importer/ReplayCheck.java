package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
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
        consumer = RangeReader.createConsumer(connection);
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

    @Override
    public void close() {
        try (status) {
            consumer.close();
        }
    }
}
