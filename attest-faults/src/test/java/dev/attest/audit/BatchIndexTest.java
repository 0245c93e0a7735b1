package dev.attest.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.BatchHeader;
import dev.attest.log.TransactionId;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class BatchIndexTest {
    @Test
    void deletionBetweenTwoSearchesIsAGapBelowTheBatchesOfTheFirst() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopic("output", 1, 1 << 20);
        SimulatedPartition output = cluster.getPartition(new TopicPartition("output", 0));
        for (int index = 0; index < 3; index++) {
            SimulatedTransaction transaction = cluster.beginTransaction(/* producerId= */ 7);
            transaction.append(new ProducerRecord<>("output", 0, null, new byte[1]));
            transaction.commit();
            scheduler.runFor(1_000);
        }

        Trace trace = EvidenceReader.runCheck(
                cluster.connect(), new BlockingScheduling(scheduler, () -> scheduler.runFor(10)), reader -> {
                    BatchIndex index = new BatchIndex(reader, output.getName(), /* producerId= */ 7);
                    return index.readRange(3, 6).thenCompose(done -> {
                        output.deleteBefore(6);
                        return index.findTrace(new TransactionId(7, 0), 0);
                    });
                });

        assertThat(trace.batches()).isEmpty();
        assertThat(trace.gapEndOffset()).isEqualTo(6);
    }

    @Test
    void searchKeepsNoBatchOfAnotherProducer() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopic("output", 1, 1 << 20);
        for (long producerId = 1; producerId <= 100; producerId++) {
            SimulatedTransaction transaction = cluster.beginTransaction(producerId);
            transaction.append(new ProducerRecord<>("output", 0, null, new byte[1]));
            transaction.commit();
            scheduler.runFor(1_000);
        }

        List<Long> producerIds = EvidenceReader.runCheck(
                cluster.connect(), new BlockingScheduling(scheduler, () -> scheduler.runFor(10)), reader -> {
                    BatchIndex index = new BatchIndex(reader, new TopicPartition("output", 0), /* producerId= */ 100);
                    return index.findTrace(new TransactionId(100, 0), 0)
                            .thenApply(trace -> index.streamBatches()
                                    .map(BatchHeader::producerId)
                                    .toList());
                });

        assertThat(producerIds).containsExactly(100L, 100L);
    }
}
