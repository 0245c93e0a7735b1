package dev.attest.commit;

import dev.attest.log.TransactionWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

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

    /** The lowest mean of an interval is about two thirds of the usual one. */
    private static final double MAX_BASELINE_RATIO = 3;

    /** Lets the baseline follow a lasting change of all brokers within minutes. */
    private static final double BASELINE_GROWTH_PER_INTERVAL = 1.01;

    /** One producer's commits since the last check. */
    private static final class Samples {
        int commitCount;
        long produceMs;
        long coordinatorMs;
        int slowIntervalCount;
    }

    private final Samples[] samples = new Samples[TransactionWriter.MAX_TURN_COUNT];
    private final Map<Integer, Long> expiryTimesMs = new HashMap<>();

    /** The lowest recent mean time of a commit request, under any ID. */
    private double baselineMs = Double.POSITIVE_INFINITY;

    private int degradedIntervalCount;

    SlowCoordinators() {
        clearSamples();
    }

    /** Follows a change of the session's producers. */
    void clearSamples() {
        Arrays.setAll(samples, index -> new Samples());
        degradedIntervalCount = 0;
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
        double produceMs = findLowestMeanMs(producer -> producer.produceMs);
        double coordinatorMs = findLowestMeanMs(producer -> producer.coordinatorMs);
        updateBaseline();
        // A slow coordinator also delays the batches, because their leader asks it. A healthy one replicates no slower
        // than they do.
        double limitMs = MAX_LATENCY_RATIO * (produceMs + Math.min(produceMs, coordinatorMs)) + MIN_EXCESS_MS;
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
        suspectBrokers(slowIds, nowMs);
        if (!slowIds.isEmpty()) {
            // When both producers were slow, all their brokers became suspects.
            expiryTimesMs.keySet().removeAll(fastIds);
        }
    }

    void suspectBrokers(Collection<Integer> brokerIds, long nowMs) {
        brokerIds.forEach(brokerId -> expiryTimesMs.put(brokerId, nowMs + SUSPICION_TIMEOUT_MS));
    }

    /** Returns whether both coordinators are much slower than the session's earlier ones. Other brokers may be too. */
    boolean isDegraded() {
        return degradedIntervalCount >= MIN_SLOW_INTERVAL_COUNT;
    }

    private void updateBaseline() {
        int commitCount = Arrays.stream(samples)
                .mapToInt(producer -> producer.commitCount)
                .sum();
        if (commitCount > 0) {
            double meanMs = Arrays.stream(samples)
                            .mapToDouble(producer -> producer.coordinatorMs)
                            .sum()
                    / commitCount;
            // The few commits of a slow interval can all be fast by chance.
            int change = meanMs > MAX_BASELINE_RATIO * baselineMs + MIN_EXCESS_MS ? 1 : -1;
            degradedIntervalCount = Math.max(0, Math.min(2 * MIN_SLOW_INTERVAL_COUNT, degradedIntervalCount + change));
            baselineMs = Math.min(meanMs, BASELINE_GROWTH_PER_INTERVAL * Math.max(1, baselineMs));
        }
    }

    private double findLowestMeanMs(ToLongFunction<Samples> getTotalMs) {
        return Arrays.stream(samples)
                .filter(producer -> producer.commitCount > 0)
                .mapToDouble(producer -> (double) getTotalMs.applyAsLong(producer) / producer.commitCount)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Returns how many of {@code replicas} are suspected. */
    int countSuspects(List<Integer> replicas) {
        return (int) replicas.stream().filter(expiryTimesMs::containsKey).count();
    }
}
