package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.log.LeaderChanges;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.runtime.SharedCall;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Reads the leader epochs and offsets of partitions. The tasks of a worker share its requests. Thread-safe. */
public final class PartitionMonitor {
    private static final long CACHE_RETENTION_MS = 60_000;

    /** The offsets of a partition, which were read within {@code leaderEpoch}, {@code stableOffset} first, by {@code timeMs}. */
    record State(int leaderEpoch, long stableOffset, long highWatermark, long timeMs) {}

    /** The partitions of one topic from {@code start} up to {@code end}. */
    record PartitionRange(String topic, UUID topicId, int start, int end) {
        static PartitionRange createForTopic(LogDescription description, String name) {
            LogDescription.Topic topic =
                    Objects.requireNonNull(description.topics().get(name));
            return new PartitionRange(name, topic.id(), 0, topic.getPartitionCount());
        }

        List<TopicPartition> listPartitions() {
            return IntStream.range(start, end)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
        }
    }

    /** The leader epochs of a range by partition, and their terms of {@link AuditedEpochs#outputHash}. */
    record Epochs(Map<Integer, Integer> byPartition, int hash) {}

    private record Query(TopicPartition partition, int sinceEpoch) {}

    private record Entry<T>(long requestMs, CompletableFuture<T> result) {}

    private final Log log;
    private final LongSupplier clockMs;
    private final Map<Query, Entry<LeaderChanges>> elections = new LinkedHashMap<>();
    private final Map<PartitionRange, Entry<Epochs>> rangeEpochs = new LinkedHashMap<>();
    private final Map<PartitionRange, Entry<Map<Integer, Anchor>>> rangeEnds = new LinkedHashMap<>();
    private final Map<TopicPartition, Entry<State>> states = new LinkedHashMap<>();
    private final AtomicLong electionCount = new AtomicLong(-1);
    private final SharedCall<Long> electionLookup;

    public PartitionMonitor(Log log, LongSupplier clockMs) {
        this.log = log;
        this.clockMs = clockMs;
        electionLookup = new SharedCall<>(() ->
                log.countCoordinatorElections().thenApply(count -> electionCount.accumulateAndGet(count, Math::max)));
    }

    /** Returns the latest result of {@link #fetchElectionCount}, or -1. */
    long getElectionCount() {
        return electionCount.get();
    }

    /** Gives the result of a {@link Log#countCoordinatorElections} that begins after the call. */
    CompletableFuture<Long> fetchElectionCount() {
        return electionLookup.requestResult();
    }

    /** Like every method with that parameter, it gives the result of a request that began at or after {@code minRequestMs}. */
    CompletableFuture<Integer> findLeaderEpoch(TopicPartition partition, long minRequestMs) {
        return findElections(partition, Integer.MAX_VALUE, minRequestMs).thenApply(LeaderChanges::currentEpoch);
    }

    /** A pending request is shared whenever it began, because each task can ask for thousands of partitions. */
    synchronized CompletableFuture<Epochs> findLeaderEpochs(PartitionRange range, long minRequestMs) {
        Entry<Epochs> latest = rangeEpochs.get(range);
        if (latest != null && !latest.result().isDone()) {
            return latest.result();
        }
        return shareRequest(
                rangeEpochs,
                range,
                minRequestMs,
                () -> lookUpEach(range, partition -> findLeaderEpoch(partition, minRequestMs))
                        .thenApply(epochs -> new Epochs(
                                epochs,
                                epochs.entrySet().stream()
                                        .mapToInt(epoch -> AuditedEpochs.hashEpoch(
                                                range.topicId(), epoch.getKey(), epoch.getValue()))
                                        .sum())));
    }

    /** Gives, by partition, the anchor of a task without results there. */
    CompletableFuture<Map<Integer, Anchor>> fetchEnds(PartitionRange range, long minRequestMs) {
        return shareRequest(
                rangeEnds,
                range,
                minRequestMs,
                () -> lookUpEach(
                        range,
                        partition -> fetchState(partition, minRequestMs)
                                .thenApply(state -> new Anchor(state.leaderEpoch(), 0, 0, state.highWatermark(), 0))));
    }

    private static <T> CompletableFuture<Map<Integer, T>> lookUpEach(
            PartitionRange range, Function<TopicPartition, CompletableFuture<T>> lookup) {
        Map<Integer, T> results = new ConcurrentHashMap<>();
        return EvidenceReader.runAll(
                        range.listPartitions(),
                        partition -> lookup.apply(partition)
                                .thenAccept(result -> results.put(partition.partition(), result)))
                .thenApply(done -> results);
    }

    /** Gives the offset at which {@code leaderEpoch} ends, or {@link Long#MAX_VALUE} if it is the current one. */
    CompletableFuture<Long> findEpochEnd(TopicPartition partition, int leaderEpoch, long minRequestMs) {
        return findElections(partition, leaderEpoch, minRequestMs)
                .thenApply(
                        changes -> changes.offsets().stream().min(Long::compare).orElse(Long.MAX_VALUE));
    }

    CompletableFuture<LeaderChanges> findElections(TopicPartition partition, int sinceEpoch, long minRequestMs) {
        return shareRequest(
                elections,
                new Query(partition, sinceEpoch),
                minRequestMs,
                () -> log.findLeaderChanges(partition, sinceEpoch, -1));
    }

    CompletableFuture<State> fetchState(TopicPartition partition, long minRequestMs) {
        return shareRequest(
                states,
                partition,
                minRequestMs,
                () -> findLeaderEpoch(partition, minRequestMs).thenCompose(epoch -> fetchStateFrom(partition, epoch)));
    }

    private CompletableFuture<State> fetchStateFrom(TopicPartition partition, int epoch) {
        return log.getReportedStableOffset(partition)
                .thenCompose(stableOffset -> log.getReportedOffsets(partition)
                        .thenCompose(offsets -> log.findLeaderChanges(partition, Integer.MAX_VALUE, -1)
                                .thenCompose(after -> after.currentEpoch() == epoch
                                        ? completedFuture(new State(
                                                epoch,
                                                stableOffset,
                                                Math.max(stableOffset, offsets.end()),
                                                clockMs.getAsLong()))
                                        : fetchStateFrom(partition, after.currentEpoch()))));
    }

    private synchronized <K, T> CompletableFuture<T> shareRequest(
            Map<K, Entry<T>> cache, K key, long minRequestMs, Supplier<CompletableFuture<T>> request) {
        Entry<T> entry = cache.get(key);
        if (entry == null || entry.requestMs() < minRequestMs || entry.result().isCompletedExceptionally()) {
            entry = new Entry<>(clockMs.getAsLong(), request.get());
            cache.remove(key);
            cache.put(key, entry);
            Iterator<Entry<T>> oldest = cache.values().iterator();
            while (oldest.next().requestMs() < entry.requestMs() - CACHE_RETENTION_MS) {
                oldest.remove();
            }
        }
        return entry.result();
    }
}
