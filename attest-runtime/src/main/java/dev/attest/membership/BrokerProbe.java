package dev.attest.membership;

import dev.attest.log.BrokerStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this worker reaches a broker. Comparing the findings of two workers tells a fault between one worker and
 * a broker, which a move cures, from a fault of the broker, which no move cures.
 *
 * <p>A worker probes only the brokers for which its own requests wait, until they answer, and one other for comparison. A
 * witness also probes the brokers that the coordinator names. See {@code journal/probe-volume.md}.
 */
final class BrokerProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(BrokerProbe.class);

    /** The requests per timeout of a witness, whose answers count for half a timeout. */
    private static final int WITNESS_REQUEST_COUNT = 6;

    /** A broker is unreachable after this many of the other brokers' round trips, and after the probe timeout. */
    private static final int ROUND_TRIP_FACTOR = 4;

    /** An overdue broker that answers is asked again after this fraction of the time for which it has been overdue. */
    private static final double BACKOFF_FRACTION = 0.5;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private static final class Broker {
        @Nullable
        CompletableFuture<Boolean> request;

        long unansweredSinceMs = Long.MAX_VALUE;
        long overdueSinceMs = Long.MAX_VALUE;
        long sentMs = NEVER;

        /** The longest recent time of a request. Each answer halves the earlier ones. */
        long roundTripMs;

        long answerMs = NEVER;
        long unreachableMs = NEVER;

        boolean isUnanswered() {
            return unansweredSinceMs != Long.MAX_VALUE;
        }
    }

    private final MembershipContext context;
    private final long timeoutMs;

    /** For this time after a failure, a broker is not called reachable. */
    private final long marginMs;

    private final long maxIntervalMs;
    private final SortedMap<Integer, Broker> brokers = new TreeMap<>();
    private Reachability reachability = Reachability.UNKNOWN;

    /** When the latest request with an answer was sent. A worker that is itself slow gets no answer to a later request. */
    private long answeredRequestMs = NEVER;

    private long pollMs;
    private long comparisonMs = NEVER;
    private long slowBrokerProbeMs = NEVER;

    BrokerProbe(MembershipContext context) {
        this.context = context;
        timeoutMs = context.timing().probeTimeoutMs();
        marginMs = context.settings().progressTimeoutMs();
        maxIntervalMs = marginMs / 2;
    }

    /**
     * Advances the probes and returns the findings.
     *
     * @param isStalled whether a task of this worker is stalled
     * @param witnessedTasks the stalled tasks of others that this worker could take; it lists only their brokers as reachable
     */
    Reachability poll(boolean isStalled, List<ProbedTask> witnessedTasks, long nowMs) {
        boolean isWaiting = isStalled || context.log().hasSilentBroker();
        boolean wasPaused = nowMs - pollMs > timeoutMs / 2;
        pollMs = nowMs;
        if (!isWaiting && witnessedTasks.isEmpty() && brokers.isEmpty()) {
            return reachability;
        }
        brokers.values().forEach(broker -> readAnswer(broker, wasPaused, nowMs));
        brokers.values().removeIf(broker -> !broker.isUnanswered() && nowMs - broker.sentMs > 2 * marginMs);
        List<Integer> unreachable = listUnreachable(nowMs);
        Set<Integer> witnessed = selectWitnessedBrokers(witnessedTasks, nowMs);
        reachability = new Reachability(
                witnessed.stream().filter(id -> isReachable(id, nowMs)).toList(), unreachable);

        for (int id : witnessed) {
            // A broker that has just failed cannot be called reachable, so only its next failure matters.
            probeIfDue(id, hasFailedLately(findBroker(id), nowMs) ? maxIntervalMs : timeoutMs / WITNESS_REQUEST_COUNT);
        }
        brokers.forEach((id, broker) -> {
            if (broker.isUnanswered()) {
                probeIfDue(id, timeoutMs / 2);
            }
        });
        if (isWaiting) {
            probeLateBrokers(context.log().getBrokerStatuses(), nowMs);
        } else {
            brokers.values().forEach(broker -> broker.overdueSinceMs = Long.MAX_VALUE);
        }
        probeForComparison(nowMs);
        return reachability;
    }

    private void readAnswer(Broker broker, boolean wasPaused, long nowMs) {
        CompletableFuture<Boolean> request = broker.request;
        if (request != null && request.isDone()) {
            broker.request = null;
            if (!request.isCompletedExceptionally()) {
                // A broker that has left the cluster delays no task.
                broker.unansweredSinceMs = Long.MAX_VALUE;
                if (request.join()) {
                    broker.answerMs = nowMs;
                    broker.roundTripMs = Math.max(broker.roundTripMs / 2, nowMs - broker.sentMs);
                    answeredRequestMs = Math.max(answeredRequestMs, broker.sentMs);
                }
            }
        }
        // A pause of this process is not the broker's silence.
        if (wasPaused && broker.isUnanswered() && broker.unreachableMs < broker.unansweredSinceMs) {
            broker.unansweredSinceMs = nowMs;
        }
    }

    private List<Integer> listUnreachable(long nowMs) {
        List<Integer> unreachable = new ArrayList<>();
        brokers.forEach((id, broker) -> {
            if (broker.unansweredSinceMs <= answeredRequestMs - timeoutMs / 2
                    && (broker.unreachableMs >= broker.unansweredSinceMs
                            || broker.unansweredSinceMs <= nowMs - computeTimeoutMs(broker))) {
                if (!hasFailedLately(broker, nowMs)) {
                    LOGGER.warn(
                            "Broker {} has not answered this worker for {} ms", id, nowMs - broker.unansweredSinceMs);
                }
                broker.unreachableMs = nowMs;
                unreachable.add(id);
            }
        });
        return unreachable;
    }

    /** The broker's own round trips do not count, because a move also cures a slow path to it. */
    private long computeTimeoutMs(Broker broker) {
        long roundTripMs = brokers.values().stream()
                .filter(other -> !other.equals(broker))
                .mapToLong(other -> other.roundTripMs)
                .max()
                .orElse(0);
        return Math.max(
                timeoutMs,
                Math.min(ROUND_TRIP_FACTOR * roundTripMs, context.timing().allowanceMs()));
    }

    /**
     * Workers notice the failure and the return of a broker at different times. The two margins keep one worker from calling
     * it reachable while another calls it unreachable.
     */
    private boolean isReachable(int id, long nowMs) {
        Broker broker = brokers.get(id);
        return broker != null && nowMs - broker.answerMs < timeoutMs / 2 && !hasFailedLately(broker, nowMs);
    }

    private boolean hasFailedLately(Broker broker, long nowMs) {
        return nowMs - broker.unreachableMs <= marginMs;
    }

    /** The leaders of a task matter only once this worker reaches a broker that the owner misses. */
    private Set<Integer> selectWitnessedBrokers(List<ProbedTask> tasks, long nowMs) {
        Set<Integer> ids = new TreeSet<>();
        for (ProbedTask task : tasks) {
            ids.addAll(task.missedBrokers());
            if (task.missedBrokers().stream().anyMatch(id -> isReachable(id, nowMs))) {
                ids.addAll(task.leaders());
            }
        }
        if (tasks.stream().anyMatch(task -> task.missedBrokers().isEmpty())) {
            context.description().get().topics().values().stream()
                    .flatMap(topic -> topic.replicas().stream())
                    .forEach(ids::addAll);
        }
        return ids;
    }

    /** Of the brokers that are as slow as before, only the slowest is asked, rarely, and only while another is prompt. */
    private void probeLateBrokers(Map<Integer, BrokerStatus> statuses, long nowMs) {
        statuses.forEach((id, status) -> {
            if (status.isOverdue()) {
                Broker broker = findBroker(id);
                broker.overdueSinceMs = Math.min(broker.overdueSinceMs, nowMs);
                long backoffMs = (long) (BACKOFF_FRACTION * (nowMs - broker.overdueSinceMs));
                probeIfDue(id, Math.min(maxIntervalMs, Math.max(timeoutMs, backoffMs)));
            } else if (brokers.containsKey(id)) {
                findBroker(id).overdueSinceMs = Long.MAX_VALUE;
            }
        });
        if (nowMs - slowBrokerProbeMs >= maxIntervalMs
                && !statuses.values().stream().allMatch(BrokerStatus::isSlow)) {
            statuses.entrySet().stream()
                    .filter(entry ->
                            entry.getValue().waitMs() > 0 && !entry.getValue().isOverdue())
                    .max(Comparator.comparingLong(entry -> entry.getValue().waitMs()))
                    .ifPresent(entry -> {
                        slowBrokerProbeMs = nowMs;
                        probeIfDue(entry.getKey(), timeoutMs);
                    });
        }
    }

    /** Asks the broker with the latest response, whose answer shows that this worker is not slow itself. */
    private void probeForComparison(long nowMs) {
        long sinceMs = brokers.values().stream()
                .filter(broker -> broker.isUnanswered() && broker.unansweredSinceMs > answeredRequestMs - timeoutMs / 2)
                .mapToLong(broker -> broker.unansweredSinceMs)
                .min()
                .orElse(Long.MAX_VALUE);
        boolean isComparisonPending = comparisonMs > answeredRequestMs
                && nowMs - comparisonMs < context.timing().allowanceMs();
        if (sinceMs > nowMs - timeoutMs / 2 || isComparisonPending) {
            return;
        }
        context.log().getBrokerStatuses().entrySet().stream()
                .filter(entry -> !brokers.containsKey(entry.getKey())
                        || !findBroker(entry.getKey()).isUnanswered())
                .min(Comparator.<Map.Entry<Integer, BrokerStatus>, Boolean>comparing(
                                entry -> entry.getValue().waitMs() > 0
                                        || entry.getValue().isSlow())
                        .thenComparingLong(entry -> entry.getValue().responseAgeMs()))
                .ifPresent(entry -> {
                    comparisonMs = nowMs;
                    probeIfDue(entry.getKey(), 0);
                });
    }

    private void probeIfDue(int id, long intervalMs) {
        Broker broker = findBroker(id);
        if (broker.request == null && pollMs - broker.sentMs >= intervalMs) {
            broker.unansweredSinceMs = Math.min(broker.unansweredSinceMs, pollMs);
            broker.sentMs = pollMs;
            broker.request = context.scheduling().watch(context.log().probeBroker(id));
        }
    }

    private Broker findBroker(int id) {
        return brokers.computeIfAbsent(id, unused -> new Broker());
    }
}
