package dev.attest.audit;

import dev.attest.store.io.RecordCodec;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Writes audit checkpoints in the format of 0.4.0. */
public final class FormerCheckpoints {
    private record Checkpoint(
            UUID changelogId,
            long position,
            AuditedEpochs epochs,
            long electionCount,
            int anchorCount,
            List<AuditCheckpoint.Output> outputs) {}

    private static final RecordCodec<Checkpoint> CODEC = new RecordCodec<>(Checkpoint.class);

    private FormerCheckpoints() {}

    /** Appends the last checkpoint of {@code changelog} again. It must have one record. */
    public static void repeatLastCheckpoint(SimulatedCluster cluster, SimulatedPartition changelog) {
        ConsumerRecord<byte[], byte[]> last = changelog.readCommitted(0).stream()
                .filter(record -> AuditCheckpoint.decodePart(record) != null)
                .reduce((first, second) -> second)
                .orElseThrow();
        byte[] fields = CODEC.encode(CODEC.decode(Arrays.copyOfRange(last.value(), 1, last.value().length)));
        byte[] value = ByteBuffer.allocate(1 + fields.length)
                .put(last.value()[0])
                .put(fields)
                .array();
        cluster.append(new ProducerRecord<>(last.topic(), last.partition(), last.key(), value));
    }
}
