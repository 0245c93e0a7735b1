import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The arguments that all processes of a run share, and its replayable input: one event per task every 5 ms. */
record Run(String mode, String bootstrap, int workerCount, String commitTopic, String outputTopic, long startMs, long durationMs) {
    static final int EVENT_GAP_MS = 5;

    static Run parseArguments(String[] args) {
        if (args.length != 8 || !List.of("direct", "transaction").contains(args[0])) {
            throw new IllegalArgumentException("expected direct|transaction BOOTSTRAP WORKER_INDEX WORKER_COUNT COMMIT_TOPIC"
                    + " OUTPUT_TOPIC START_EPOCH_SECONDS SECONDS, but got " + List.of(args));
        }
        return new Run(args[0], args[1], Integer.parseInt(args[3]), args[4], args[5],
                Long.parseLong(args[6]) * 1000, Long.parseLong(args[7]) * 1000);
    }

    static long getAmount(int task, int eventIndex) {
        return (task * 1_000_003L + eventIndex + 1) * 0x9E3779B97F4A7C15L >>> 48;
    }

    int countEvents(long untilMs) {
        return (int) (Math.max(0, Math.min(durationMs, untilMs - startMs)) / EVENT_GAP_MS);
    }

    int countAllEvents() {
        return countEvents(startMs + durationMs);
    }

    long getArrivalMs(int eventIndex) {
        return startMs + (eventIndex + 1L) * EVENT_GAP_MS;
    }

    /** The key of all records of this run, so that runs can use the same topics in turn. */
    byte[] getKey() {
        return ByteBuffer.allocate(Long.BYTES).putLong(startMs).array();
    }

    boolean containsRecord(ConsumerRecord<byte[], byte[]> record) {
        return Arrays.equals(record.key(), getKey());
    }

    KafkaConsumer<byte[], byte[]> createConsumer() {
        Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed",
                "max.poll.records", "20000", "enable.metrics.push", "false", "allow.auto.create.topics", "false");
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Returns a consumer that is positioned before this run's first record of each task. */
    KafkaConsumer<byte[], byte[]> openReader(String topic, List<Integer> tasks) {
        var consumer = createConsumer();
        List<TopicPartition> partitions = listPartitions(topic, tasks);
        consumer.assign(partitions);
        var endOffsets = consumer.endOffsets(partitions);
        consumer.offsetsForTimes(partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> startMs - 1000)))
                .forEach((partition, first) -> consumer.seek(partition, first == null ? endOffsets.get(partition) : first.offset()));
        return consumer;
    }

    static List<TopicPartition> listPartitions(String topic, List<Integer> tasks) {
        return tasks.stream().map(task -> new TopicPartition(topic, task)).toList();
    }

    /** Groups the tasks by the preferred leader of their output partition. */
    List<Integer> listTasks(int workerIndex) {
        try (var consumer = createConsumer()) {
            List<Integer> tasks = consumer.partitionsFor(outputTopic).stream()
                    .sorted(Comparator.comparingInt((PartitionInfo info) -> info.replicas()[0].id()).thenComparingInt(PartitionInfo::partition))
                    .map(PartitionInfo::partition).toList();
            if (tasks.size() < workerCount) {
                throw new IllegalArgumentException(outputTopic + " has " + tasks.size() + " partitions for " + workerCount + " workers");
            }
            return tasks.subList(tasks.size() * workerIndex / workerCount, tasks.size() * (workerIndex + 1) / workerCount);
        }
    }
}
