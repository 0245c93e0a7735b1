package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.faults.log.VirtualCluster.Treatment;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.TransactionId;
import dev.attest.log.kafka.KafkaLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The production Kafka clients under faults of the protocol. A seed fixes the order and the parameters of the faults,
 * but not the interleaving of threads. {@code -Dseed} and {@code -DseedCount} select the seeds.
 */
class ProtocolFaultIT {
    private static final long FIRST_SEED = Long.getLong("seed", 1);
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 2);
    private static final int MAX_CONCURRENT_SEEDS = 10;

    /** These depose a broker while connections that were meant for another one still reach it. */
    private static final long[] REGRESSION_SEEDS = {125, 144};

    private static final List<ApiKeys> APIS = List.of(
            ApiKeys.FETCH,
            ApiKeys.PRODUCE,
            ApiKeys.LIST_OFFSETS,
            ApiKeys.METADATA,
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.END_TXN,
            ApiKeys.DESCRIBE_TRANSACTIONS);
    private static final List<Errors> ERRORS =
            Stream.of(Errors.values()).filter(error -> error != Errors.NONE).toList();
    private static final List<Errors> TRANSIENT_ERRORS = ERRORS.stream()
            .filter(error -> error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE)
            .toList();

    private enum Fault {
        TRANSIENT_ERROR_CODES,
        LOST_MESSAGES,
        THROTTLING,
        FAILED_AUTHENTICATION,
        UNREACHABLE_BROKER,
        DEAD_BROKER,
        DEPOSED_BROKER,
        SWAPPED_ADDRESSES,
        NEW_ADDRESSES,
        OUTDATED_NAME_RESOLUTION
    }

    private static LocalCluster real;

    @BeforeAll
    static void startBroker(@TempDir Path directory) {
        real = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @AfterAll
    static void stopBroker() {
        real.close();
    }

    @Test
    void everyOperationRecoversFromEveryFault() throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_SEEDS);
        try {
            List<Callable<String>> runs = LongStream.concat(
                            LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT), LongStream.of(REGRESSION_SEEDS))
                    .<Callable<String>>mapToObj(seed -> () -> runSeed(seed))
                    .toList();
            List<String> failures = new ArrayList<>();
            for (Future<String> run : executor.invokeAll(runs)) {
                failures.add(run.get());
            }
            assertThat(failures).filteredOn(failure -> !failure.isEmpty()).isEmpty();
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void everyOperationSurvivesEveryErrorCode() throws InterruptedException {
        Random random = new Random(FIRST_SEED);
        Map<ApiKeys, Queue<Errors>> remainingErrors = new EnumMap<>(ApiKeys.class);
        for (ApiKeys api : APIS) {
            List<Errors> errors = new ArrayList<>(ERRORS);
            Collections.shuffle(errors, random);
            remainingErrors.put(api, new ConcurrentLinkedQueue<>(errors));
        }
        try (VirtualCluster cluster = createCluster();
                ClientWorkload workload = new ClientWorkload(real, cluster)) {
            workload.expectsFatalErrors = true;
            cluster.treatments = api -> {
                Errors error = APIS.contains(api) && random.nextBoolean()
                        ? remainingErrors.get(api).poll()
                        : null;
                return error == null ? Treatment.NONE : new Treatment(error, api == ApiKeys.FETCH ? 1 : 0, false, 0);
            };
            await().atMost(Duration.ofMinutes(5))
                    .untilAsserted(() -> assertThat(remainingErrors)
                            .allSatisfy((api, errors) -> assertThat(errors).isEmpty()));
            workload.verifyResults();
        }
    }

    @Test
    void checkDetectsARepeatedAppend() {
        try (VirtualCluster cluster = createCluster();
                ClientWorkload workload = new ClientWorkload(real, cluster)) {
            cluster.treatments = api -> new Treatment(Errors.NONE, api == ApiKeys.PRODUCE ? 2 : 1, false, 0);
            workload.waitForProgress();
            assertThatThrownBy(workload::verifyResults).hasMessageContaining("appended values");
        }
    }

    @Test
    void fetchesShrinkOnALinkThatIsTooSlowForTheirSize() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real)) {
            Log directLog = fixture.openLog();
            for (int index = 0; index < 10; index++) {
                fixture.append(directLog, fixture.getInput(0), "x".repeat(50_000));
            }
            cluster.maxFetchBytes = 300_000;
            fixture.settings.put("consumer.request.timeout.ms", 100);
            try (Log log = connectLog(fixture, cluster)) {
                CursorProbe probe = new CursorProbe(log.openReader(LogReader.Purpose.INPUT), fixture.getInput(0), 0);

                await().atMost(Duration.ofMinutes(1)).until(() -> probe.drain().offset() == 10);
            }
        }
    }

    @Test
    void endOffsetsNeverComeFromADeposedLeader() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            TopicPartition input = fixture.getInput(0);
            fixture.waitFor(log.append(input, null, new byte[1]));
            assertThat(fixture.waitFor(log.getHighWatermark(input))).isEqualTo(1);
            int leaderId = cluster.view.getLeader(0);
            cluster.staleViews.put(leaderId, cluster.view);
            cluster.fenceBroker(leaderId);
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                List<Long> offsets = List.of(log.getHighWatermark(input), log.getStableOffset(input)).stream()
                        .map(lookup -> lookup.exceptionally(failure -> -1L).join())
                        .toList();
                assertThat(offsets).doesNotContain(0L);
                return offsets.equals(List.of(1L, 1L));
            });
        }
    }

    /** The topic has {@code min.insync.replicas=1}, so the unreachable follower alone can have acknowledged the record. */
    @Test
    void endOffsetWaitsForEveryFollowerThatCanBeTheSuccessor() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            TopicPartition input = fixture.getInput(0);
            fixture.waitFor(log.append(input, null, new byte[1]));
            assertThat(fixture.waitFor(log.getHighWatermark(input))).isEqualTo(1);
            VirtualCluster.View former = cluster.view;
            cluster.fenceBroker(former.getLeader(0));
            int successorId = cluster.view.getLeader(0);
            cluster.silentId = successorId;
            former.liveIds().stream().filter(id -> id != successorId).forEach(id -> cluster.staleViews.put(id, former));

            var lookup = log.getHighWatermark(input).exceptionally(failure -> -1L);
            await().during(Duration.ofSeconds(3)).until(() -> lookup.getNow(-1L) != 0);

            cluster.silentId = VirtualCluster.NO_BROKER;
            cluster.closeConnections();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> log.getHighWatermark(input)
                                    .exceptionally(failure -> -1L)
                                    .join()
                            == 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deposedCoordinatorDoesNotProveThatMarkersAreWritten(boolean isRoutedToDeposedCoordinator) {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster);
                KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(
                        Map.of(
                                "bootstrap.servers", real.getBootstrapServers(),
                                "transaction.timeout.ms", 600_000,
                                "transactional.id", fixture.topics.getTransactionalId(UUID.randomUUID())),
                        new ByteArraySerializer(),
                        new ByteArraySerializer())) {
            TopicPartition partition = fixture.getOutput(0);
            producer.initTransactions();
            producer.beginTransaction();
            var unused = producer.send(new ProducerRecord<>(partition.topic(), 0, null, new byte[1]));
            producer.flush();
            long producerId = await().atMost(Duration.ofMinutes(1))
                    .until(
                            () -> fixture.waitFor(log.readBatches(partition, 0)).batches(),
                            batches -> !batches.isEmpty())
                    .get(0)
                    .producerId();
            int coordinatorId = cluster.view.getCoordinator();
            if (isRoutedToDeposedCoordinator) {
                cluster.staleCoordinatorId = coordinatorId;
                // A coordinator without followers answers this once its append has timed out.
                Treatment failedAppend = new Treatment(Errors.COORDINATOR_NOT_AVAILABLE, 0, false, 0);
                cluster.treatments = api -> api == ApiKeys.INIT_PRODUCER_ID ? failedAppend : Treatment.NONE;
                assertThatThrownBy(log.hasWrittenAllMarkers(new TransactionId(producerId, 0))::join)
                        .hasCauseInstanceOf(LogException.class);
            } else {
                cluster.staleCoordinatorId = (coordinatorId + 1) % VirtualCluster.BROKER_COUNT;
                assertThat(fixture.waitFor(log.hasWrittenAllMarkers(new TransactionId(producerId, 0))))
                        .isFalse();
            }

            cluster.staleCoordinatorId = VirtualCluster.NO_BROKER;
            cluster.treatments = api -> Treatment.NONE;
            producer.commitTransaction();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> fixture.waitFor(log.hasWrittenAllMarkers(new TransactionId(producerId, 0))));
        }
    }

    @Test
    void listOfTransactionalIdsWaitsForAnOfflineCoordinator() {
        try (VirtualCluster cluster = createCluster();
                Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + cluster.bootstrapPort))) {
            ClusterAdmin.getResult(
                    real.getAdmin().fenceProducers(List.of("paused")).all());
            cluster.isTransactionLogOffline = true;
            AtomicInteger requestCount = new AtomicInteger();
            cluster.treatments = api -> {
                if (requestCount.incrementAndGet() > 30) {
                    cluster.isTransactionLogOffline = false;
                }
                return Treatment.NONE;
            };

            assertThat(ClusterAdmin.listAllTransactions(admin))
                    .extracting(TransactionListing::transactionalId)
                    .contains("paused");
        }
    }

    @Test
    void unknownProducerNeedsNoAnswerFromABrokerThatIsNoCoordinator() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            cluster.transactionLeaderId = 0;
            cluster.silentId = 2;

            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(
                                    log.isSessionProducer(Long.MAX_VALUE).join())
                            .isFalse());
        }
    }

    @Test
    void producerIsNotForeignWhileItsCoordinatorCanBeOffline() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            cluster.isTransactionLogOffline = true;
            assertThatThrownBy(log.isSessionProducer(Long.MAX_VALUE)::join)
                    .hasCauseInstanceOf(LogException.class)
                    .hasMessageContaining("__transaction_state");

            cluster.isTransactionLogOffline = false;
            assertThat(fixture.waitFor(log.isSessionProducer(Long.MAX_VALUE))).isFalse();
        }
    }

    @Test
    void concurrentOffsetLookupsShareTheirLeaderConfirmations() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            fixture.waitFor(log.append(fixture.getInput(1), null, new byte[1]));
            AtomicInteger requestCount = new AtomicInteger();
            cluster.treatments = api -> {
                requestCount.addAndGet(api == ApiKeys.DESCRIBE_TOPIC_PARTITIONS ? 1 : 0);
                return Treatment.NONE;
            };
            var lookups = IntStream.range(0, 1_000)
                    .mapToObj(index -> log.getHighWatermark(fixture.getInput(index % KafkaFixture.PARTITION_COUNT)))
                    .toList();
            for (int index = 0; index < lookups.size(); index++) {
                assertThat(fixture.waitFor(lookups.get(index)))
                        .isEqualTo(index % KafkaFixture.PARTITION_COUNT == 1 ? 1 : 0);
            }
            assertThat(requestCount.get()).isBetween(1, lookups.size() - 1);
        }
    }

    /** A failover asks for the ends of many partitions, and the follower's queue is longer than the timeout of its check. */
    @Test
    void offsetLookupsOnSlowBrokersSucceedInFewRequests() {
        int topicCount = 5;
        int largePartitionCount = 1_024;
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            List<TopicPartition> partitions = new ArrayList<>();
            for (int index = 0; index < topicCount; index++) {
                String topic = fixture.topics.applicationId() + "-slow-" + index;
                int partitionCount = index == 0 ? largePartitionCount : 1;
                real.createTopic(topic, partitionCount);
                for (int partition = 0; partition < partitionCount; partition += 16) {
                    partitions.add(new TopicPartition(topic, partition));
                }
            }
            partitions.stream().map(log::getOffsets).toList().forEach(fixture::waitFor);
            AtomicInteger requestCount = new AtomicInteger();
            cluster.treatments = api -> {
                if (api == ApiKeys.DESCRIBE_TOPIC_PARTITIONS) {
                    requestCount.incrementAndGet();
                    Utils.sleep(600);
                }
                return Treatment.NONE;
            };

            var lookups = partitions.stream().map(log::getHighWatermark).toList();

            lookups.forEach(lookup -> assertThat(fixture.waitFor(lookup)).isZero());
            assertThat(requestCount.get()).isLessThanOrEqualTo(VirtualCluster.BROKER_COUNT * (topicCount + 5));
        }
    }

    @Test
    void preparationsOfManyStandbysShareTheirRequests() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            fixture.append(log, fixture.getInput(0), "first");
            AtomicInteger requestCount = new AtomicInteger();
            cluster.treatments = api -> {
                if (api == ApiKeys.API_VERSIONS) {
                    requestCount.incrementAndGet();
                    Utils.sleep(50);
                }
                return Treatment.NONE;
            };
            int standbyCount = 400;
            UUID sessionId = UUID.randomUUID();

            IntStream.range(0, standbyCount).forEach(index -> log.prepareTakeover(fixture.getInput(0), sessionId));
            fixture.append(log, fixture.getInput(0), "barrier");

            assertThat(requestCount.get()).isBetween(1, standbyCount / 2);
        }
    }

    @Test
    void firstLookupsOfGroupOffsetsShareTheirRequests() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            AtomicInteger requestCount = new AtomicInteger();
            cluster.treatments = api -> {
                if (api == ApiKeys.METADATA) {
                    requestCount.incrementAndGet();
                    Utils.sleep(50);
                }
                return Treatment.NONE;
            };

            var lookups = Stream.generate(() -> log.fetchPublishedOffsets(List.of(fixture.getInput(0))))
                    .limit(400)
                    .toList();

            lookups.forEach(lookup -> assertThat(fixture.waitFor(lookup)).isEmpty());
            assertThat(requestCount.get()).isBetween(1, lookups.size() / 2);
        }
    }

    @Test
    void fenceCountsOnlyWithinOneLeaderEpochOfItsCoordinator() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            UUID sessionId = UUID.randomUUID();
            fixture.waitFor(fixture.openLog().openWriter(sessionId));
            AtomicInteger remainingElectionCount = new AtomicInteger(5);
            cluster.treatments = api -> {
                if ((api == ApiKeys.END_TXN || api == ApiKeys.INIT_PRODUCER_ID)
                        && remainingElectionCount.getAndDecrement() > 0) {
                    // Every leader is elected again, and no request fails.
                    cluster.fenceBroker(VirtualCluster.NO_BROKER);
                }
                return Treatment.NONE;
            };
            fixture.waitFor(log.fence(sessionId));
            assertThat(remainingElectionCount)
                    .as("elections left at the last write of the fence")
                    .hasNegativeValue();
        }
    }

    /** Broker 0 leads the partitions of the transaction, and broker 1 is its coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void brokerThatAcceptsDelayedMarkersIsReportedAndTakesPartInNoCommit(int brokerId) {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real);
                Log log = connectLog(fixture, cluster)) {
            Log direct = fixture.openLog();
            assertThat(fixture.waitFor(log.findUnsafeSettings())).noneMatch(message -> message.contains("Kafka 4.2"));
            cluster.outdatedId = brokerId;
            String expected = "upgrade brokers [" + brokerId + "]";
            assertThatThrownBy(() ->
                            fixture.waitFor(fixture.commit(fixture.waitFor(log.openWriter(UUID.randomUUID())), "1")))
                    .hasMessageContainingAll("Kafka 4.2 or later", expected);
            assertThat(fixture.readThroughBarrier(direct, fixture.getOutput(0))).isEmpty();
            assertThat(fixture.waitFor(log.findUnsafeSettings())).anyMatch(message -> message.contains(expected));
        }
    }

    @Test
    void startWaitsForATopicThatOnlyTheControllerKnows() {
        try (VirtualCluster cluster = createCluster();
                KafkaFixture fixture = KafkaFixture.createWithTopics(real)) {
            cluster.view = new VirtualCluster.View(0, List.of(0), cluster.view.ports());
            cluster.unknownTopic = fixture.getOutput(0).topic();
            AtomicInteger descriptionCount = new AtomicInteger();
            cluster.treatments = api -> {
                if (api == ApiKeys.DESCRIBE_CONFIGS && descriptionCount.incrementAndGet() == 25) {
                    cluster.unknownTopic = "";
                }
                return VirtualCluster.Treatment.NONE;
            };
            fixture.settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);

            Log log = fixture.openLog();

            assertThat(fixture.waitFor(log.describeTopics(fixture.topics.listAll()))
                            .topics())
                    .containsKey(fixture.getOutput(0).topic());
        }
    }

    private static Log connectLog(KafkaFixture fixture, VirtualCluster cluster) {
        Map<String, Object> settings = new HashMap<>(fixture.settings);
        settings.put(AttestConfig.BOOTSTRAP_SERVERS, "127.0.0.1:" + cluster.bootstrapPort);
        return KafkaLog.connect(AttestConfig.of(settings), fixture.topics.applicationId());
    }

    private static VirtualCluster createCluster() {
        return new VirtualCluster(real.getNodes().get(0).port());
    }

    /** Returns a description of the failure, or an empty string. */
    private static String runSeed(long seed) throws InterruptedException {
        Random random = new Random(seed);
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        List<Fault> history = new ArrayList<>();
        try (VirtualCluster cluster = createCluster();
                ClientWorkload workload = new ClientWorkload(real, cluster)) {
            workload.waitForProgress();
            for (Fault fault : faults) {
                history.add(fault);
                injectFault(fault, cluster, workload, new Random(random.nextLong()));
                long startNanos = System.nanoTime();
                workload.waitForProgress();
                System.out.print(String.format(
                        "seed %d recovered from %s in %d ms%n",
                        seed, fault, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
                cluster.silentId = VirtualCluster.NO_BROKER;
                cluster.staleViews.clear();
                cluster.rotateLeaders();
                if (random.nextBoolean()) {
                    workload.waitForProgress();
                }
            }
            workload.verifyResults();
            return "";
        } catch (RuntimeException | AssertionError e) {
            return "seed " + seed + " after " + history + ": " + e;
        }
    }

    /** Returns once a client can make progress. A dead or deposed broker stays as it is. */
    private static void injectFault(Fault fault, VirtualCluster cluster, ClientWorkload workload, Random random)
            throws InterruptedException {
        int brokerId = random.nextInt(VirtualCluster.BROKER_COUNT);
        long durationMs = random.nextLong(200, 2_000);
        switch (fault) {
            case TRANSIENT_ERROR_CODES ->
                treatRequests(
                        cluster,
                        durationMs,
                        api -> APIS.contains(api) && random.nextBoolean()
                                ? new Treatment(
                                        TRANSIENT_ERRORS.get(random.nextInt(TRANSIENT_ERRORS.size())),
                                        random.nextInt(2),
                                        false,
                                        0)
                                : Treatment.NONE);
            case LOST_MESSAGES ->
                treatRequests(
                        cluster,
                        durationMs,
                        api -> random.nextInt(8) == 0
                                ? new Treatment(Errors.NONE, random.nextInt(2), true, 0)
                                : Treatment.NONE);
            case THROTTLING ->
                treatRequests(cluster, durationMs, api -> new Treatment(Errors.NONE, 1, false, random.nextInt(1_000)));
            case FAILED_AUTHENTICATION -> {
                cluster.refusesAuthentication = true;
                cluster.closeConnections();
                workload.waitForStall("authentication failed");
                cluster.refusesAuthentication = false;
            }
            case UNREACHABLE_BROKER -> {
                cluster.silentId = brokerId;
                workload.waitForStall("brokerId=" + brokerId);
                cluster.silentId = VirtualCluster.NO_BROKER;
            }
            case DEAD_BROKER -> {
                cluster.silentId = brokerId;
                Thread.sleep(durationMs);
                cluster.fenceBroker(brokerId);
            }
            case DEPOSED_BROKER -> {
                cluster.staleViews.put(brokerId, cluster.view);
                cluster.fenceBroker(brokerId);
            }
            case SWAPPED_ADDRESSES -> {
                List<Integer> ports = new ArrayList<>(cluster.view.ports());
                Collections.rotate(ports, 1 + random.nextInt(2));
                cluster.moveBrokers(ports);
            }
            case NEW_ADDRESSES -> cluster.moveBrokers(cluster.openPorts());
            case OUTDATED_NAME_RESOLUTION -> {
                cluster.resolutionShift = 1;
                cluster.closeConnections();
                Thread.sleep(durationMs);
                cluster.resolutionShift = 0;
            }
        }
    }

    private static void treatRequests(VirtualCluster cluster, long durationMs, Function<ApiKeys, Treatment> treatments)
            throws InterruptedException {
        cluster.treatments = treatments;
        Thread.sleep(durationMs);
        cluster.treatments = api -> Treatment.NONE;
    }
}
