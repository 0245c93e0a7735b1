package dev.attest.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.changelog.Changelog;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryPrefetchTest {
    private static final TopicPartition CHANGELOG = new TopicPartition("changelog", 0);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final Log log = cluster.connect();
    private final BlockingScheduling scheduling = new BlockingScheduling(scheduler, () -> scheduler.runFor(10));
    private final EvidenceReader reader = new EvidenceReader(log, scheduling);

    @BeforeEach
    void createChangelog() {
        cluster.createTopic(CHANGELOG.topic(), 1, 1 << 20);
    }

    @Test
    void historyFromTheLastCommitOnNeedsNoFurtherRequest() {
        commitRecord(/* producerId= */ 1);
        long commitOffset = commitRecord(/* producerId= */ 2);
        TaskHistory history = prefetchHistory(commitOffset);

        var transactions = history.readTransactions(commitOffset);

        assertThat(reader.poll(transactions)).isTrue();
        assertThat(history.batches.streamBatches()).hasSize(2).allMatch(batch -> batch.producerId() == 2);
    }

    @Test
    void pageThatLacksAMarkerIsDiscarded() {
        long commitOffset = commitRecord(/* producerId= */ 1);
        cluster.beginTransaction(/* producerId= */ 2).append(createRecord());

        assertThat(prefetchHistory(commitOffset).batches.streamBatches()).isEmpty();
    }

    private long commitRecord(long producerId) {
        SimulatedTransaction transaction = cluster.beginTransaction(producerId);
        long offset = transaction.append(createRecord());
        transaction.commit();
        scheduler.runFor(1_000);
        return offset;
    }

    private TaskHistory prefetchHistory(long commitOffset) {
        CompletableFuture<Long> barrierAppend = new CompletableFuture<>();
        Changelog changelog = new Changelog(CHANGELOG, log, log.openReader(LogReader.Purpose.CHANGELOG), scheduling);
        HistoryPrefetch prefetch = new HistoryPrefetch(changelog, /* startOffset= */ 0, barrierAppend);
        barrierAppend.complete(cluster.append(createRecord()));
        scheduler.runFor(1_000);
        TaskHistory history = new TaskHistory(reader, CHANGELOG, new UUID(0, 0), barrierAppend.join());
        prefetch.addTo(history, commitOffset);
        return history;
    }

    private static ProducerRecord<byte[], byte[]> createRecord() {
        return new ProducerRecord<>(CHANGELOG.topic(), CHANGELOG.partition(), new byte[1], new byte[1]);
    }
}
