package dev.attest.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Shows that the simulated log reaches the outcomes that a test cannot provoke on real brokers at will. */
class SimulatedLogTest {
    private static final TopicPartition OUTPUT = new TopicPartition("output", 0);
    private static final TopicPartition CHANGELOG = new TopicPartition("changelog", 0);
    private static final UUID SESSION_ID = new UUID(1, 1);

    private Scheduler scheduler;
    private SimulatedCluster cluster;
    private SimulatedLog log;

    @Test
    void transactionsAreAtomicWhateverTheClientIsTold() {
        Set<String> outcomes = new TreeSet<>();
        for (long seed = 0; seed < 500; seed++) {
            startCluster(seed);
            CompletableFuture<long[]> commit = startCommit();
            log.getConnection().setLossProbability(0.4);
            scheduler.runFor(scheduler.drawLogUniform(2_000));
            waitFor(cluster.connect().fence(SESSION_ID));
            scheduler.runFor(60_000);
            int outputCount = cluster.getPartition(OUTPUT).readCommitted(0).size();
            assertThat(cluster.getPartition(CHANGELOG).readCommitted(0)).hasSize(outputCount / 2);
            assertThat(commit).isDone();
            outcomes.add((commit.isCompletedExceptionally() ? "failed " : "confirmed ") + outputCount);
        }
        assertThat(outcomes).containsExactly("confirmed 2", "failed 0", "failed 2");
    }

    @Test
    void lastStableOffsetTrailsAConfirmedCommit() {
        startCluster(1);
        cluster.setMaxMarkerDelayMs(1_000_000_000);
        waitFor(startCommit());
        assertThat(cluster.getPartition(CHANGELOG).getLastStableOffset()).isZero();
        scheduler.runFor(1_000_000_000);
        assertThat(cluster.getPartition(CHANGELOG).readCommitted(0)).hasSize(1);
    }

    @Test
    void timeoutAbortsTheTransactionOfADeadProcess() {
        startCluster(1);
        CompletableFuture<long[]> commit = startCommit();
        assertThat(scheduler.runUntil(
                        () -> cluster.getPartition(CHANGELOG).getOffsets().end() > 0, 1_000))
                .isTrue();
        log.getConnection().kill();
        scheduler.runFor(5_000);
        assertThat(cluster.getPartition(CHANGELOG).getLastStableOffset()).isZero();
        scheduler.runFor(6_000);
        assertThat(cluster.getPartition(CHANGELOG).getLastStableOffset()).isEqualTo(2);
        assertThat(cluster.getPartition(CHANGELOG).readCommitted(0)).isEmpty();
        assertThat(commit).isNotDone();
    }

    @Test
    void failedAppendCanArriveLaterButOnlyOnce() {
        Set<String> outcomes = new TreeSet<>();
        for (long seed = 0; seed < 200; seed++) {
            startCluster(seed);
            log.getConnection().setBlocked(true, false);
            assertThatThrownBy(() -> waitFor(log.append(OUTPUT, null, null))).hasCauseInstanceOf(LogException.class);
            long countAtFailure = cluster.getPartition(OUTPUT).getOffsets().end();
            scheduler.runFor(60_000);
            outcomes.add(countAtFailure + " then "
                    + cluster.getPartition(OUTPUT).getOffsets().end());
        }
        assertThat(outcomes).containsExactly("0 then 0", "0 then 1", "1 then 1");
    }

    @Test
    void cursorDetectsADivergedLogByItsLeaderEpoch() {
        startCluster(1);
        cluster.append(createRecord(OUTPUT));
        cluster.getPartition(OUTPUT).loseTail(0);
        cluster.append(createRecord(OUTPUT));
        Cursor cursor = log.openReader(LogReader.Purpose.INPUT).openCursor(OUTPUT, new InputPosition(1, 0), () -> {});
        scheduler.runFor(100);
        assertThatThrownBy(cursor::poll).isInstanceOf(PositionLostException.class);
    }

    @Test
    void compactionKeepsTheLastRecordOfEachKeyAndRecentTombstones() {
        startCluster(1);
        byte[][] keys = {{1}, {2}, {1}, {2}, {3}};
        for (int index = 0; index < keys.length; index++) {
            cluster.append(new ProducerRecord<>(OUTPUT.topic(), keys[index], index == 3 ? null : new byte[0]));
        }
        SimulatedPartition partition = cluster.getPartition(OUTPUT);
        partition.compact(Long.MAX_VALUE, 1_000);
        assertThat(partition.readCommitted(0))
                .extracting(ConsumerRecord::offset)
                .containsExactly(2L, 3L, 4L);
        scheduler.runFor(2_000);
        partition.compact(Long.MAX_VALUE, 1_000);
        assertThat(partition.readCommitted(0))
                .extracting(ConsumerRecord::offset)
                .containsExactly(2L, 4L);
    }

    private void startCluster(long seed) {
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(scheduler);
        cluster.createTopic(OUTPUT.topic(), 1, 1_000);
        cluster.createTopic(CHANGELOG.topic(), 1, 1_000);
        log = cluster.connect();
    }

    private CompletableFuture<long[]> startCommit() {
        return waitFor(log.openWriter(SESSION_ID))
                .commit(List.of(createRecord(OUTPUT), createRecord(OUTPUT)), List.of(createRecord(CHANGELOG)));
    }

    private static ProducerRecord<byte[], byte[]> createRecord(TopicPartition partition) {
        return new ProducerRecord<>(partition.topic(), partition.partition(), null, new byte[1]);
    }

    private <T> T waitFor(CompletableFuture<T> future) {
        assertThat(scheduler.runUntil(future::isDone, 60_000)).isTrue();
        return future.join();
    }
}
