package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tears the transactions of a job whose tasks all write to each partition of a repartition topic. */
class TornRepartitionTest extends LoadedFleetTestBase {
    private static final int PARTITION_COUNT = 3;

    private FeatureLevel maxFeatureLevel = FeatureLevel.LATEST;
    private History history;
    private LogObserver observer;

    @Override
    void prepareEnvironment() {
        environment = new Environment(
                scheduler,
                environment.scenario(),
                new SimulatedCluster(scheduler),
                // Ordered stages need level 4.
                maxFeatureLevel.isAtLeast(FeatureLevel.LEVEL_4) ? new OrdersWorkload(scheduler) : new RelayWorkload(),
                recorder);
        environment.cluster().createTopics(environment.getTopics(), PARTITION_COUNT, 1 << 20);
        history = new History(environment.workload(), PARTITION_COUNT);
        observer = new LogObserver(environment, history);
        environment.cluster().setListener(observer);
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new HaltsOnlyOnDamage());
    }

    @Override
    long getTruncationDelayMs() {
        return 2_000;
    }

    @Override
    FeatureLevel getMaxFeatureLevel() {
        return maxFeatureLevel;
    }

    @ParameterizedTest
    @CsvSource({"true, LEVEL_3", "false, LEVEL_3", "true, LEVEL_4", "false, LEVEL_4"})
    void truncationWaitsForTheRepairOfATaskThatIsDown(boolean isStageAborted, FeatureLevel level) {
        maxFeatureLevel = level;
        startWorkers(1, 0, PARTITION_COUNT, 5_000);
        String stage = environment.getTopics().managed().get(0);
        Set<TopicPartition> partitions = new HashSet<>();
        List<SimulatedPartition> changelogs = List.of();
        Optional<TopicPartition> target = Optional.empty();
        for (int attempt = 0; attempt < 100 && target.isEmpty(); attempt++) {
            runFor(5_000);
            partitions.clear();
            environment
                    .cluster()
                    .getTransactionLog()
                    .tearTransaction(new SimulatedTransactionLog.Conflict(false, partition -> {
                        partitions.add(partition);
                        return partition.topic().equals(stage) == isStageAborted;
                    }));
            assertThat(scheduler.runUntil(() -> !partitions.isEmpty(), 10_000)).isTrue();
            String changelogTopic = environment.getTopics().getChangelog();
            changelogs = partitions.stream()
                    .filter(partition -> partition.topic().equals(changelogTopic))
                    .map(environment.cluster()::getPartition)
                    .toList();
            // The task that reads and truncates this partition is not in the transaction, and so can run.
            target = partitions.stream()
                    .filter(partition -> partition.topic().equals(stage)
                            && !partitions.contains(new TopicPartition(changelogTopic, partition.partition())))
                    .findFirst();
        }
        SimulatedPartition stagePartition = environment.cluster().getPartition(target.orElseThrow());
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
        changelogs.forEach(SimulatedPartition::beginOutage);
        fleet.machines().get(0).setEnabled(true);
        runFor(60_000);
        long endOffset = stagePartition.getOffsets().end();

        changelogs.forEach(SimulatedPartition::endOutage);
        runFor(60_000);
        producer.stop();
        producer.appendToAll();
        runFor(60_000);

        assertThat(observer.hasTornTransaction()).isFalse();
        assertThat(history.getUnprocessedCount()).isZero();
        assertThat(stagePartition.getOffsets().start()).isGreaterThan(endOffset);
    }

    @Test
    void everyOutputIsRepairedWithExactlyTheRecordsOfItsTask() {
        Set<String> notes = new HashSet<>();
        recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted) {
                notes.add(noted.name());
            }
        });
        startWorkers(1, 0, PARTITION_COUNT, 5_000);

        for (int index = 0; index < 200; index++) {
            long salt = environment.drawSeed();
            environment
                    .cluster()
                    .getTransactionLog()
                    .tearTransaction(new SimulatedTransactionLog.Conflict(
                            index % 2 == 0,
                            partition -> new SplittableRandom(salt + partition.hashCode()).nextBoolean()));
            runFor(500);
        }
        environment.cluster().getTransactionLog().cancelTears();
        producer.stop();
        producer.appendToAll();
        runFor(60_000);

        assertThat(observer.hasTornTransaction()).isFalse();
        assertThat(history.getUnprocessedCount()).isZero();
        assertThat(environment.getTopics().outputs()).allMatch(topic -> notes.contains("tear repaired in " + topic));
    }
}
