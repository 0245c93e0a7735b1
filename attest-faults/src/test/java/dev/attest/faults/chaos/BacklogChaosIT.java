package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Cursor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Injects each fault while the workers drain a new backlog, of a size that neither {@link ChaosIT} nor a seed reaches. */
@EnabledIfSystemProperty(named = "chaos.backlog", matches = "true")
class BacklogChaosIT {
    private static final int BROKER_COUNT = Integer.getInteger("chaos.brokers", 3);
    private static final int BACKLOG_EVENT_COUNT = 1_000_000;
    private static final String SETTING_PREFIX = "chaos.setting.";
    private static final List<String> CODECS = List.of("none", "lz4", "zstd", "snappy", "gzip");
    private static final Workload WORKLOAD =
            ChaosIT.WORKLOAD.withMerchants(200_000, 0.8).withDuplicateShare(0.4).withStormShare(0.1);
    private static final List<ChaosFault> FAULTS = List.of(
            ChaosFault.KILL_WORKER,
            ChaosFault.PAUSE_WORKER,
            ChaosFault.CUT_OFF_WORKER,
            ChaosFault.CUT_OFF_WORKER_RESPONSES,
            ChaosFault.CUT_OFF_WORKER_EXCEPT_COMMITS,
            ChaosFault.KILL_ALL_WORKERS,
            ChaosFault.RESTART_WORKERS_IN_TURN,
            ChaosFault.LOSE_ALL_DISKS,
            ChaosFault.DROP_PRODUCE_RESPONSE,
            ChaosFault.DROP_END_TXN_RESPONSE,
            ChaosFault.DROP_FETCH_RESPONSES,
            ChaosFault.KILL_BROKER);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void faultsDuringBacklogsKeepEveryPromise() throws Exception {
        System.out.println("Seed " + WORKLOAD.seed() + "; a failure keeps the logs in " + directory);
        try (ProxiedCluster brokers = ProxiedCluster.start(directory, BROKER_COUNT, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        brokers.cluster(),
                        directory,
                        "backlog",
                        ChaosIT.PARTITION_COUNT,
                        Duration.ofDays(7),
                        WORKLOAD)) {
            List<ChildProcess> workers = startWorkers(job);
            Random random = new Random(WORKLOAD.seed());
            List<ChaosFault> faults = new ArrayList<>(FAULTS);
            Collections.shuffle(faults, random);
            int backlogFaultCount = 0;
            try (FaultInjector injector = new FaultInjector(brokers, job, workers, 0)) {
                for (ChaosFault fault : faults) {
                    long taskCount = startBacklog(brokers.cluster(), job, random);
                    backlogFaultCount += taskCount > 0 ? 1 : 0;
                    injector.injectFault(fault, random);
                    job.stopLoad();
                    System.out.println(taskCount + " tasks had a backlog. " + job.checkResults());
                }
            }
            System.out.println(job.resendAndCheck());
            workers.forEach(ChildProcess::requireAlive);
            workers.forEach(ChildProcess::kill);

            ChaosIT.checkChangelog(new Transactions(brokers.cluster(), job.getApplicationId()));
            ChaosIT.checkDisks(job);
            assertThat(backlogFaultCount)
                    .as("faults that began during a backlog")
                    .isGreaterThan(FAULTS.size() / 2);
        }
    }

    private static List<ChildProcess> startWorkers(PaymentsJob job) {
        job.addJvmOption("-XX:TieredStopAtLevel=4 -Xmx" + System.getProperty("chaos.heap", "256m"));
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.startsWith(SETTING_PREFIX)) {
                job.setProperty(name.substring(SETTING_PREFIX.length()), System.getProperty(name));
            }
        }
        List<ChildProcess> workers =
                Stream.generate(job::startWorker).limit(ChaosIT.WORKER_COUNT).toList();
        job.waitForRunningTasks(status -> status.workers().size() == ChaosIT.WORKER_COUNT);
        return workers;
    }

    /** Sends a backlog, waits for some of its results, and returns how many tasks still have one. */
    private static long startBacklog(LocalCluster cluster, PaymentsJob job, Random random) {
        int resultCount = 1_000 + random.nextInt(200_000);
        long[] inputStarts = readEndOffsets(cluster, job.getInputTopic());
        long[] outputStarts = readEndOffsets(cluster, job.getOutputTopic());
        sendBacklogAndStartLoad(cluster, job, random);
        long[] inputEnds = readEndOffsets(cluster, job.getInputTopic());
        long expectedOffsetSum = LongStream.of(outputStarts).sum() + resultCount;
        ClusterAdmin.waitUntil(
                resultCount + " results",
                () -> LongStream.of(readEndOffsets(cluster, job.getOutputTopic()))
                                .sum()
                        >= expectedOffsetSum);
        long[] outputEnds = readEndOffsets(cluster, job.getOutputTopic());
        return IntStream.range(0, ChaosIT.PARTITION_COUNT)
                .mapToLong(index -> inputEnds[index] - inputStarts[index] - (outputEnds[index] - outputStarts[index]))
                .filter(lag -> lag >= Cursor.MIN_BACKLOG_OFFSETS)
                .count();
    }

    /** An open transaction on each partition hides the events from the workers until all are sent. */
    private static void sendBacklogAndStartLoad(LocalCluster cluster, PaymentsJob job, Random random) {
        Map<String, Object> properties =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "transactional.id", "blocking-producer");
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int partition = 0; partition < ChaosIT.PARTITION_COUNT; partition++) {
                var unused = producer.send(new ProducerRecord<>(job.getInputTopic(), partition, null, new byte[0]));
            }
            producer.flush();
            Map<String, Object> batchProperties = Map.of(
                    "compression.type",
                    CODECS.get(random.nextInt(CODECS.size())),
                    "batch.size",
                    4_096 << random.nextInt(7));
            job.sendEvents(
                    BACKLOG_EVENT_COUNT,
                    settings -> settings.addClientProperties(batchProperties).setTransactions(20_000, 0.1));
            job.startLoad(settings -> settings.setRate(ChaosIT.EVENTS_PER_SECOND));
            producer.abortTransaction();
        }
    }

    private static long[] readEndOffsets(LocalCluster cluster, String topic) {
        List<TopicPartition> partitions = IntStream.range(0, ChaosIT.PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        var offsets = ClusterAdmin.getResult(cluster.getAdmin()
                .listOffsets(partitions.stream().collect(Collectors.toMap(key -> key, key -> OffsetSpec.latest())))
                .all());
        return partitions.stream()
                .mapToLong(partition -> offsets.get(partition).offset())
                .toArray();
    }
}
