package dev.attest.membership;

import dev.attest.log.LogDescription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which brokers this worker reaches, by asking each for the offsets of a partition that it leads, if any. It runs only
 * during a stall, and until every broker answers again. Comparing the findings of two workers tells a fault between one
 * worker and a broker, which a move cures, from a fault of the broker, which no move cures.
 */
final class BrokerProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(BrokerProbe.class);

    /** The requests per timeout of a witness. Any other worker sends one, because a broker failure stalls them all. */
    private static final int WITNESS_REQUEST_COUNT = 6;

    /** A broker is unreachable after this many of the other brokers' round trips, and after the probe timeout. */
    private static final int ROUND_TRIP_FACTOR = 4;

    /** An overload stalls all workers, so a broker that answers is asked again after this fraction of the stall's duration. */
    private static final double BACKOFF_FRACTION = 0.25;

    private static final CompletableFuture<LogDescription> NO_DESCRIPTION = new CompletableFuture<>();

    private static final class Broker {
        @Nullable
        CompletableFuture<?> request;

        @Nullable
        TopicPartition partition;

        long unansweredSinceMs = Long.MAX_VALUE;
        long sentMs = Long.MIN_VALUE / 4;

        /** The longest recent time of a request. Each answer halves the earlier ones. */
        long roundTripMs;

        long answerMs = Long.MIN_VALUE / 2;
        long unreachableMs = Long.MIN_VALUE / 2;
    }

    private final MembershipContext context;
    private final long timeoutMs;
    private final SortedMap<Integer, Broker> brokers = new TreeMap<>();
    private Reachability reachability = Reachability.UNKNOWN;
    private CompletableFuture<LogDescription> description = NO_DESCRIPTION;
    private CompletableFuture<Map<Integer, Supplier<CompletableFuture<?>>>> directProbes =
            CompletableFuture.completedFuture(Map.of());
    private Map<Integer, Supplier<CompletableFuture<?>>> lastDirectProbes = Map.of();
    private long descriptionMs = Long.MIN_VALUE / 2;
    private long directProbesMs = Long.MIN_VALUE / 2;

    /** Whether the probed partitions are from a description of this stall. Else a failed broker's successor can answer. */
    private boolean areLeadersNew;

    /** When the latest request with an answer was sent. A worker that is itself slow gets no answer to a later request. */
    private long answeredRequestMs = Long.MIN_VALUE / 2;

    /** When the stall began. A witness needs recent answers, so its time does not count. */
    private long activeSinceMs = Long.MAX_VALUE;

    private long pollMs;
    private long requestMs = Long.MIN_VALUE / 2;

    BrokerProbe(MembershipContext context) {
        this.context = context;
        timeoutMs = context.timing().probeTimeoutMs();
    }

    /**
     * Advances the probes and returns the findings.
     *
     * @param isStalled whether a task of this worker is stalled
     * @param isWitness whether this worker could take another's stalled task; only then does it list reachable brokers
     */
    Reachability poll(boolean isStalled, boolean isWitness, long nowMs) {
        boolean isIdle = !isStalled
                && !isWitness
                && !context.log().hasSilentBroker()
                && reachability.unreachable().isEmpty();
        // A pause of this process is not the brokers' silence.
        if (isIdle
                || (nowMs - pollMs > timeoutMs / 2 && reachability.unreachable().isEmpty())) {
            brokers.clear();
        }
        pollMs = nowMs;
        activeSinceMs = isIdle || isWitness ? nowMs : Math.min(activeSinceMs, nowMs);
        if (isIdle) {
            descriptionMs = Long.MIN_VALUE / 2;
            directProbesMs = descriptionMs;
            description = NO_DESCRIPTION;
            return Reachability.UNKNOWN;
        }
        List<Integer> reachable = new ArrayList<>();
        List<Integer> unreachable = new ArrayList<>();
        brokers.forEach((id, broker) -> {
            if (broker.request != null && broker.request.isDone()) {
                if (!broker.request.isCompletedExceptionally()) {
                    broker.unansweredSinceMs = Long.MAX_VALUE;
                    broker.answerMs = nowMs;
                    broker.roundTripMs = Math.max(broker.roundTripMs / 2, nowMs - broker.sentMs);
                    answeredRequestMs = Math.max(answeredRequestMs, broker.sentMs);
                }
                broker.request = null;
            }
        });
        brokers.forEach((id, broker) -> {
            // Workers notice the failure and the return of a broker at different times. The two margins keep one worker
            // from calling it reachable while another calls it unreachable.
            if (broker.unansweredSinceMs
                    <= Math.min(nowMs - computeTimeoutMs(broker), answeredRequestMs - timeoutMs / 2)) {
                broker.unreachableMs = nowMs;
                unreachable.add(id);
            } else if (isWitness
                    && areLeadersNew
                    && nowMs - broker.answerMs < timeoutMs / 2
                    && nowMs - broker.unreachableMs > context.settings().progressTimeoutMs()) {
                reachable.add(id);
            }
        });
        if (!reachability.unreachable().containsAll(unreachable)) {
            LOGGER.warn("Brokers {} have not answered this worker for {} ms or more", unreachable, timeoutMs);
        }
        reachability = new Reachability(reachable, unreachable);
        boolean isLate =
                brokers.values().stream().anyMatch(broker -> broker.unansweredSinceMs <= nowMs - timeoutMs / 3);
        requestMetadata(isWitness || isLate, nowMs);
        if (hasNewDescription() != areLeadersNew
                || nowMs - requestMs
                        >= timeoutMs / (isWitness ? WITNESS_REQUEST_COUNT : isLate && unreachable.isEmpty() ? 2 : 1)) {
            sendRequests(isLate && unreachable.isEmpty(), nowMs);
        }
        return reachability;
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

    /** A description is large, and an overload stalls all workers, so an owner asks for one only when a probe is late. */
    private void requestMetadata(boolean needsDescription, long nowMs) {
        if (nowMs - directProbesMs
                >= (directProbes.isCompletedExceptionally()
                        ? timeoutMs
                        : context.settings().progressTimeoutMs())) {
            directProbesMs = nowMs;
            directProbes = context.log().createBrokerProbes();
        }
        if (needsDescription && nowMs - descriptionMs >= context.settings().progressTimeoutMs()) {
            descriptionMs = nowMs;
            description = context.scheduling()
                    .watch(context.log().describeTopics(context.topics().listAll()));
        }
    }

    private boolean hasNewDescription() {
        return description.isDone() && !description.isCompletedExceptionally();
    }

    /** With {@code needsComparison}, at least one broker gets a request, whose answer shows that this worker is not slow itself. */
    private void sendRequests(boolean needsComparison, long nowMs) {
        requestMs = nowMs;
        long backoffMs = Math.min(
                (long) (BACKOFF_FRACTION * (nowMs - activeSinceMs)),
                context.settings().progressTimeoutMs() / 2);
        SortedMap<Integer, TopicPartition> partitionsByLeader = new TreeMap<>();
        // The worker's own description can be too old to name the leaders, but serves until a new one has arrived.
        LogDescription current =
                hasNewDescription() ? description.join() : context.description().get();
        areLeadersNew = hasNewDescription() && current.equals(description.join());
        current.topics().forEach((name, topic) -> {
            for (int partition = 0; partition < topic.getPartitionCount(); partition++) {
                int leader = topic.leaders().get(partition);
                if (leader >= 0 && !partitionsByLeader.containsKey(leader)) {
                    partitionsByLeader.put(leader, new TopicPartition(name, partition));
                }
            }
        });
        // A broker that dropped out during a refresh would seem to be reachable again.
        if (directProbes.isDone() && !directProbes.isCompletedExceptionally()) {
            lastDirectProbes = directProbes.join();
        }
        SortedMap<Integer, Supplier<CompletableFuture<?>>> probes = new TreeMap<>(lastDirectProbes);
        // If the leaders are old, another broker can answer for the partition, so the broker must also answer itself.
        partitionsByLeader.forEach((id, partition) -> probes.merge(
                id,
                () -> context.log().getReportedOffsets(partition),
                (direct, lookup) ->
                        areLeadersNew ? lookup : () -> CompletableFuture.allOf(direct.get(), lookup.get())));
        brokers.keySet().retainAll(probes.keySet());
        boolean isRequestDue = needsComparison;
        probes.keySet().forEach(id -> brokers.putIfAbsent(id, new Broker()));
        List<Map.Entry<Integer, Broker>> entries = new ArrayList<>(brokers.entrySet());
        entries.sort(Comparator.comparingLong(entry -> entry.getValue().sentMs));
        for (Map.Entry<Integer, Broker> entry : entries) {
            int id = entry.getKey();
            TopicPartition partition = partitionsByLeader.get(id);
            Broker broker = entry.getValue();
            if (!Objects.equals(partition, broker.partition)) {
                // The leaders have moved, so a pending request says nothing about this broker.
                broker.partition = partition;
                broker.answerMs = Long.MIN_VALUE / 2;
                broker.request = null;
            }
            boolean hasAnswered = broker.answerMs >= broker.sentMs;
            if (broker.request == null && (!hasAnswered || isRequestDue || nowMs - broker.sentMs >= backoffMs)) {
                isRequestDue &= !hasAnswered;
                broker.unansweredSinceMs = Math.min(broker.unansweredSinceMs, nowMs);
                broker.sentMs = nowMs;
                broker.request = context.scheduling()
                        .watch(Objects.requireNonNull(probes.get(id)).get());
            }
        }
    }
}
