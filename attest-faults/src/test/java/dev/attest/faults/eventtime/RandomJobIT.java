package dev.attest.faults.eventtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.config.AttestConfig;
import dev.attest.faults.eventtime.RandomJob.Arrival;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.testkit.simulation.Scheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random jobs on real brokers while worker processes are killed and paused, and compares them with the specification. */
class RandomJobIT {
    private static final String APPLICATION_ID = "random-job";
    private static final int WORKER_COUNT = 2;
    private static final long MIN_INPUT_PERIOD_MS = 8_000;
    private static final long MAX_INPUT_PERIOD_MS = Long.getLong("attest.maxInputPeriodMs", 12_000);

    /** The job's timestamps begin this long after the test, so appends that the test delays by less are still on time. */
    private static final long TIMESTAMP_LEAD_MS = 20_000;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();

    static final class Worker {
        /** The arguments are the brokers, the state directory, the seed and the job's start time. */
        public static void main(String[] arguments) {
            RandomJob job = JobGenerator.generateJob(Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
            Attest.run(
                    JobApplication.buildApplication(job),
                    AttestConfig.of(Map.of(
                            AttestConfig.BOOTSTRAP_SERVERS, arguments[0],
                            AttestConfig.STATE_DIR, arguments[1],
                            AttestConfig.APPLICATION_ID, APPLICATION_ID)));
        }
    }

    /** Only {@link Arrival#DELAYED} jobs hold at any speed of the machine, so they are the default. */
    static LongStream selectSeeds() {
        Arrival arrival = Boolean.getBoolean("attest.arrivesOnTime") ? Arrival.ON_TIME : Arrival.DELAYED;
        return LongStream.iterate(Long.getLong("attest.firstSeed", 1), seed -> seed + 1)
                .filter(seed -> {
                    RandomJob job = JobGenerator.generateJob(seed, Scheduler.START_EPOCH_MS);
                    return job.getSettings().arrival() == arrival
                            && job.getSettings().taskCount() > 1
                            && JobInput.computePeriodMs(job.getInputs()) > MIN_INPUT_PERIOD_MS
                            && JobInput.computePeriodMs(job.getInputs()) < MAX_INPUT_PERIOD_MS
                            && new Specification(job, Map.of()).getResults().size()
                                    > 4 * job.getInputs().size();
                })
                .limit(Long.getLong("attest.seeds", 1));
    }

    @BeforeEach
    void startCluster() {
        cluster =
                LocalCluster.start(directory, Integer.getInteger("attest.brokers", 1), BrokerOptions.createForTests());
    }

    @AfterEach
    void stopCluster() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("selectSeeds")
    void resultsMatchTheSpecificationUnderKillsAndPauses(long seed) {
        long startEpochMs = System.currentTimeMillis() / 1000 * 1000
                + (Boolean.getBoolean("attest.arrivesOnTime") ? TIMESTAMP_LEAD_MS : 0);
        RandomJob job = JobGenerator.generateJob(seed, startEpochMs);
        JobOracle oracle = new JobOracle(job, System::currentTimeMillis);
        createTopics(job);
        Scheduler schedule = new Scheduler(seed);
        scheduleInputs(schedule, job, oracle, startEpochMs);
        schedule.runFor(0);
        List<ChildProcess> workers = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> startWorker("worker-" + index, seed, startEpochMs))
                .toList();
        String probeTopic = JobOracle.getProbeTopic(APPLICATION_ID);
        ClusterAdmin.waitUntil(
                "the first stage exists",
                () -> ClusterAdmin.getResult(cluster.getAdmin().listTopics().names())
                        .contains(APPLICATION_ID + "-stage0"));

        long faultPeriodMs = scheduleFaults(
                schedule,
                workers,
                JobInput.computePeriodMs(job.getInputs()) + Math.max(0, startEpochMs - System.currentTimeMillis()));
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "allow.auto.create.topics",
                false,
                "auto.offset.reset",
                "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(Stream.of(JobApplication.RESULTS.name(), probeTopic)
                    .limit(job.getSettings().arrival() == Arrival.DELAYED ? 2 : 1)
                    .flatMap(topic -> IntStream.range(0, job.getSettings().taskCount())
                            .mapToObj(partition -> new TopicPartition(topic, partition)))
                    .toList());
            long scheduleStartMs = System.currentTimeMillis();
            await().atMost(Duration.ofMinutes(4))
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(
                            () -> {
                                schedule.runFor(
                                        System.currentTimeMillis() - scheduleStartMs - schedule.getMonotonicMs());
                                consumer.poll(Duration.ofMillis(10)).forEach(oracle::addOutput);
                                return oracle.checkResults();
                            },
                            missing -> missing.isEmpty() && schedule.getMonotonicMs() > faultPeriodMs);
        }
        assertThat(oracle.getResultCount()).isGreaterThan(job.getInputs().size());
        System.out.println(
                "seed " + seed + ": " + oracle.getResultCount() + " results match, with " + job.listFeatures());
    }

    private void createTopics(RandomJob job) {
        Map<String, String> config =
                Map.of("retention.ms", "-1", "message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));
        Stream.concat(
                        Stream.of(JobApplication.RESULTS.name()),
                        job.getGraph().getCallers().stream()
                                .filter(Caller::isSource)
                                .map(Caller::name))
                .forEach(topic -> ClusterAdmin.createTopic(
                        cluster.getAdmin(), topic, job.getSettings().taskCount(), config));
    }

    private void scheduleInputs(Scheduler schedule, RandomJob job, JobOracle oracle, long startEpochMs) {
        var plainProducer = createProducer(Map.of("bootstrap.servers", cluster.getBootstrapServers(), "linger.ms", 0));
        for (JobInput input : job.getInputs()) {
            var producer = input.transactionMs() == 0
                    ? plainProducer
                    : createProducer(Map.of(
                            "bootstrap.servers",
                            cluster.getBootstrapServers(),
                            "transactional.id",
                            "input-" + input.id()));
            schedule.schedule(input.arrivalMs(), () -> {
                assertThat(producer.send(JobApplication.createRecord(job, input)))
                        .succeedsWithin(Duration.ofMinutes(1));
                oracle.recordAppend(input);
                if (job.getSettings().arrival() == Arrival.ON_TIME) {
                    assertThat(System.currentTimeMillis())
                            .as("append time of %s", input)
                            .isLessThan(startEpochMs + input.arrivalMs());
                }
            });
            if (input.transactionMs() > 0) {
                producer.initTransactions();
                producer.beginTransaction();
                schedule.schedule(
                        input.arrivalMs() + input.transactionMs(),
                        input.isAborted() ? producer::abortTransaction : producer::commitTransaction);
            }
        }
    }

    /** Schedules kills and pauses in turn, and returns the time at which the last one ends. */
    private static long scheduleFaults(Scheduler schedule, List<ChildProcess> workers, long periodMs) {
        long timeMs = 0;
        for (boolean isKill = true; timeMs < periodMs; isKill = !isKill) {
            ChildProcess worker = schedule.drawElement(workers);
            timeMs += schedule.getRandom().nextLong(2_000, 5_000);
            schedule.schedule(timeMs, isKill ? worker::kill : worker::pause);
            timeMs += schedule.getRandom().nextLong(1, 2_500);
            schedule.schedule(timeMs, isKill ? worker::start : worker::resume);
        }
        return timeMs;
    }

    private KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> settings) {
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        producers.add(producer);
        return producer;
    }

    private ChildProcess startWorker(String name, long seed, long startEpochMs) {
        return cluster.startProcess(
                name,
                List.of(
                        ChildProcess.getJavaExecutable(),
                        "-Xmx256m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Worker.class.getName(),
                        cluster.getBootstrapServers(),
                        directory.resolve(name).toString(),
                        Long.toString(seed),
                        Long.toString(startEpochMs)),
                Map.of());
    }
}
