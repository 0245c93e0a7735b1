package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the brokers that delay a session only through its coordinators. It compares the producers that are used in turn with each
 * other and with the replication of their batches, so it needs no request, and suspects nobody when all brokers are slow ({@code
 * journal/slow-broker.md}).
 */
final class SlowCoordinators {
    /** A broker that has recovered is used again after this time. One that has not costs two slow intervals. */
    static final long SUSPICION_TIMEOUT_MS = 300_000;

    private static final double MAX_LATENCY_RATIO = 1.5;

    /** A smaller excess is a small part of a record's wait. */
    private static final double MIN_EXCESS_MS = 30;

    /** One pause of a broker or of this process falls into one interval. */
    private static final int MIN_SLOW_INTERVAL_COUNT = 2;

    /** One producer's commits since the last check. */
    private static final class Samples {
        int commitCount;
        long produceMs;
        long coordinatorMs;
        int slowIntervalCount;
    }

    private final Samples[] samples = new Samples[TransactionWriter.MAX_TURN_COUNT];
    private final Map<Integer, Long> expiryTimesMs = new HashMap<>();

    SlowCoordinators() {
        clearSamples();
    }

    /** Follows a change of the session's producers. */
    void clearSamples() {
        Arrays.setAll(samples, index -> new Samples());
    }

    void recordCommit(int producerIndex, TransactionWriter.Timings timings) {
        if (producerIndex < samples.length) {
            samples[producerIndex].commitCount++;
            samples[producerIndex].produceMs += timings.produceMs();
            samples[producerIndex].coordinatorMs += timings.endTransactionMs();
        }
    }

    /** Ends an interval. {@code replicas} has the brokers of each producer's partition of the transaction log. */
    void checkProducers(List<List<Integer>> replicas, IntPredicate isUnavoidable, long nowMs) {
        expiryTimesMs.values().removeIf(expiryMs -> expiryMs <= nowMs);
        double limitMs = computeLimitMs();
        Set<Integer> slowIds = new HashSet<>();
        Set<Integer> fastIds = new HashSet<>();
        for (int index = 0; index < samples.length; index++) {
            Samples producer = samples[index];
            if (producer.commitCount == 0) {
                // A producer that is not ready loses its turns, so this is no sign of recovery.
                continue;
            }
            boolean isSlow = producer.produceMs + producer.coordinatorMs > limitMs * producer.commitCount;
            samples[index] = new Samples();
            samples[index].slowIntervalCount = isSlow ? producer.slowIntervalCount + 1 : 0;
            if (!isSlow) {
                fastIds.addAll(replicas.get(index));
            } else if (samples[index].slowIntervalCount >= MIN_SLOW_INTERVAL_COUNT) {
                slowIds.addAll(replicas.get(index));
            }
        }
        slowIds.removeIf(brokerId -> fastIds.contains(brokerId) || isUnavoidable.test(brokerId));
        slowIds.forEach(brokerId -> expiryTimesMs.put(brokerId, nowMs + SUSPICION_TIMEOUT_MS));
        expiryTimesMs.keySet().removeIf(isUnavoidable::test);
    }

    /** A slow coordinator also delays the batches, because their leader asks it. A healthy one replicates no slower than they do. */
    private double computeLimitMs() {
        double produceMs = Double.POSITIVE_INFINITY;
        double coordinatorMs = Double.POSITIVE_INFINITY;
        for (Samples producer : samples) {
            if (producer.commitCount > 0) {
                produceMs = Math.min(produceMs, (double) producer.produceMs / producer.commitCount);
                coordinatorMs = Math.min(coordinatorMs, (double) producer.coordinatorMs / producer.commitCount);
            }
        }
        return MAX_LATENCY_RATIO * (produceMs + Math.min(produceMs, coordinatorMs)) + MIN_EXCESS_MS;
    }

    /** Returns how many of {@code replicas} are suspected. */
    int countSuspects(List<Integer> replicas) {
        return (int) replicas.stream().filter(expiryTimesMs::containsKey).count();
    }
}
