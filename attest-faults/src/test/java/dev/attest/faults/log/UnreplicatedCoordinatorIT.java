package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.createRecord;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.audit.EvidenceReader;
import dev.attest.audit.OutputTopics;
import dev.attest.audit.TaskHistory;
import dev.attest.audit.Tear;
import dev.attest.audit.TearCheck;
import dev.attest.faults.chaos.ProxiedCluster;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.BlockingScheduling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Moves the transaction coordinator while broker 2, an in-sync replica of its log, cannot fetch. The new coordinator
 * then reports states that broker 2 lacks. Every election is clean.
 */
class UnreplicatedCoordinatorIT {
    private static final TopicPartition TRANSACTION_LOG = new TopicPartition("__transaction_state", 0);
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

    private static ProxiedCluster proxied;
    private static Admin admin;

    private final UUID sessionId = UUID.randomUUID();
    private final List<ProxyRule> rules = new ArrayList<>();
    private KafkaFixture fixture;
    private Log log;
    private TransactionWriter writer;
    private CompletableFuture<long[]> heldResult;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        proxied = ProxiedCluster.start(
                directory,
                3,
                BrokerOptions.createForTests()
                        .withProperty("transaction.state.log.num.partitions", "1")
                        .withProperty("num.replica.fetchers", "1")
                        .withProperty("broker.session.timeout.ms", "60000")
                        .withProperty("replica.lag.time.max.ms", "600000"));
        admin = proxied.cluster().getAdmin();
    }

    @AfterAll
    static void stopCluster() {
        proxied.close();
    }

    @BeforeEach
    void commitFirstTransaction() {
        fixture = new KafkaFixture(proxied.cluster().getBootstrapServers());
        getResult(admin.createTopics(Stream.of(fixture.getInput(0), fixture.getOutput(0), fixture.getChangelog(0))
                        .map(partition -> new NewTopic(partition.topic(), Map.of(0, List.of(0, 1)))
                                .configs(Map.of("retention.ms", "-1", "message.timestamp.type", "LogAppendTime")))
                        .toList())
                .all());
        electCoordinator(0);
        log = fixture.openLog();
        writer = fixture.waitFor(log.openWriter(sessionId));
        fixture.waitFor(fixture.commit(writer, "1"));
        waitForState(TransactionState.COMPLETE_COMMIT);
    }

    @AfterEach
    void closeClients() {
        rules.forEach(ProxyRule::close);
        fixture.close();
    }

    @Test
    void fenceDoesNotCompleteOnAnAbortThatIsLaterLost() {
        Log successor = fixture.openLog();
        blockFollower();
        long logBytes = getLogBytes(1);
        CompletableFuture<Void> firstFence = successor.fence(sessionId);
        fixture.waitUntil(() -> getLogBytes(1) > logBytes);
        electCoordinator(1);
        waitForState(TransactionState.PREPARE_ABORT);
        assertNoSuccess(List.of(firstFence, successor.fence(sessionId)));

        successor.close();
        electCoordinator(2);
        rules.forEach(ProxyRule::close);
        // The abort is lost, so a successor that had started would now have duplicates.
        fixture.waitFor(fixture.commit(writer, "2"));

        fixture.waitFor(log.fence(sessionId));
        assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, "3"))).isInstanceOf(LogException.class);
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1", "2");
    }

    @Test
    void repeatedCommitIsNotConfirmedFromUnreplicatedState() {
        ProxyRule heldCommit = proxied.proxy()
                .addRule(ProxyRule.Action.HOLD_REQUEST, request -> request.isTransactional(ApiKeys.END_TXN));
        CompletableFuture<long[]> commit = fixture.commit(writer, "2");
        fixture.waitUntil(() -> heldCommit.getMatchCount() > 0);
        blockFollower();
        long logBytes = getLogBytes(1);
        heldCommit.close();
        fixture.waitUntil(() -> getLogBytes(1) > logBytes);
        long preparedLogBytes = getLogBytes(0);
        electCoordinator(1);
        fixture.waitUntil(() -> getLogBytes(0) > preparedLogBytes);
        electCoordinator(0);
        waitForState(TransactionState.COMPLETE_COMMIT);
        assertNoSuccess(List.of(commit));

        rules.forEach(ProxyRule::close);
        fixture.waitFor(commit);
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1", "2");
    }

    @Test
    void noRecordPrecedesTheReplicationOfItsPartitionsRegistration() {
        loseRegistration(fixture.getOutput(0), () -> fixture.commit(writer, "2"));

        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1", "2");
    }

    @Test
    void transactionCommitsEverywhereAfterOnlyItsSecondRegistrationIsLost() {
        fixture.waitFor(writer.appendRecords(List.of(createRecord(fixture.getChangelog(0), "part"))));

        loseRegistration(fixture.getOutput(0), () -> fixture.commit(writer, "2"));

        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).containsExactly("1", "part", "2");
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1", "2");
    }

    @Test
    void appendBeforeTheCommitWaitsForItsRegistration() {
        TopicPartition changelog = fixture.getChangelog(0);

        loseRegistration(changelog, () -> writer.appendRecords(List.of(createRecord(changelog, "part"))));
        fixture.waitFor(fixture.commit(writer, "2"));

        assertThat(fixture.readThroughBarrier(log, changelog)).containsExactly("1", "part", "2");
    }

    @Test
    void partitionThatIsMissingFromTheWritersMetadataWaitsForItsRegistration() {
        TopicPartition output = new TopicPartition("added-" + sessionId, 0);
        getResult(admin.createTopics(List.of(new NewTopic(output.topic(), Map.of(0, List.of(0, 1)))))
                .all());
        MetadataBarrier.waitForBrokers(admin);
        TopicPartition changelog = fixture.getChangelog(0);
        fixture.waitFor(writer.appendRecords(List.of(createRecord(changelog, "part"))));

        loseRegistration(
                output, () -> writer.commit(List.of(createRecord(output, "2")), List.of(createRecord(changelog, "2"))));

        assertThat(fixture.readThroughBarrier(log, output)).containsExactly("2");
    }

    /** Coordinator 1 loads the unreplicated registration of {@code partition}, and coordinator 2 lacks it. */
    private void loseRegistration(TopicPartition partition, Supplier<CompletableFuture<?>> startWrite) {
        long endOffset = fixture.waitFor(log.getHighWatermark(partition));
        blockFollower();
        long logBytes = getLogBytes(1);
        CompletableFuture<?> write = startWrite.get();
        fixture.waitUntil(() -> getLogBytes(1) > logBytes);
        electCoordinator(1);
        waitForState(TransactionState.ONGOING);

        assertNoSuccess(List.of(write));
        assertThat(fixture.waitFor(log.getHighWatermark(partition)))
                .as("end of %s", partition)
                .isEqualTo(endOffset);

        electCoordinator(2);
        MetadataBarrier.waitForBrokers(admin);
        rules.forEach(ProxyRule::close);
        fixture.waitFor(write);
    }

    @Test
    void preparedFenceNeedsOneRoundTripBeforeItsAbort() {
        prepareFence();
        fixture.waitFor(fixture.commit(writer, "2"));
        fixture.waitFor(writer.appendRecords(List.of(createRecord(fixture.getChangelog(0), "part"))));
        List<ApiKeys> requests = recordLookups();
        ProxyRule heldEpoch = proxied.proxy()
                .addRule(
                        ProxyRule.Action.HOLD_REQUEST,
                        request -> isLookup(request) && request.apiKey() == ApiKeys.METADATA);
        rules.add(heldEpoch);

        CompletableFuture<Void> fence = log.fence(sessionId);
        fixture.waitUntil(() -> requests.contains(ApiKeys.DESCRIBE_TRANSACTIONS));
        heldEpoch.close();
        fixture.waitFor(fence);

        assertThat(requests)
                .filteredOn(
                        Set.of(ApiKeys.DESCRIBE_TRANSACTIONS, ApiKeys.DESCRIBE_PRODUCERS, ApiKeys.END_TXN)::contains)
                .startsWith(ApiKeys.DESCRIBE_TRANSACTIONS, ApiKeys.END_TXN);
    }

    /** Returns once {@link #log} knows the coordinator's leader epoch. */
    private void prepareFence() {
        MetadataBarrier.waitForBrokers(admin);
        List<ApiKeys> requests = recordLookups();
        log.prepareTakeover(fixture.getChangelog(0), sessionId);
        fixture.waitUntil(() -> requests.contains(ApiKeys.DESCRIBE_PRODUCERS));
    }

    private List<ApiKeys> recordLookups() {
        List<ApiKeys> requests = new CopyOnWriteArrayList<>();
        rules.add(proxied.proxy().addRule(ProxyRule.Action.HOLD_REQUEST, request -> {
            if (isLookup(request)) {
                requests.add(request.apiKey());
            }
            return false;
        }));
        return requests;
    }

    private static boolean isLookup(ProxyRule.Request request) {
        return request.clientId().contains("-request-");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fenceCompletesALostCommitThatHasAMarker(boolean isPrepared) {
        List<String> expected = isPrepared ? List.of("1", "later", "2") : List.of("1", "2");
        if (isPrepared) {
            prepareFence();
            fixture.waitFor(fixture.commit(writer, "later"));
            waitForState(TransactionState.COMPLETE_COMMIT);
        }
        ProxyRule heldCommit = holdCommitRequest(() -> fixture.commit(writer, "2"));
        loseDecisionAfterChangelogMarker(heldCommit::close, writer::close);

        fixture.waitFor(log.fence(sessionId));

        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).isEqualTo(expected);
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).isEqualTo(expected);
    }

    @Test
    void ownerDoesNotCommitAfterALostAbortThatHasAMarker() {
        ProxyRule heldCommit = holdCommitRequest(() -> fixture.commit(writer, "2"));
        Log successor = fixture.openLog();
        loseDecisionAfterChangelogMarker(
                () -> {
                    var unused = successor.fence(sessionId);
                },
                successor::close);

        heldCommit.close();

        assertThatThrownBy(() -> fixture.waitFor(heldResult)).hasMessageContaining("is aborted at offset");
        fixture.waitFor(log.fence(sessionId));
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).containsExactly("1");
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1");
    }

    /** The commit request succeeds at its first attempt, at the same broker as before. */
    @Test
    void commitAfterUnnoticedElectionsCountsOnlyWithItsMarkers() {
        electCoordinator(1);
        electCoordinator(0);
        ProxyRule heldCommit = holdCommitRequest(() -> fixture.commit(writer, "2"));
        TransactionDescription session = describeSession();
        int coordinatorEpoch = getResult(
                        admin.describeProducers(List.of(fixture.getOutput(0))).partitionResult(fixture.getOutput(0)))
                .activeProducers()
                .get(0)
                .coordinatorEpoch()
                .orElseThrow();
        getResult(admin.abortTransaction(new AbortTransactionSpec(
                        fixture.getOutput(0),
                        session.producerId(),
                        (short) (session.producerEpoch() + 1),
                        coordinatorEpoch))
                .all());

        heldCommit.close();

        assertThatThrownBy(() -> fixture.waitFor(heldResult)).hasMessageContaining("is aborted at offset");
    }

    /** The large commit leaves the writer's search offset far behind, and the other task's record shifts the sequence numbers. */
    @Test
    void transactionThatAnotherClientTearsIsFoundAndRepaired() {
        TopicPartition output = fixture.getOutput(0);
        TopicPartition changelog = fixture.getChangelog(0);
        fixture.waitFor(writer.commit(
                Collections.nCopies(300_000, createRecord(output, "")), List.of(createRecord(changelog, "large"))));
        fixture.waitFor(log.deleteRecords(output, 300_002));
        ProxyRule heldCommit = holdCommitRequest(() -> writer.commit(
                Stream.of("other", "2", "3")
                        .map(value -> createRecord(output, value))
                        .toList(),
                List.of(createRecord(changelog, "2")),
                List.of(
                        new TaskOutputs(fixture.getInput(0), Map.of(output, 1), List.of(), null),
                        new TaskOutputs(changelog, Map.of(output, 2), List.of(), null))));
        loseDecisionAfterChangelogMarker(heldCommit::close, writer::close);
        getResult(admin.fenceProducers(List.of(fixture.topics.getTransactionalId(sessionId)))
                .all());
        assertThat(fixture.readThroughBarrier(log, output)).isEmpty();

        Tear tear = findTear();
        tear.requireExactRepair();
        fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                .commit(tear.outputs(), tear.parts(), List.of(tear.describeOutputs())));

        assertThat(tear.parts()).isEmpty();
        assertThat(fixture.readThroughBarrier(log, output)).containsExactly("2", "3");
        assertThat(findTear()).isNull();
    }

    @Test
    void oppositeMarkersInTheChangelogOutlastTheRecordsOfTheOutput() {
        TopicPartition output = fixture.getOutput(0);
        TopicPartition changelog = fixture.getChangelog(0);
        ProxyRule heldCommit = holdCommitRequest(() -> writer.commit(
                List.of(createRecord(output, "2")),
                List.of(createRecord(changelog, "2")),
                List.of(new TaskOutputs(changelog, Map.of(output, 1), List.of(), null))));
        loseDecisionAfterChangelogMarker(heldCommit::close, writer::close);
        // The coordinator aborts in the same way at the transaction timeout.
        getResult(admin.fenceProducers(List.of(fixture.topics.getTransactionalId(sessionId)))
                .all());
        assertThat(fixture.readThroughBarrier(log, output)).containsExactly("1");
        fixture.waitFor(log.deleteRecords(output, fixture.waitFor(log.getHighWatermark(output))));

        Tear tear = findTear();

        assertThat(tear).isNotNull();
        assertThatThrownBy(tear::requireExactRepair)
                .hasMessageContainingAll("has opposite markers", "the outcome of 1 record(s) in " + output);
        fixture.waitFor(fixture.waitFor(log.openWriter(UUID.randomUUID()))
                .commit(tear.outputs(), tear.parts(), List.of(tear.describeOutputs())));
        assertThat(findTear()).isNull();
    }

    private Tear findTear() {
        TopicPartition changelog = fixture.getChangelog(0);
        long barrierOffset = fixture.append(log, changelog, "barrier");
        return EvidenceReader.runCheck(
                        log,
                        new BlockingScheduling(),
                        reader -> TearCheck.findTear(
                                new TaskHistory(reader, changelog, new UUID(0, 0), barrierOffset),
                                0,
                                OutputTopics.UNKNOWN))
                .orElse(null);
    }

    /** Returns once the commit request is held. Broker 0 leads the changelog, and broker 1 the output. */
    private ProxyRule holdCommitRequest(Supplier<CompletableFuture<long[]>> startCommit) {
        electLeader(fixture.getOutput(0), List.of(1, 0));
        AtomicBoolean hasRecords = new AtomicBoolean();
        ProxyRule rule = proxied.proxy().addRule(ProxyRule.Action.HOLD_REQUEST, request -> {
            hasRecords.compareAndSet(false, request.isTransactional(ApiKeys.PRODUCE));
            return hasRecords.get() && request.isTransactional(ApiKeys.END_TXN);
        });
        heldResult = startCommit.get();
        fixture.waitUntil(() -> rule.getMatchCount() > 0);
        return rule;
    }

    /** Lets coordinator 1 write only the changelog's marker for an unreplicated decision, and then elects coordinator 2. */
    private void loseDecisionAfterChangelogMarker(Runnable sendDecision, Runnable stopSender) {
        rules.add(proxied.proxy()
                .addRule(
                        ProxyRule.Action.DROP_REQUEST,
                        request -> request.brokerId() == 1 && request.apiKey() == ApiKeys.WRITE_TXN_MARKERS));
        blockFollower();
        long logBytes = getLogBytes(1);
        long changelogEnd =
                fixture.waitFor(log.getOffsets(fixture.getChangelog(0))).end();
        sendDecision.run();
        fixture.waitUntil(() -> getLogBytes(1) > logBytes);
        stopSender.run();
        electCoordinator(1);
        fixture.waitUntil(
                () -> fixture.waitFor(log.getOffsets(fixture.getChangelog(0))).end() > changelogEnd);
        electCoordinator(2);
        MetadataBarrier.waitForBrokers(admin);
        rules.forEach(ProxyRule::close);
        waitForState(TransactionState.ONGOING);
    }

    @Test
    void commitWithoutAnAnswerFailsAtTheDeliveryTimeout() {
        fixture.settings.put("producer.delivery.timeout.ms", 5_000);
        TransactionWriter limited = fixture.waitFor(fixture.openLog().openWriter(UUID.randomUUID()));
        rules.add(proxied.proxy()
                .addRule(ProxyRule.Action.DROP_REQUEST, request -> request.isTransactional(ApiKeys.END_TXN)));
        assertThatThrownBy(() -> fixture.waitFor(fixture.commit(limited, "2")))
                .hasMessageContaining("no answer from the coordinator");
    }

    @Test
    void concurrentAndRepeatedFencesRaiseTheEpochOnce() {
        int epoch = describeSession().producerEpoch();
        for (int round = 0; round < 2; round++) {
            Stream.generate(() -> log.fence(sessionId)).limit(12).toList().forEach(fixture::waitFor);
            waitForState(TransactionState.COMPLETE_ABORT);
        }
        assertThat(describeSession().producerEpoch()).isEqualTo(epoch + 1);
    }

    @Test
    void electionOfACoordinatorRaisesTheCount() {
        electCoordinator(1);
        long count = fixture.waitFor(log.countCoordinatorElections());
        assertThat(fixture.waitFor(log.countCoordinatorElections())).isEqualTo(count);

        electCoordinator(2);

        assertThat(fixture.waitFor(log.countCoordinatorElections())).isGreaterThan(count);
    }

    @Test
    void clockOfABrokerThatLeadsNoPartitionOfTheApplicationIsRead() {
        electCoordinator(2);
        var probes = await().until(() -> log.createClockProbes().join(), found -> found.containsKey(2));
        waitForState(TransactionState.COMPLETE_COMMIT);
        long startMs = System.currentTimeMillis();
        long timeMs = fixture.waitFor(probes.get(2).get());
        assertThat(timeMs).isBetween(startMs, System.currentTimeMillis());

        for (int round = 0; round < 5; round++) {
            startMs = System.currentTimeMillis();
            timeMs = fixture.waitFor(
                    fixture.waitFor(log.createClockProbes()).get(2).get());
            assertThat(timeMs).isBetween(startMs, System.currentTimeMillis());
        }
        assertThat(getResult(admin.listTransactions().all()))
                .as("transactional IDs that the brokers keep for the readings")
                .filteredOn(listing -> listing.transactionalId().contains("-clock-"))
                .hasSize(1);
    }

    private static void assertNoSuccess(List<CompletableFuture<?>> futures) {
        await().pollDelay(OBSERVATION_TIME).forever().until(() -> true);
        assertThat(futures)
                .as("operations on unreplicated state")
                .noneMatch(future -> future.isDone() && !future.isCompletedExceptionally());
    }

    /** Returns once broker 2 has no fetch pending on broker 0. */
    private void blockFollower() {
        for (int leaderId : List.of(0, 1)) {
            rules.add(proxied.proxy()
                    .addRule(
                            ProxyRule.Action.DROP_REQUEST,
                            request -> request.brokerId() == leaderId
                                    && request.clientId().startsWith("broker-2-fetcher")));
        }
        fixture.waitUntil(() -> rules.get(rules.size() - 2).getMatchCount() > 0);
    }

    private void electCoordinator(int brokerId) {
        List<Integer> replicas = List.of(brokerId, (brokerId + 1) % 3, (brokerId + 2) % 3);
        electLeader(TRANSACTION_LOG, replicas);
    }

    private void electLeader(TopicPartition partition, List<Integer> replicas) {
        getResult(admin.alterPartitionReassignments(
                        Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
                .all());
        fixture.waitUntil(() -> {
            getResult(admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                    .partitions());
            return getResult(admin.describeTopics(List.of(partition.topic())).allTopicNames())
                            .get(partition.topic())
                            .partitions()
                            .get(0)
                            .leader()
                            .id()
                    == replicas.get(0);
        });
    }

    private static long getLogBytes(int brokerId) {
        return getResult(admin.describeLogDirs(List.of(brokerId)).allDescriptions()).get(brokerId).values().stream()
                .mapToLong(directory ->
                        directory.replicaInfos().get(TRANSACTION_LOG).size())
                .sum();
    }

    private void waitForState(TransactionState expected) {
        fixture.waitUntil(() -> describeSession().state() == expected);
    }

    private TransactionDescription describeSession() {
        String transactionalId = fixture.topics.getTransactionalId(sessionId);
        return getResult(admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
    }
}
