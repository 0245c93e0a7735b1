package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.createRecord;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ends transactions while their output partition has no leader and their changelog partition has one. Each case has
 * its own session and partition number, and all share one outage.
 */
class SkippedMarkerIT {
    private static final List<Integer> HEALTHY = List.of(0, 1);
    private static final List<Integer> FAILING = List.of(2, 3);

    private static final int COMMITTED = 0;
    private static final int COMMITTED_THEN_ABORTED = 1;
    private static final int FENCED = 2;
    private static final int TIMED_OUT = 3;
    private static final int CONTINUED_ON_SECOND_ID = 4;
    private static final int PLAIN_PRODUCER = 5;

    private LocalCluster cluster;
    private Admin admin;
    private KafkaFixture fixture;

    @ParameterizedTest(name = "brokers skip markers: {0}")
    @ValueSource(booleans = {true, false})
    void transactionsStayAtomicAcrossALeaderlessPartition(boolean skipsMarkers, @TempDir Path directory) {
        BrokerOptions options = (skipsMarkers
                        ? KafkaFixture.createLatestBrokerOptions()
                        : BrokerOptions.createForTests())
                .withProperty("transaction.state.log.num.partitions", "1")
                .withProperty("transaction.abort.timed.out.transaction.cleanup.interval.ms", "500");
        try (LocalCluster started = LocalCluster.start(directory, 4, options);
                KafkaFixture created = new KafkaFixture(started.getBootstrapServers())) {
            cluster = started;
            admin = started.getAdmin();
            fixture = created;
            createTopics();
            runCases(skipsMarkers);
        }
    }

    private void runCases(boolean skipsMarkers) {
        fixture.settings.put("producer.transaction.timeout.ms", 600_000);
        Log log = fixture.openLog();
        fixture.settings.put("producer.transaction.timeout.ms", 12_000);
        Log expiringLog = fixture.openLog();
        PausedCommit committed = new PausedCommit(log, COMMITTED);
        PausedCommit continued = new PausedCommit(log, COMMITTED_THEN_ABORTED);
        PausedCommit fenced = new PausedCommit(log, FENCED);
        PausedCommit alternating = new PausedCommit(log, CONTINUED_ON_SECOND_ID);
        KafkaProducer<byte[], byte[]> plain = fixture.createProducer("plain");
        sendTransaction(plain, "1");
        PausedCommit timedOut = new PausedCommit(expiringLog, TIMED_OUT);
        expiringLog.close();

        FAILING.forEach(id -> cluster.getBrokers().get(id).kill());
        fixture.waitUntil(this::isOutputLeaderless);
        fixture.waitFor(committed.finish());
        fixture.waitFor(continued.finish());
        fixture.waitFor(alternating.finish());
        plain.commitTransaction();
        continued.start("2");
        CompletableFuture<long[]> secondCommit = alternating.commitOnOtherProducer("2");
        List<CompletableFuture<Void>> fences = List.of(log.fence(committed.sessionId), log.fence(fenced.sessionId));
        fixture.waitUntil(() -> getState(timedOut.getTransactionalId()) != TransactionState.ONGOING);
        if (skipsMarkers) {
            fixture.waitUntil(() -> Stream.of(committed, fenced, timedOut)
                    .allMatch(commit -> getState(commit.getTransactionalId()) == TransactionState.COMPLETE_ABORT));
            fixture.waitUntil(() -> getState("plain") == TransactionState.COMPLETE_COMMIT);
        }

        FAILING.forEach(id -> cluster.getBrokers().get(id).start());
        cluster.waitForBrokers();
        fences.forEach(fence -> fixture.waitUntil(fence::isDone));
        continued.waitUntilPaused();
        fixture.waitFor(secondCommit);
        sendTransaction(plain, "2");
        getResult(admin.fenceProducers(List.of("plain")).all());
        Stream.of(committed, continued, fenced, timedOut, alternating)
                .forEach(commit -> fixture.waitFor(log.fence(commit.sessionId)));

        assertCommitted(log, COMMITTED, List.of("1"), List.of("1"));
        assertCommitted(log, COMMITTED_THEN_ABORTED, List.of("1"), List.of("1"));
        assertCommitted(log, FENCED, List.of(), List.of());
        assertCommitted(log, TIMED_OUT, List.of(), List.of());
        assertCommitted(log, CONTINUED_ON_SECOND_ID, List.of("1", "2"), List.of("1", "2"));
        // Without the guard, the abort of the second transaction also covers the first one's output.
        assertCommitted(log, PLAIN_PRODUCER, skipsMarkers ? List.of() : List.of("1"), List.of("1"));
    }

    private void assertCommitted(Log log, int partition, List<String> expectedOutput, List<String> expectedChangelog) {
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(partition)))
                .as("output %d", partition)
                .isEqualTo(expectedOutput);
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(partition)))
                .as("changelog %d", partition)
                .isEqualTo(expectedChangelog);
    }

    private void createTopics() {
        getResult(admin.alterPartitionReassignments(Map.of(
                        new TopicPartition("__transaction_state", 0),
                        Optional.of(new NewPartitionReassignment(HEALTHY))))
                .all());
        Map<String, String> changelogSettings = Map.of("retention.ms", "-1", "message.timestamp.type", "LogAppendTime");
        getResult(admin.createTopics(List.of(
                        defineTopic(fixture.getInput(0).topic(), HEALTHY),
                        defineTopic(fixture.getOutput(0).topic(), FAILING),
                        defineTopic(fixture.topics.getChangelog(), HEALTHY).configs(changelogSettings)))
                .all());
        fixture.waitUntil(() ->
                getResult(admin.listPartitionReassignments().reassignments()).isEmpty());
    }

    private static NewTopic defineTopic(String name, List<Integer> replicas) {
        return new NewTopic(
                name,
                IntStream.rangeClosed(0, PLAIN_PRODUCER)
                        .boxed()
                        .collect(Collectors.toMap(index -> index, index -> replicas)));
    }

    private void sendTransaction(KafkaProducer<byte[], byte[]> producer, String value) {
        producer.beginTransaction();
        var unusedOutput = producer.send(createRecord(fixture.getOutput(PLAIN_PRODUCER), value));
        var unusedChangelog = producer.send(createRecord(fixture.getChangelog(PLAIN_PRODUCER), value));
        producer.flush();
    }

    private boolean isOutputLeaderless() {
        String output = fixture.getOutput(0).topic();
        return getResult(admin.describeTopics(List.of(output)).allTopicNames()).get(output).partitions().stream()
                .allMatch(partition ->
                        partition.leader() == null || partition.leader().isEmpty());
    }

    private TransactionState getState(String transactionalId) {
        return getResult(admin.describeTransactions(List.of(transactionalId)).description(transactionalId))
                .state();
    }

    /** A session whose commit writes to both partitions, and then waits for a third topic that does not exist yet. */
    private final class PausedCommit {
        final UUID sessionId = SessionIds.createSessionId(UUID.randomUUID(), 2);
        private final TransactionWriter otherWriter;
        private final TransactionWriter writer;
        private final int partition;

        private CompletableFuture<long[]> result;
        private int transactionCount;

        PausedCommit(Log log, int partition) {
            this.partition = partition;
            List<CompletableFuture<TransactionWriter>> writers = log.openWriters(sessionId);
            otherWriter = fixture.waitFor(writers.get(0));
            writer = fixture.waitFor(writers.get(1));
            start("1");
            waitUntilPaused();
        }

        void start(String value) {
            transactionCount++;
            result = writer.commit(
                    List.of(
                            createRecord(fixture.getOutput(partition), value),
                            createRecord(new TopicPartition(getAbsentTopic(), 0), value)),
                    List.of(createRecord(fixture.getChangelog(partition), value)));
        }

        CompletableFuture<long[]> commitOnOtherProducer(String value) {
            return otherWriter.commit(
                    List.of(createRecord(fixture.getOutput(partition), value)),
                    List.of(createRecord(fixture.getChangelog(partition), value)));
        }

        /** Waits until both records are replicated. */
        void waitUntilPaused() {
            TopicPartition output = fixture.getOutput(partition);
            fixture.waitUntil(() -> getEndOffset(fixture.getChangelog(partition)) >= 2L * transactionCount - 1
                    && getResult(admin.describeProducers(List.of(output)).partitionResult(output))
                            .activeProducers()
                            .stream()
                            .anyMatch(producer -> producer.producerEpoch() == transactionCount - 1
                                    && producer.currentTransactionStartOffset().isPresent())
                    && getEndOffset(output) >= transactionCount);
        }

        CompletableFuture<long[]> finish() {
            getResult(admin.createTopics(List.of(new NewTopic(getAbsentTopic(), Map.of(0, HEALTHY))))
                    .all());
            return result;
        }

        String getTransactionalId() {
            return fixture.topics.getTransactionalId(
                    SessionIds.listProducerIds(sessionId).get(1));
        }

        private String getAbsentTopic() {
            return "absent-" + partition + "-" + transactionCount;
        }

        private long getEndOffset(TopicPartition selected) {
            return getResult(admin.listOffsets(Map.of(selected, OffsetSpec.latest()))
                            .partitionResult(selected))
                    .offset();
        }
    }
}
