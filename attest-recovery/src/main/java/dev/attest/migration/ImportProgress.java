package dev.attest.migration;

import dev.attest.runtime.Clock;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Compares the batches that this process has written with those that the workers have committed. Thread-safe. */
final class ImportProgress {
    /**
     * Can be behind the workers' commits, but never ahead of them.
     *
     * @param offsets the position in each partition of the import topic
     * @param hasPayments whether any task has processed a payment
     */
    @SuppressWarnings("ArrayRecordComponent") // Positions are never compared.
    record Positions(long[] offsets, boolean hasPayments) {}

    private record Sample(long timeMs, Positions positions) {}

    /** The first and the last sample of about {@link #WINDOW_MS}. */
    private record Window(Positions oldest, Positions latest) {}

    static final int MIN_WINDOW_BATCHES = 4;
    static final long POLL_INTERVAL_MS = 250;

    /** Longer than the second for which the workers' published positions can be outdated. */
    private static final long WINDOW_MS = 2_000;

    private static final long REPORT_INTERVAL_MS = 3_000;

    private final AtomicLongArray endOffsets;
    private final Supplier<Positions> source;
    private final Duration timeout;
    private final Clock clock;
    private final LongConsumer sleepMs;
    private final PrintWriter output;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final AtomicLong unlimitedUntilMs = new AtomicLong(Long.MIN_VALUE);
    private volatile boolean isUnlimited;

    /** @param timeout a wait fails if the workers commit none of the batches for this long */
    ImportProgress(
            int partitionCount,
            Supplier<Positions> source,
            Duration timeout,
            Clock clock,
            LongConsumer sleepMs,
            PrintWriter output) {
        endOffsets = new AtomicLongArray(partitionCount);
        this.source = source;
        this.timeout = timeout;
        this.clock = clock;
        this.sleepMs = sleepMs;
        this.output = output;
    }

    /** Reads the offsets of the application's consumer group, which are copies of committed positions. */
    static Positions fetchPositions(TopicView importTopic, String applicationId) {
        long[] offsets = new long[importTopic.partitionCount()];
        boolean hasPayments = false;
        for (var entry : importTopic.cluster().fetchGroupOffsets(applicationId).entrySet()) {
            if (entry.getKey().topic().equals(importTopic.name())) {
                offsets[entry.getKey().partition()] = entry.getValue();
            } else {
                hasPayments |= entry.getValue() > 0;
            }
        }
        return new Positions(offsets, hasPayments);
    }

    int getPartitionCount() {
        return endOffsets.length();
    }

    long getEndOffset(int partition) {
        return endOffsets.get(partition);
    }

    Duration getTimeout() {
        return timeout;
    }

    Clock getClock() {
        return clock;
    }

    void recordWrite(int partition, long offset) {
        endOffsets.accumulateAndGet(partition, offset + 1, Math::max);
    }

    /** Waits until the workers have committed every recorded write. {@code outcome} explains a timeout to the user. */
    void waitUntilApplied(String outcome) {
        waitUntil(window -> streamBacklogs(window.latest()).sum() == 0, outcome);
    }

    /**
     * Payments wait for the batches before them. In an application that has payments, this therefore limits a
     * partition's backlog to about what its task has applied within {@link #WINDOW_MS}.
     */
    void waitForCapacity(int partition) {
        // One sender at a time asks whether payments have begun, and the others continue meanwhile.
        long deadlineMs = unlimitedUntilMs.get();
        long nowMs = clock.getMonotonicMs();
        if (!isUnlimited
                || (nowMs > deadlineMs && unlimitedUntilMs.compareAndSet(deadlineMs, nowMs + 2 * POLL_INTERVAL_MS))) {
            waitUntil(
                    window -> {
                        long appliedCount = window.latest().offsets()[partition]
                                - window.oldest().offsets()[partition];
                        return !window.latest().hasPayments()
                                || countPending(window.latest(), partition)
                                        < MIN_WINDOW_BATCHES + Math.max(0, appliedCount);
                    },
                    "Some rows are not sent yet");
        }
    }

    private void waitUntil(Predicate<Window> condition, String outcome) {
        long previousCount = Long.MAX_VALUE;
        long progressMs = clock.getMonotonicMs();
        long reportMs = progressMs;
        for (Window window = refreshWindow(); !condition.test(window); window = refreshWindow()) {
            long nowMs = clock.getMonotonicMs();
            LongSummaryStatistics backlogs = streamBacklogs(window.latest()).summaryStatistics();
            String backlog = String.format(
                    Locale.ROOT,
                    "%,d batches in %,d of %,d tasks",
                    backlogs.getSum(),
                    backlogs.getCount(),
                    getPartitionCount());
            if (backlogs.getSum() < previousCount) {
                progressMs = nowMs;
            } else if (nowMs - progressMs >= timeout.toMillis()) {
                throw new IllegalStateException("The workers applied nothing for " + timeout.toSeconds() + " s, with "
                        + backlog + " left. " + outcome + ". Check 'attest status', then run this command again");
            }
            previousCount = backlogs.getSum();
            if (nowMs - reportMs >= REPORT_INTERVAL_MS) {
                reportMs = nowMs;
                output.println("Waiting for the workers to apply " + backlog);
            }
            sleepMs.accept(POLL_INTERVAL_MS);
        }
    }

    private synchronized Window refreshWindow() {
        if (samples.isEmpty() || clock.getMonotonicMs() - samples.getLast().timeMs() >= POLL_INTERVAL_MS) {
            Positions positions = source.get();
            isUnlimited = !positions.hasPayments();
            long nowMs = clock.getMonotonicMs();
            samples.add(new Sample(nowMs, positions));
            samples.removeIf(sample -> nowMs - sample.timeMs() > WINDOW_MS + POLL_INTERVAL_MS);
        }
        return new Window(samples.getFirst().positions(), samples.getLast().positions());
    }

    private long countPending(Positions positions, int partition) {
        return Math.max(0, endOffsets.get(partition) - positions.offsets()[partition]);
    }

    private LongStream streamBacklogs(Positions positions) {
        return IntStream.range(0, getPartitionCount())
                .mapToLong(partition -> countPending(positions, partition))
                .filter(count -> count > 0);
    }
}
