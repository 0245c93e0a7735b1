package dev.attest.testkit.simulation;

import dev.attest.log.GapCheck;
import dev.attest.log.TaskOutputs;
import dev.attest.log.transaction.ProducerThrottle;
import dev.attest.log.transaction.ProducerTransport;
import dev.attest.log.transaction.ProducerWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The production writer on simulated requests. It can also write as the releases before 0.3.0 did. */
final class SimulatedWriter extends ProducerWriter {
    private final SimulatedCluster cluster;

    SimulatedWriter(
            SimulatedCluster cluster,
            ProducerTransport transport,
            ProducerThrottle throttle,
            int turnCount,
            List<String> topics) {
        super(transport, throttle, turnCount, topics);
        this.cluster = cluster;
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts) {
        List<ProducerRecord<byte[], byte[]>> records = cluster.isOmittingChangelogHeaders()
                ? changelogRecords.stream()
                        .map(record ->
                                new ProducerRecord<>(record.topic(), record.partition(), record.key(), record.value()))
                        .toList()
                : changelogRecords;
        // The releases without output indexes have no gap check either.
        return cluster.isOmittingOutputIndexes()
                ? super.commit(outputs, records, List.of(), Map.of())
                : super.commit(outputs, records, tasks, gapStarts);
    }
}
