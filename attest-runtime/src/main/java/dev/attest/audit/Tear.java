package dev.attest.audit;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.log.PackedRecords;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.WriteReceipt;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of a transaction that has committed in some of the task's partitions and aborted in others. Committing
 * {@code outputs} and {@code parts} repairs it. Both are empty if only two opposite markers in the changelog show a conflict.
 *
 * @param transactions the torn transaction, after any that it was to repair
 * @param outputs the aborted output records that their partitions still hold
 * @param endOffsets the offset after the aborted records in each partition of {@code outputs}
 * @param parts the parts of the commit record, if the changelog has aborted it
 * @param losses the output records that a repair would omit, one description for each partition
 * @param receiptOrigin null unless the repair stores a {@link WriteReceipt}
 */
public record Tear(
        TopicPartition changelog,
        List<TransactionId> transactions,
        PackedRecords outputs,
        Map<TopicPartition, Long> endOffsets,
        List<ProducerRecord<byte[], byte[]>> parts,
        String description,
        List<String> losses,
        WriteReceipt.@Nullable Origin receiptOrigin) {
    /** Only the changelog shows that {@code outputs} are repaired, so its loss would otherwise repeat them. */
    public boolean needsReceipt() {
        return !outputs.isEmpty();
    }

    public Tear withReceiptOrigin(WriteReceipt.Origin origin) {
        return new Tear(changelog, transactions, outputs, endOffsets, parts, description, losses, origin);
    }

    public Tear withOutputs(PackedRecords records) {
        return new Tear(changelog, transactions, records, endOffsets, parts, description, losses, receiptOrigin);
    }

    /** Returns this tear with the losses of {@code other} too, whose transaction its repair also supersedes. */
    Tear addLosses(Tear other) {
        return new Tear(
                changelog,
                transactions,
                outputs,
                endOffsets,
                parts,
                description,
                Stream.concat(losses.stream(), other.losses.stream()).toList(),
                receiptOrigin);
    }

    /** Throws a {@link LogDamageException} unless a repair gives every result exactly once. */
    public void requireExactRepair() {
        if (!losses.isEmpty()) {
            throw new LogDamageException(
                    new HaltCause.TornTransaction(),
                    description + ". It cannot be repaired, because Kafka has deleted " + String.join(", and ", losses)
                            + ". 'attest recover complete-transaction' commits the rest");
        }
    }

    public TaskOutputs describeOutputs() {
        return new TaskOutputs(changelog, outputs.countByPartition(), transactions, receiptOrigin);
    }
}
