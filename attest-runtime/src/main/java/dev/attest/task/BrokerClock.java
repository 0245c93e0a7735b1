package dev.attest.task;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.SharedCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the brokers' clock: the append time of a record with neither key nor value, or a {@linkplain Log#createClockProbes
 * coordinator's time}. A reading is never extrapolated. One broker is believed only while it agrees with the last comparison of
 * several ({@code journal/broker-clock.md}). Thread-safe.
 */
public final class BrokerClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(BrokerClock.class);

    /** Well below the hour by which a timestamp may lead a reading, so that ordinary records never wait for one. */
    private static final long REFRESH_INTERVAL_MS = 600_000;

    private static final long TOLERANCE_MS = 2_000;
    private static final int MAX_BROKER_COUNT = 3;
    private static final int NO_LEADER = -1;

    /** Beyond this difference from the worker, a broker is not believed alone if others lead the application's partitions too. */
    private static final long MAX_UNCONFIRMED_OFFSET_MS = 3_600_000;

    private record Reading(long brokerTimeMs, long workerTimeMs) {}

    private final Log log;
    private final Topics topics;
    private final Supplier<LogDescription> description;
    private final Clock clock;
    private final SharedCall<Long> call = new SharedCall<>(this::readTime);
    private volatile @Nullable Reading latest;
    private volatile boolean isReading;

    /** The brokers' clock minus the monotonic one, as of the last comparison of several brokers. */
    private volatile @Nullable Long offsetMs;

    public BrokerClock(Log log, Topics topics, Supplier<LogDescription> description, Clock clock) {
        this.log = log;
        this.topics = topics;
        this.description = description;
        this.clock = clock;
    }

    /** Returns a time that the brokers' clock has passed, or {@link Long#MIN_VALUE}. Renews it in the background. */
    public long getLowerBoundMs() {
        Reading reading = latest;
        long ageMs = reading == null ? -1 : clock.getEpochMs() - reading.workerTimeMs();
        if ((ageMs < 0 || ageMs > REFRESH_INTERVAL_MS) && !isReading) {
            var unused = requestTimeMs();
        }
        // After a step back of this clock, the brokers may have been corrected by the same time source.
        return reading == null || ageMs < 0 ? Long.MIN_VALUE : reading.brokerTimeMs();
    }

    /** Returns the brokers' clock at an instant after this call began. */
    public CompletableFuture<Long> requestTimeMs() {
        return call.requestResult();
    }

    /** Extrapolates the last comparison, if there was one. Only for delays on which no result depends. */
    OptionalLong estimateTimeMs() {
        return offsetMs == null ? OptionalLong.empty() : OptionalLong.of(computeExpectedTimeMs());
    }

    private CompletableFuture<Long> readTime() {
        isReading = true;
        return (offsetMs == null ? compareBrokers() : askHeartbeatLeader()).whenComplete((timeMs, failure) -> {
            if (failure == null) {
                latest = new Reading(timeMs, clock.getEpochMs());
            }
            isReading = false;
        });
    }

    private CompletableFuture<Long> askHeartbeatLeader() {
        long startMs = computeExpectedTimeMs();
        CompletableFuture<Long> first = appendProbe(topics.getHeartbeat());
        return first.handle((timeMs, failure) -> failure == null && isExpected(timeMs, startMs))
                .thenCompose(isConfirmed -> isConfirmed ? first : compareBrokers());
    }

    private CompletableFuture<Long> compareBrokers() {
        return log.createClockProbes().thenCompose(coordinators -> compareClocks(selectProbes(coordinators)));
    }

    /** The first two that agree decide, so a dead broker delays nothing. */
    private CompletableFuture<Long> compareClocks(List<Supplier<CompletableFuture<Long>>> sources) {
        long startMs = computeExpectedTimeMs();
        List<CompletableFuture<Long>> probes =
                sources.stream().map(Supplier::get).toList();
        CompletableFuture<Long> result = new CompletableFuture<>();
        for (CompletableFuture<Long> probe : probes) {
            var unused = probe.whenComplete((timeMs, failure) -> selectTime(probes, startMs, result));
        }
        return result.thenApply(timeMs -> {
            long workerTimeMs = clock.getEpochMs();
            if (probes.size() == 1
                    && Math.abs(timeMs - workerTimeMs) > MAX_UNCONFIRMED_OFFSET_MS
                    && countLeaders() > 1) {
                // The earlier time has passed whichever clock is right, so only the records that they judge differently
                // wait.
                latest = new Reading(Math.min(timeMs, workerTimeMs), workerTimeMs);
                throw new LogException(
                        "The clock of the only leader of the changelog minus this worker's is "
                                + (timeMs - workerTimeMs) + " ms; correct one of them",
                        null);
            }
            if (!isExpected(timeMs, startMs)) {

                LOGGER.warn(
                        "The brokers' clock minus this worker's is {} ms; results follow the brokers' clock",
                        timeMs - workerTimeMs);
            }
            offsetMs = timeMs - clock.getMonotonicMs();
            return timeMs;
        });
    }

    private void selectTime(List<CompletableFuture<Long>> probes, long startMs, CompletableFuture<Long> result) {
        boolean isComplete = probes.stream().allMatch(CompletableFuture::isDone);
        List<Long> timesMs = probes.stream()
                .filter(probe -> probe.isDone() && !probe.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .sorted()
                .toList();
        for (int index = 1; index < timesMs.size(); index++) {
            if (timesMs.get(index) - timesMs.get(index - 1) <= TOLERANCE_MS) {
                result.complete(timesMs.get(index));
            }
        }
        if (timesMs.size() == probes.size()) {
            // The median. Two brokers that disagree have none, so the one nearer to the expected time counts.
            long lowerMs = timesMs.get((timesMs.size() - 1) / 2);
            long upperMs = timesMs.get(timesMs.size() / 2);
            result.complete(startMs < (lowerMs + upperMs) / 2 ? lowerMs : upperMs);
        } else if (isComplete) {
            timesMs.stream().filter(timeMs -> isExpected(timeMs, startMs)).forEach(result::complete);
            List<String> failures = probes.stream()
                    .map(Scheduling::describeFailure)
                    .filter(Objects::nonNull)
                    .toList();
            result.completeExceptionally(new LogException("Too few brokers have given their time: " + failures, null));
        }
    }

    private long countLeaders() {
        return description.get().topics().values().stream()
                .flatMap(topic -> topic.leaders().stream())
                .filter(leader -> leader >= 0)
                .distinct()
                .count();
    }

    private boolean isExpected(long timeMs, long startMs) {
        return timeMs >= startMs - TOLERANCE_MS && timeMs <= computeExpectedTimeMs() + TOLERANCE_MS;
    }

    private long computeExpectedTimeMs() {
        Long knownOffsetMs = offsetMs;
        return knownOffsetMs == null ? clock.getEpochMs() : clock.getMonotonicMs() + knownOffsetMs;
    }

    /** Returns probes of distinct brokers. The changelog comes last, because it keeps a probe for a whole window. */
    private List<Supplier<CompletableFuture<Long>>> selectProbes(
            Map<Integer, Supplier<CompletableFuture<Long>>> coordinators) {
        Map<Integer, Supplier<CompletableFuture<Long>>> byBroker = new LinkedHashMap<>();
        byBroker.put(getLeaders(topics.getHeartbeat().topic()).get(0), () -> appendProbe(topics.getHeartbeat()));
        coordinators.forEach(byBroker::putIfAbsent);
        List<Integer> leaders = getLeaders(topics.getChangelog());
        for (int index = 0; index < leaders.size(); index++) {
            TopicPartition partition = new TopicPartition(topics.getChangelog(), index);
            byBroker.putIfAbsent(leaders.get(index), () -> appendProbe(partition));
        }
        if (byBroker.size() > 1) {
            byBroker.remove(NO_LEADER);
        }
        return byBroker.values().stream().limit(MAX_BROKER_COUNT).toList();
    }

    private List<Integer> getLeaders(String topic) {
        return Objects.requireNonNull(description.get().topics().get(topic)).leaders();
    }

    private CompletableFuture<Long> appendProbe(TopicPartition partition) {
        return log.appendRecord(partition, -1, null, null).thenApply(result -> {
            if (result.appendTimeMs() < 0) {
                throw new LogException(
                        "topic " + partition.topic() + " needs message.timestamp.type=LogAppendTime", null);
            }
            return result.appendTimeMs();
        });
    }
}
