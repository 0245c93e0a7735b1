package dev.attest.faults.simulation.oracle;

import java.util.ArrayList;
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

    private record Period(long startMs, long endMs) {}

    private final Map<Key, Long> timesMs = new HashMap<>();

    /** Those that a printed range names, or that have excused a difference. */
    private final Set<Key> permanentKeys = new HashSet<>();

    /** The periods from the acceptance of a repeat to its removal. */
    private final Map<Key, List<Period>> endedPeriods = new HashMap<>();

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

    /** Returns whether a repeat of any of {@code inputs} was accepted at {@code timeMs}. A later state can be the first to show it as one. */
    boolean isRepeatAccepted(int task, List<ConsumerRecord<byte[], byte[]>> inputs, long timeMs) {
        return findTimeMs(Deviation.Kind.REPEATED_RESULTS, task, inputs) <= timeMs
                || inputs.stream()
                        .map(input -> new Key(Deviation.Kind.REPEATED_RESULTS, task, input))
                        .flatMap(key -> endedPeriods.getOrDefault(key, List.of()).stream())
                        .anyMatch(period -> period.startMs() <= timeMs && timeMs < period.endMs());
    }

    /** Removes what only a loss without a range has accepted, unless {@link #findTimeMs} has returned it. */
    void removeUnused(long nowMs) {
        timesMs.forEach((key, startMs) -> {
            if (key.kind() == Deviation.Kind.REPEATED_RESULTS && !permanentKeys.contains(key)) {
                endedPeriods.computeIfAbsent(key, unused -> new ArrayList<>()).add(new Period(startMs, nowMs));
            }
        });
        timesMs.keySet().retainAll(permanentKeys);
    }
}
