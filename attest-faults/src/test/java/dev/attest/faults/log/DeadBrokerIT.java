package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.commit.CommitCycle;
import dev.attest.commit.CommitListener;
import dev.attest.commit.CoordinatorBalancer;
import dev.attest.commit.Participant;
import dev.attest.commit.SessionManager;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.CoordinatorMap;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Loop;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The controller never fences the killed broker here, so every write that has a replica there waits until the test's timeout. */
class DeadBrokerIT {
    private static final List<Integer> TASK_REPLICAS = List.of(0, 1, 2);
    private static final int VICTIM_ID = 3;
    private static final int LOG_PARTITION_COUNT = 8;

    @AutoClose
    private LocalCluster cluster;

    private KafkaFixture fixture;

    @Test
    void sessionWhoseTasksHaveNoReplicaOnAKilledBrokerKeepsCommitting(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                4,
                BrokerOptions.createForTests()
                        .withProperty("transaction.state.log.num.partitions", String.valueOf(LOG_PARTITION_COUNT))
                        .withProperty("broker.session.timeout.ms", "600000")
                        .withProperty("replica.lag.time.max.ms", "600000"));
        try (KafkaFixture opened = new KafkaFixture(cluster.getBootstrapServers())) {
            fixture = opened;
            assignReplicas();
            Owner owner = startExposedOwner(fixture.openLog());
            owner.runUntil(() -> !owner.isExposed());

            cluster.getBrokers().get(VICTIM_ID).kill();

            long expectedCount = owner.commitCount + 10;
            owner.runUntil(() -> owner.commitCount >= expectedCount);
            assertThat(owner.isExposed()).isFalse();
            owner.cycle.close();
        }
    }

    /** The second half of the transaction log has a follower on the victim. */
    private void assignReplicas() {
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        for (int partition = 0; partition < LOG_PARTITION_COUNT; partition++) {
            List<Integer> replicas = partition < LOG_PARTITION_COUNT / 2 ? TASK_REPLICAS : List.of(1, 2, VICTIM_ID);
            moves.put(
                    new TopicPartition("__transaction_state", partition),
                    Optional.of(new NewPartitionReassignment(replicas)));
        }
        getResult(cluster.getAdmin().alterPartitionReassignments(moves).all());
        getResult(cluster.getAdmin()
                .createTopics(Stream.of(fixture.getInput(0), fixture.getOutput(0))
                        .map(partition -> new NewTopic(partition.topic(), Map.of(0, TASK_REPLICAS)))
                        .toList())
                .all());
        fixture.waitUntil(
                () -> getResult(cluster.getAdmin().listPartitionReassignments().reassignments())
                        .isEmpty());
    }

    private Owner startExposedOwner(Log log) {
        for (int seed = 0; ; seed++) {
            Owner owner = new Owner(log, seed);
            owner.runUntil(() -> owner.cycle.getReadySession() != null);
            if (owner.isExposed()) {
                return owner;
            }
            owner.cycle.close();
        }
    }

    /** A thread with one task that has a record in each transaction. */
    private final class Owner extends Loop implements Participant {
        final CommitCycle cycle;
        long commitCount;

        Owner(Log log, int seed) {
            super(Clock.SYSTEM);
            var balancer = new CoordinatorBalancer(
                    Map::of,
                    sessionId -> List.of(TASK_REPLICAS),
                    fixture.topics::getTransactionalId,
                    new SplittableRandom(seed));
            cycle = new CommitCycle(
                    new SessionManager(log, this, balancer),
                    log.openReader(LogReader.Purpose.INPUT),
                    new WorkerSettings(
                            "app", "", "", 1, 0, 100, 1 << 20, 200, 1_000, 10_000, 0, 30_000, FeatureLevel.LATEST),
                    this,
                    Clock.SYSTEM,
                    new CommitListener() {});
        }

        void runUntil(BooleanSupplier condition) {
            fixture.waitUntil(() -> {
                step();
                return condition.getAsBoolean();
            });
        }

        boolean isExposed() {
            return cycle.getReadySession() == null
                    || SessionIds.listProducerIds(cycle.getReadySession().getId()).stream()
                            .limit(TransactionWriter.MAX_TURN_COUNT)
                            .map(fixture.topics::getTransactionalId)
                            .anyMatch(id ->
                                    CoordinatorMap.selectPartition(id, LOG_PARTITION_COUNT) >= LOG_PARTITION_COUNT / 2);
        }

        @Override
        protected void runStep() {
            if (cycle.getReadySession() != null) {
                cycle.enlist(this, 0);
            }
            cycle.startStep();
            cycle.finishStep();
            cycle.poll();
        }

        @Override
        public Share seal() {
            return new Share(
                    List.of(),
                    null,
                    List.of(new ProducerRecord<>(fixture.getOutput(0).topic(), 0, null, new byte[1])));
        }

        @Override
        public void onOutputsCommitted(TransactionWriter writer) {
            commitCount++;
        }

        @Override
        public void onCommitted(CommittedRecord record) {}
    }
}
