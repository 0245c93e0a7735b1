package dev.attest.log;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A changelog record that locates one task's output records of the same transaction. A transaction can have several, of
 * which the last one that names a partition counts.
 *
 * @param coordinatorEpoch a leader epoch of the transaction log from before the transaction's first record, or -1
 * @param repairedTransactions the torn transactions whose aborted records the transaction repeats
 */
public record OutputIndex(int coordinatorEpoch, List<TransactionId> repairedTransactions, List<Range> ranges) {
    /** Keeps a record below any usable {@code max.message.bytes}. */
    static final int MAX_RANGE_COUNT = 16;

    private static final int FORMAT_VERSION = 1;
    private static final byte[] KEY = "outputs".getBytes(StandardCharsets.UTF_8);

    /**
     * Consecutive sequence numbers of the transaction, whose first batch is at or after {@code searchOffset}.
     *
     * @param laterRecordCount the number of other tasks' records of the transaction that follow in {@code partition}
     */
    public record Range(
            TopicPartition partition, long searchOffset, int firstSequence, int recordCount, int laterRecordCount) {
        public Range(TopicPartition partition, long searchOffset, int firstSequence, int recordCount) {
            this(partition, searchOffset, firstSequence, recordCount, 0);
        }

        /** Returns the number of the transaction's records in {@code partition}, of all tasks. */
        public long getTotalRecordCount() {
            return (long) firstSequence + recordCount + laterRecordCount;
        }
    }

    /** Returns null for another kind of record, and throws a {@link LogException} for an unreadable index. */
    public static @Nullable OutputIndex decodeRecord(
            TopicPartition changelog, byte @Nullable [] key, byte @Nullable [] value) {
        if (!Arrays.equals(key, KEY) || value == null) {
            return null;
        }
        String name = "an output index in " + changelog;
        try {
            ByteReader input = new ByteReader(value);
            int version = input.readByte();
            if (version != FORMAT_VERSION) {
                throw new LogException(name + " has format version " + version + ", but this release reads 1", null);
            }
            return readFields(input);
        } catch (CorruptionException e) {
            throw new LogException(name + " is malformed: " + e.getMessage(), e);
        }
    }

    private static OutputIndex readFields(ByteReader input) {
        int coordinatorEpoch = input.readVarInt() - 1;
        List<TransactionId> repaired = new ArrayList<>();
        for (int count = input.readVarInt(); count > 0; count--) {
            repaired.add(new TransactionId(input.readVarLong(), input.readVarInt()));
        }
        List<Range> ranges = new ArrayList<>();
        String topic = "";
        while (input.getRemaining() > 0) {
            String name = input.readString();
            topic = name.isEmpty() ? topic : name;
            TopicPartition partition = new TopicPartition(topic, input.readVarInt());
            long searchOffset = input.readVarLong();
            int firstSequence = input.readVarInt();
            int recordCount = input.readVarInt();
            int laterRecordCount = 0;
            if (recordCount == 0) {
                laterRecordCount = input.readVarInt();
                recordCount = input.readVarInt();
            }
            ranges.add(new Range(partition, searchOffset, firstSequence, recordCount, laterRecordCount));
        }
        return new OutputIndex(coordinatorEpoch, repaired, ranges);
    }

    ProducerRecord<byte[], byte[]> encodeRecord(TopicPartition changelog) {
        ByteWriter output = new ByteWriter(64);
        output.writeByte(FORMAT_VERSION);
        output.writeVarLong(coordinatorEpoch + 1L);
        output.writeVarLong(repairedTransactions.size());
        for (TransactionId repaired : repairedTransactions) {
            output.writeVarLong(repaired.producerId());
            output.writeVarLong(repaired.producerEpoch());
        }
        String previousTopic = "";
        for (Range range : ranges) {
            String topic = range.partition().topic();
            output.writeString(topic.equals(previousTopic) ? "" : topic);
            previousTopic = topic;
            output.writeVarLong(range.partition().partition());
            output.writeVarLong(range.searchOffset());
            output.writeVarLong(range.firstSequence());
            // A count of 0 is the prefix of laterRecordCount.
            if (range.laterRecordCount() > 0 || range.recordCount() == 0) {
                output.writeVarLong(0);
                output.writeVarLong(range.laterRecordCount());
            }
            output.writeVarLong(range.recordCount());
        }
        return new ProducerRecord<>(changelog.topic(), changelog.partition(), KEY.clone(), output.toByteArray());
    }
}
