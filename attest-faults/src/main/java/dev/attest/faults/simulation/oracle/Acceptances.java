package dev.attest.faults.simulation.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** When the operator first accepted each kind of deviation for each input record. */
final class Acceptances {
    static final long NEVER = Long.MAX_VALUE;

    /** A null {@code input} stands for any input of the task. */
    private record Key(
            Deviation.Kind kind, int task, @Nullable ConsumerRecord<byte[], byte[]> input) {}

    private final Map<Key, Long> timesMs = new HashMap<>();

    /** Those that a printed range names, or that have excused a difference. */
    private final Set<Key> permanentKeys = new HashSet<>();

    void addAcceptance(Deviation deviation, int task, List<ConsumerRecord<byte[], byte[]>> inputs, long nowMs) {
        Stream.concat(
                        Stream.of(new Key(deviation.kind(), task, null)),
                        inputs.stream().map(input -> new Key(deviation.kind(), task, input)))
                .forEach(key -> {
                    timesMs.putIfAbsent(key, nowMs);
                    if (deviation.isBounded()) {
                        permanentKeys.add(key);
                    }
                });
    }

    /** Returns the first acceptance for any of {@code inputs}, or for any input of the task if that list is empty. */
    long findTimeMs(Deviation.Kind kind, int task, List<ConsumerRecord<byte[], byte[]>> inputs) {
        Key first = new Key(kind, task, null);
        long firstMs = timesMs.getOrDefault(first, NEVER);
        if (!inputs.isEmpty()) {
            firstMs = NEVER;
            for (ConsumerRecord<byte[], byte[]> input : inputs) {
                Key key = new Key(kind, task, input);
                long timeMs = timesMs.getOrDefault(key, NEVER);
                if (timeMs < firstMs) {
                    first = key;
                    firstMs = timeMs;
                }
            }
        }
        if (firstMs != NEVER) {
            permanentKeys.add(first);
        }
        return firstMs;
    }

    /** Removes what only a loss without a range has accepted, unless {@link #findTimeMs} has returned it. */
    void removeUnused() {
        timesMs.keySet().retainAll(permanentKeys);
    }
}
