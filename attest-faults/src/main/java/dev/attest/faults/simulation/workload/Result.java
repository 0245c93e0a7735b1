package dev.attest.faults.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A record that a commit's state implies in an output.
 *
 * @param content as {@link Workload#describeResult} gives it
 * @param causes the input that it is the result of, or nothing if the model cannot tell which of the commit's inputs that is
 * @param isWritten false if the commit has replayed its input without output
 */
public record Result(
        TopicPartition partition, String content, List<ConsumerRecord<byte[], byte[]>> causes, boolean isWritten) {
    /** Returns this result with {@code inputs} as its causes, unless it has one. */
    public Result withDefaultCauses(List<ConsumerRecord<byte[], byte[]>> inputs) {
        return causes.isEmpty() ? new Result(partition, content, inputs, isWritten) : this;
    }

    static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return decodeText(record.key()) + "=" + decodeText(record.value()) + " at " + record.timestamp();
    }

    private static String decodeText(byte @Nullable [] bytes) {
        return bytes == null ? "null" : new String(bytes, StandardCharsets.UTF_8);
    }
}
