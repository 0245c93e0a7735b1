package dev.attest.commit;

import dev.attest.log.GapCheck;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A running task, as the {@link Committer} sees it. */
public interface Participant {
    /**
     * A task's share of one transaction. {@code parts} are the changelog records of {@code record}. The share that repairs a torn
     * transaction has {@code repair} instead of {@code record}, and can have no parts.
     */
    record Share(
            Collection<ProducerRecord<byte[], byte[]>> outputs,
            @Nullable CommitRecord record,
            List<ProducerRecord<byte[], byte[]>> parts,
            @Nullable TaskOutputs repair) {
        public Share(
                Collection<ProducerRecord<byte[], byte[]>> outputs,
                CommitRecord record,
                List<ProducerRecord<byte[], byte[]>> parts) {
            this(outputs, record, parts, null);
        }
    }

    /** Returns the changelog records that carry {@code record}. */
    static List<ProducerRecord<byte[], byte[]>> encodeRecord(
            CommitRecord record, TopicPartition changelog, int maxPartBytes) {
        List<ProducerRecord<byte[], byte[]>> parts = new ArrayList<>(1);
        for (byte[] part : record.encodeParts(maxPartBytes)) {
            parts.add(new ProducerRecord<>(changelog.topic(), changelog.partition(), null, part));
        }
        return parts;
    }

    /** Takes what the task has staged, or returns null if it has nothing that may be committed. */
    @Nullable
    Share seal();

    /** Returns null unless a share with records in {@code outputs} needs a {@link WriteReceipt}. */
    default WriteReceipt.@Nullable Origin findReceiptOrigin(Set<TopicPartition> outputs) {
        return null;
    }

    /** Follows {@link #seal} of a share with records in {@code outputs}, and returns its {@link TaskOutputs#minOffsets}. */
    default Map<TopicPartition, Long> beginWrites(Set<TopicPartition> outputs) {
        return Map.of();
    }

    /** Returns the record at which the last share's {@link GapCheck} starts, or null if it needs none. */
    default GapCheck.@Nullable Start findGapStart() {
        return null;
    }

    /** Precedes {@link #onCommitted}. The last commit of {@code writer} has this participant's outputs. */
    default void onOutputsCommitted(TransactionWriter writer) {}

    /** Receives the record of the last share, after Kafka has confirmed the transaction. */
    void onCommitted(CommittedRecord record);
}
