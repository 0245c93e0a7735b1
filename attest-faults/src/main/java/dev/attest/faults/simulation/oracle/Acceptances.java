package dev.attest.faults.simulation.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** When the operator first accepted each kind of deviation for each input record. */
final class Acceptances {
    static final long NEVER = Long.MAX_VALUE;

    /** A null {@code input} stands for any input of the task. */
    private record Key(
            Deviation.Kind kind, int task, @Nullable ConsumerRecord<byte[], byte[]> input) {}

    private final Map<Key, Long> timesMs = new HashMap<>();

    void addAcceptance(Deviation.Kind kind, int task, List<ConsumerRecord<byte[], byte[]>> inputs, long nowMs) {
        timesMs.putIfAbsent(new Key(kind, task, null), nowMs);
        inputs.forEach(input -> timesMs.putIfAbsent(new Key(kind, task, input), nowMs));
    }

    /** Returns the first acceptance for any of {@code inputs}, or for any input of the task if that list is empty. */
    long findTimeMs(Deviation.Kind kind, int task, List<ConsumerRecord<byte[], byte[]>> inputs) {
        return inputs.stream()
                .mapToLong(input -> timesMs.getOrDefault(new Key(kind, task, input), NEVER))
                .min()
                .orElse(timesMs.getOrDefault(new Key(kind, task, null), NEVER));
    }
}
