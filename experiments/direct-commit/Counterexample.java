import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Replays the model's traces: an owner commits event 1 and pauses before publishing it, its successor publishes events 1
 * and 2, and the owner resumes. The argument is the bootstrap address of a disposable cluster with at least two brokers,
 * whose producer.id.expiration.ms this program changes. Exits with 1 unless every outcome is the model's.
 */
public final class Counterexample {
    private static final long HOUR_MS = 3_600_000;

    private enum Scenario {
        PAUSE(24 * HOUR_MS, Long.MAX_VALUE, false),
        DELETION(24 * HOUR_MS, Long.MAX_VALUE, false),
        DELETION_AND_NEW_REPLICA_WITH_AGE_LIMIT(24 * HOUR_MS, HOUR_MS, true),
        EXPIRY(7000, Long.MAX_VALUE, true),
        EXPIRY_WITH_AGE_LIMIT(7000, 3000, false);

        final long expirationMs;
        final long maxAgeMs;
        final boolean isDuplicateExpected;

        Scenario(long expirationMs, long maxAgeMs, boolean isDuplicateExpected) {
            this.expirationMs = expirationMs;
            this.maxAgeMs = maxAgeMs;
            this.isDuplicateExpected = isDuplicateExpected;
        }
    }

    public static void main(String[] args) throws Exception {
        boolean isAsExpected = true;
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
            for (Scenario scenario : Scenario.values()) {
                isAsExpected &= runScenario(admin, args[0], scenario).equals(scenario.isDuplicateExpected ? List.of(0, 1, 2, 1) : List.of(0, 1, 2));
            }
        }
        System.exit(isAsExpected ? 0 : 1);
    }

    private static List<Integer> runScenario(Admin admin, String bootstrap, Scenario scenario) throws Exception {
        long startMs = System.currentTimeMillis();
        Run run = new Run("direct", bootstrap, 1, "commits-" + startMs, "outputs-" + startMs, startMs, 0);
        var output = new TopicPartition(run.outputTopic(), 0);
        List<Integer> brokerIds = admin.describeCluster().nodes().get().stream().map(node -> node.id()).toList();
        var expiration = new AlterConfigOp(new ConfigEntry("producer.id.expiration.ms", "" + scenario.expirationMs), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(expiration))).all().get();
        Map<String, String> config = Map.of("min.insync.replicas", "1", "message.timestamp.before.max.ms", "" + scenario.maxAgeMs);
        for (String topic : List.of(run.commitTopic(), run.outputTopic())) {
            admin.createTopics(List.of(new NewTopic(topic, Map.of(0, brokerIds.subList(0, 1))).configs(config))).all().get();
            run.openReader(topic, List.of(0)).close();
        }

        var reader = run.openReader(run.outputTopic(), List.of(0));
        var owner = new DirectOwner(new CommitLog(run, List.of(0)));
        var successor = new DirectOwner(new CommitLog(run, List.of(0)));
        owner.acquireTasks();
        owner.commitEvents(1);
        Map<Integer, Commit> delayed = owner.appendCommits(2);
        successor.acquireTasks();
        successor.commitEvents(3);
        List<Integer> eventIndexes = readEventIndexes(reader, output);

        if (scenario == Scenario.DELETION || scenario == Scenario.DELETION_AND_NEW_REPLICA_WITH_AGE_LIMIT) {
            admin.deleteRecords(Map.of(output, RecordsToDelete.beforeOffset(3))).all().get();
        }
        if (scenario == Scenario.DELETION_AND_NEW_REPLICA_WITH_AGE_LIMIT) {
            // The partition moves back because BatchWriter follows no change of leader.
            for (int brokerId : List.of(brokerIds.get(1), brokerIds.get(0))) {
                admin.alterPartitionReassignments(Map.of(output, Optional.of(new NewPartitionReassignment(List.of(brokerId))))).all().get();
                waitUntil(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
                reader.endOffsets(List.of(output));
            }
        }
        if (scenario == Scenario.EXPIRY || scenario == Scenario.EXPIRY_WITH_AGE_LIMIT) {
            waitUntil(() -> !hasProducerState(admin, output));
        }
        boolean hadProducerState = hasProducerState(admin, output);
        String response = "acknowledged";
        try {
            owner.publishOutputs(delayed);
        } catch (KafkaException e) {
            response = e.getClass().getSimpleName();
        }
        eventIndexes.addAll(readEventIndexes(reader, output));
        System.out.println(scenario + ": producer_state=" + hadProducerState + " delayed_batch=" + response + " outputs=" + eventIndexes);
        return eventIndexes;
    }

    private static boolean hasProducerState(Admin admin, TopicPartition partition) throws Exception {
        return !admin.describeProducers(List.of(partition)).partitionResult(partition).get().activeProducers().isEmpty();
    }

    private static List<Integer> readEventIndexes(KafkaConsumer<byte[], byte[]> reader, TopicPartition partition) {
        List<Integer> eventIndexes = new ArrayList<>();
        long endOffset = reader.endOffsets(List.of(partition)).get(partition);
        while (reader.position(partition) < endOffset) {
            reader.poll(Duration.ofMillis(100)).forEach(record -> eventIndexes.add(ByteBuffer.wrap(record.value()).getInt()));
        }
        return eventIndexes;
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        for (int attemptCount = 0; !condition.call(); attemptCount++) {
            if (attemptCount == 120) {
                throw new IllegalStateException("the condition is still false after 120 attempts");
            }
            Thread.sleep(500);
        }
    }
}
