import com.sun.tools.attach.VirtualMachine;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import sun.misc.Signal;

/** The Kafka clients of {@code run_node.py}. Each prints lines that begin with a record type and an epoch time in ms. */
public final class Probe {
    private static final int PARTITION_COUNT = Integer.getInteger("partition.count", 2048);
    private static final long WINDOW_MS = 5_000;

    public static void main(String[] arguments) throws Exception {
        String target = arguments[1];
        switch (arguments[0]) {
            case "create" -> createTopics(target, Integer.parseInt(arguments[2]));
            case "trim-imports" -> trimImports(target, arguments[2]);
            case "move-logs" -> moveLogs(target, arguments[2], arguments[3]);
            case "set-config" -> setTopicConfig(target, arguments[2], arguments[3], arguments[4]);
            case "free-space" -> printFreeSpace(target);
            case "replicas" -> printReplicas(target);
            case "plain" -> measurePlainClients(target);
            case "broker" -> printRequestTimes(target);
            case "check" -> checkResults(
                    target, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]));
            default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
        }
    }

    /** Deletes all topics first. A {@code groupSize} of 0 leaves the replicas to Kafka; otherwise they stay in groups of brokers. */
    private static void createTopics(String server, int groupSize) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server, "default.api.timeout.ms", 120_000))) {
            var names = admin.listTopics().names().get();
            if (!names.isEmpty()) {
                admin.deleteTopics(names).all().get();
                Thread.sleep(15_000);
            }
            int brokerCount = admin.describeCluster().nodes().get().size();
            int size = groupSize == 0 ? brokerCount : groupSize;
            if (groupSize > 0) {
                createTransactionLog(admin, brokerCount, groupSize);
            }
            for (String name : List.of("payments", "probe")) {
                int count = name.equals("probe") ? brokerCount : PARTITION_COUNT;
                Map<Integer, List<Integer>> replicas = new HashMap<>();
                for (int partition = 0; partition < count; partition++) {
                    int leader = partition % brokerCount;
                    int first = leader - leader % size;
                    replicas.put(partition, IntStream.range(0, 3).mapToObj(step -> first + (leader + step) % size).toList());
                }
                admin.createTopics(List.of(groupSize == 0 ? new NewTopic(name, count, (short) 3) : new NewTopic(name, replicas)))
                        .all()
                        .get();
                ClusterAdmin.waitForLeaders(admin, name, count);
            }
            ClusterAdmin.createAlignedTopic(admin, "merchant-totals", "payments");
        }
    }

    /** Keeps consecutive partitions in one group of brokers. The brokers' setting must be twice {@code brokerCount} partitions. */
    private static void createTransactionLog(Admin admin, int brokerCount, int groupSize) throws Exception {
        String name = "__transaction_state";
        if (admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get().contains(name)) {
            return;
        }
        Map<Integer, List<Integer>> replicas = new HashMap<>();
        for (int partition = 0; partition < 2 * brokerCount; partition++) {
            int first = partition / (2 * groupSize) * groupSize;
            int leader = partition % groupSize;
            replicas.put(partition, IntStream.range(0, 3).mapToObj(step -> first + (leader + step) % groupSize).toList());
        }
        var settings = Map.of("cleanup.policy", "compact", "compression.type", "uncompressed", "min.insync.replicas", "2");
        admin.createTopics(List.of(new NewTopic(name, replicas).configs(settings))).all().get();
    }

    /** For brokers with two log directories: gives the changelog one of them, and the input, output and import topics the other. */
    private static void moveLogs(String server, String changelogDirectory, String otherDirectory) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            Map<TopicPartitionReplica, String> directories = new HashMap<>();
            admin.describeTopics(admin.listTopics().names().get()).allTopicNames().get().forEach((name, topic) -> {
                if (topic.partitions().size() == PARTITION_COUNT) {
                    topic.partitions().forEach(partition -> partition.replicas().forEach(node -> directories.put(
                            new TopicPartitionReplica(name, partition.partition(), node.id()),
                            name.endsWith("-changelog") ? changelogDirectory : otherDirectory)));
                }
            });
            admin.alterReplicaLogDirs(directories).all().get();
        }
    }

    /** Prints the least, the mean and the most free MB of each log directory. */
    private static void printFreeSpace(String server) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            var ids = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
            Map<String, LongSummaryStatistics> statistics = new HashMap<>();
            admin.describeLogDirs(ids).allDescriptions().get().values().forEach(directories -> directories.forEach((path, directory) ->
                    statistics.computeIfAbsent(path, absent -> new LongSummaryStatistics()).accept(directory.usableBytes().orElse(0) >> 20)));
            statistics.forEach((path, free) -> System.out.println("FREE " + System.currentTimeMillis() + " " + path + " "
                    + free.getMin() + " " + Math.round(free.getAverage()) + " " + free.getMax()));
        }
    }

    private static void setTopicConfig(String server, String topic, String name, String value) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change))).all().get();
        }
    }

    /** Deletes the import records that the workers have committed, so that the brokers' disks hold the changelog. */
    private static void trimImports(String server, String applicationId) throws Exception {
        // Kafka never deletes a partition's last segment for its start offset.
        setTopicConfig(server, applicationId + "-import", "segment.bytes", "" + (8 << 20));
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            while (true) {
                Thread.sleep(10_000);
                try {
                    deleteAppliedImports(admin, applicationId);
                } catch (ExecutionException e) {
                    System.out.println("FAILURE " + System.currentTimeMillis() + " " + e);
                }
            }
        }
    }

    /** Prints the applied batches, the sent batches, and the largest backlog of a partition. */
    private static void deleteAppliedImports(Admin admin, String applicationId) throws Exception {
        Map<TopicPartition, RecordsToDelete> deletions = new HashMap<>();
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        admin.listConsumerGroupOffsets(applicationId).partitionsToOffsetAndMetadata().get().forEach((partition, offset) -> {
            if (partition.topic().endsWith("-import")) {
                deletions.put(partition, RecordsToDelete.beforeOffset(offset.offset()));
                request.put(partition, OffsetSpec.latest());
            }
        });
        admin.deleteRecords(deletions);
        long applied = deletions.values().stream().mapToLong(RecordsToDelete::beforeOffset).sum();
        var backlogs = admin.listOffsets(request).all().get().entrySet().stream()
                .mapToLong(end -> end.getValue().offset() - deletions.get(end.getKey()).beforeOffset())
                .summaryStatistics();
        System.out.println("IMPORT " + System.currentTimeMillis() + " " + applied + " " + (applied + backlogs.getSum()) + " " + backlogs.getMax());
    }

    /** Prints each partition's leader, its number of in-sync replicas, and its replicas. */
    private static void printReplicas(String server) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
            var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
            admin.describeTopics(names).allTopicNames().get().forEach((name, topic) -> topic.partitions().forEach(partition ->
                    System.out.println("REPLICAS " + System.currentTimeMillis() + " " + name + " " + partition.partition() + " "
                            + (partition.leader() == null ? -1 : partition.leader().id()) + " " + partition.isr().size() + " "
                            + String.join(" ", partition.replicas().stream().map(Node::idString).toList()))));
        }
    }

    /** Prints R, the time of one replicated append, and the time until a transaction of one record is visible, for each leader. */
    private static void measurePlainClients(String server) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", server, "linger.ms", 0, "retry.backoff.ms", 10, "request.timeout.ms", 3_000);
        var appender = new KafkaProducer<>(settings, new LongSerializer(), new LongSerializer());
        int partitionCount = appender.partitionsFor("probe").size();
        for (int index = 0; index < partitionCount; index++) {
            int partition = index;
            new Thread(() -> sendTransactions(settings, partition)).start();
        }
        new Thread(() -> {
            for (int index = 0; ; index++) {
                long startMs = System.currentTimeMillis();
                int partition = index % partitionCount;
                appender.send(new ProducerRecord<>("probe", partition, 0L, 0L), (metadata, error) ->
                        System.out.println("R " + startMs + " " + (System.currentTimeMillis() - startMs) + " " + partition));
                sleep(60);
            }
        }).start();
        var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", server, "isolation.level", "read_committed"),
                new LongDeserializer(),
                new LongDeserializer());
        consumer.assign(IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition("probe", index)).toList());
        while (true) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                if (record.key() == 1) {
                    System.out.println("TXN " + record.value() + " " + (System.currentTimeMillis() - record.value()) + " " + record.partition());
                }
            }
        }
    }

    /** The ID is fixed, so that a new producer aborts the open transaction of an earlier run. */
    private static void sendTransactions(Map<String, Object> settings, int partition) {
        Map<String, Object> transactional = new HashMap<>(settings);
        transactional.put("transactional.id", UUID.nameUUIDFromBytes(new byte[] {(byte) partition}).toString());
        while (true) {
            try (var producer = new KafkaProducer<>(transactional, new LongSerializer(), new LongSerializer())) {
                producer.initTransactions();
                while (true) {
                    sleep(ThreadLocalRandom.current().nextLong(1_000, 3_000));
                    producer.beginTransaction();
                    producer.send(new ProducerRecord<>("probe", partition, 1L, System.currentTimeMillis()));
                    producer.commitTransaction();
                }
            } catch (KafkaException e) {
                System.out.println("FAILURE " + System.currentTimeMillis() + " " + e);
            }
        }
    }

    /** Prints the count and the summed times of each request type of the local broker with {@code processId}. */
    private static void printRequestTimes(String processId) throws Exception {
        var url = new JMXServiceURL(VirtualMachine.attach(processId).startLocalManagementAgent());
        var connection = JMXConnectorFactory.connect(url).getMBeanServerConnection();
        String prefix = "kafka.network:type=RequestMetrics,name=";
        var totals = connection.queryNames(new ObjectName(prefix + "TotalTimeMs,request=*"), null);
        while (true) {
            long nowMs = System.currentTimeMillis();
            for (ObjectName total : totals) {
                long count = (Long) connection.getAttribute(total, "Count");
                if (count > 0) {
                    String request = total.getKeyProperty("request");
                    List<String> fields = new ArrayList<>(List.of("REQUEST " + nowMs, request, "" + count));
                    for (String part : List.of("RequestQueue", "Local", "Remote", "ResponseQueue", "ResponseSend")) {
                        var name = new ObjectName(prefix + part + "TimeMs,request=" + request);
                        fields.add("" + Math.round(count * (Double) connection.getAttribute(name, "Mean")));
                    }
                    System.out.println(String.join(" ", fields));
                }
            }
            sleep(10_000 - System.currentTimeMillis() % 10_000);
        }
    }

    /** Checks every result of one shard and prints the waits of each window. SIGUSR1 requests a verdict on all input so far. */
    private static void checkResults(String server, int shard, int shardCount, long importedCount) {
        PaymentSource imported = new PaymentSource(Workload.DEFAULT.withSeed(1).withMerchants(9_000_000, 0.8));
        Checker checker = Checker.start(new CheckSettings(server, "payments", "merchant-totals")
                .setReaderCount(2)
                .setPartitionFilter(partition -> partition % shardCount == shard)
                .setPreloadedIds((merchant, id) -> importedCount > 0 && imported.containsPayment(importedCount, merchant, id)));
        WaitRecorder waits = checker.startRecordingWaits(WaitRecorder.Origin.INPUT_VISIBLE);
        long firstMs = System.currentTimeMillis() / WINDOW_MS * WINDOW_MS;
        AtomicLong verdictMs = new AtomicLong(firstMs);
        Signal.handle(new Signal("USR1"), signal -> {
            var report = checker.checkAllInputs(Duration.ofSeconds(60));
            for (; verdictMs.get() + WINDOW_MS < System.currentTimeMillis(); verdictMs.addAndGet(WINDOW_MS)) {
                printWindow(waits, verdictMs.get(), shard, shardCount);
            }
            System.out.println("REPORT " + System.currentTimeMillis() + " " + report);
        });
        // A later line replaces the earlier one of its window, so results that came late are counted in the end.
        for (long startMs = firstMs; ; startMs += WINDOW_MS) {
            sleep(startMs + 4 * WINDOW_MS - System.currentTimeMillis());
            printWindow(waits, startMs, shard, shardCount);
            System.out.println("PROGRESS " + startMs + " " + checker.getReport());
        }
    }

    private static void printWindow(WaitRecorder waits, long startMs, int shard, int shardCount) {
        var summary = waits.summarize(startMs, startMs + WINDOW_MS);
        if (summary.recordCount() == 0) {
            return;
        }
        StringBuilder text = new StringBuilder("WAITS " + startMs + " " + summary.recordCount());
        for (double percentile : new double[] {10, 30, 50, 70, 90, 95, 98, 99, 99.5, 99.9, 100}) {
            text.append(' ').append(waits.getPercentileMs(startMs, startMs + WINDOW_MS, percentile));
        }
        for (long secondMs = startMs; secondMs < startMs + WINDOW_MS; secondMs += 1000) {
            var maxima = waits.getMaxMsByPartition(secondMs, secondMs + 1000);
            text.append("\nMAXIMA ").append(secondMs);
            for (int partition = shard; partition < PARTITION_COUNT; partition += shardCount) {
                text.append(' ').append(maxima.getOrDefault(partition, -1L));
            }
        }
        System.out.println(text);
    }

    private static void sleep(long durationMs) {
        java.util.concurrent.locks.LockSupport.parkNanos(durationMs * 1_000_000);
    }
}
