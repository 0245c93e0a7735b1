package dev.attest.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.BatchHeader;
import dev.attest.log.PublishedOffset;
import dev.attest.log.TransactionWriter;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What follows from a lost tail of a topic, of {@code __transaction_state} or of {@code __consumer_offsets}. */
class TruncationTest {
    private static final TopicPartition OUTPUT = new TopicPartition("output", 0);
    private static final UUID SESSION_ID = new UUID(1, 1);
    private static final List<ProducerRecord<byte[], byte[]>> TWO_RECORDS = List.of(
            new ProducerRecord<>(OUTPUT.topic(), 0, null, new byte[1]),
            new ProducerRecord<>(OUTPUT.topic(), 0, null, new byte[1]));

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedLog log = cluster.connect();
    private final SimulatedPartition output;
    private final TransactionWriter writer;

    TruncationTest() {
        cluster.createTopic(OUTPUT.topic(), 1, 100);
        output = cluster.getPartition(OUTPUT);
        writer = waitFor(log.openWriter(SESSION_ID)).join();
    }

    @Test
    void nextMarkerOfTheProducerDecidesRecordsThatLostTheirs() {
        commitRecords().join();
        output.truncateTo(1);
        assertThat(output.getLastStableOffset()).isZero();
        assertThat(cluster.findHangingTransactions(output)).containsExactly(writer.getLastTransactionId());
        commitRecords().join();
        assertThat(output.readCommitted(0)).hasSize(3);

        output.truncateTo(3);
        waitFor(writer.appendRecords(TWO_RECORDS)).join();
        assertThat(cluster.findHangingTransactions(output)).isEmpty();
        waitFor(log.fence(SESSION_ID)).join();
        assertThat(output.getLastStableOffset()).isEqualTo(6);
        assertThat(output.readCommitted(0)).isEmpty();
    }

    @Test
    void batchAfterALostBatchOfTheSameTransactionIsRefused() {
        waitFor(writer.appendRecords(TWO_RECORDS)).join();
        output.truncateTo(1);
        assertThat(commitRecords()).isCompletedExceptionally();
        assertThat(output.getOffsets().end()).isEqualTo(1);
    }

    @Test
    void coordinatorThatLostItsDecisionAbortsAtTheTimeout() {
        waitFor(writer.appendRecords(TWO_RECORDS)).join();
        long offset = cluster.getTransactionLog().getEndOffset();
        commitRecords().join();
        cluster.getTransactionLog().truncateTo(offset, id -> true);
        assertThat(commitRecords()).isCompletedExceptionally();
        scheduler.runFor(10_000);
        assertThat(output.listBatchHeaders(4))
                .extracting(BatchHeader::kind)
                .containsExactly(BatchHeader.Kind.COMMIT, BatchHeader.Kind.ABORT);
        assertThat(output.readCommitted(0)).hasSize(4);
    }

    @Test
    void lostFenceLetsTheSessionCommit() {
        commitRecords().join();
        long offset = cluster.getTransactionLog().getEndOffset();
        waitFor(log.fence(SESSION_ID)).join();
        cluster.getTransactionLog().truncateTo(offset, id -> true);
        commitRecords().join();
        assertThat(output.readCommitted(0)).hasSize(4);
    }

    @Test
    void expiredTransactionalIdIsUnknownAndFenced() {
        commitRecords().join();
        assertThat(waitFor(log.findSessionId(writer.getProducerId())).join()).isPresent();
        cluster.expireTransactionalIds();
        assertThat(waitFor(log.findSessionId(writer.getProducerId())).join()).isEmpty();
        assertThat(commitRecords()).isCompletedExceptionally();
    }

    @Test
    void groupReturnsToItsEarlierOffsets() {
        log.publishOffsets(Map.of(OUTPUT, new PublishedOffset(1, "")));
        scheduler.runFor(100);
        long offset = cluster.getOffsetLog().getEndOffset();
        log.publishOffsets(Map.of(OUTPUT, new PublishedOffset(2, "")));
        scheduler.runFor(100);
        cluster.getOffsetLog().expireOffsets();
        assertThat(cluster.getGroupOffsets()).isEmpty();
        cluster.getOffsetLog().truncateTo(offset);
        assertThat(cluster.getGroupOffsets()).isEqualTo(Map.of(OUTPUT, new PublishedOffset(1, "")));
    }

    private CompletableFuture<long[]> commitRecords() {
        return waitFor(writer.commit(List.of(), TWO_RECORDS));
    }

    /** Also waits for the markers. */
    private <T> CompletableFuture<T> waitFor(CompletableFuture<T> future) {
        scheduler.runFor(500);
        assertThat(future).isDone();
        return future;
    }
}
