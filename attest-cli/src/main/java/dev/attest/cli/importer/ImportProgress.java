package dev.attest.cli.importer;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.InterruptException;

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

    private record Sample(long timeNs, Positions positions) {}

    static final int MIN_WINDOW_BATCHES = 4;

    /** Longer than the second for which the workers' published positions can be outdated. */
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

    private final AtomicLongArray endOffsets;
    private final Supplier<Positions> source;
    private final Duration timeout;
    private final PrintWriter output;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final AtomicLong unlimitedUntilNs = new AtomicLong(System.nanoTime());
    private volatile boolean isUnlimited;

    /** @param timeout a wait fails if the workers commit none of the batches for this long */
    ImportProgress(int partitionCount, Supplier<Positions> source, Duration timeout, PrintWriter output) {
        endOffsets = new AtomicLongArray(partitionCount);
        this.source = source;
        this.timeout = timeout;
        this.output = output;
    }

    int getPartitionCount() {
        return endOffsets.length();
    }

    long getEndOffset(int partition) {
        return endOffsets.get(partition);
    }

    void recordWrite(int partition, long offset) {
        endOffsets.accumulateAndGet(partition, offset + 1, Math::max);
    }

    /** Waits until the workers have committed every recorded write. {@code outcome} explains a timeout to the user. */
    synchronized void waitUntilApplied(String outcome) {
        waitUntil(() -> countPending() == 0, outcome);
    }

    /**
     * Payments wait for the batches before them. In an application that has payments, this therefore limits a
     * partition's backlog to about what its task has applied within {@link #WINDOW_NS}.
     */
    void waitForCapacity(int partition) {
        // One sender at a time asks whether payments have begun, and the others continue meanwhile.
        long deadlineNs = unlimitedUntilNs.get();
        long nowNs = System.nanoTime();
        if (!isUnlimited
                || (nowNs - deadlineNs > 0
                        && unlimitedUntilNs.compareAndSet(deadlineNs, nowNs + 2 * POLL_INTERVAL_NS))) {
            waitForBacklog(partition);
        }
    }

    private synchronized void waitForBacklog(int partition) {
        waitUntil(
                () -> {
                    Positions latest = samples.getLast().positions();
                    long appliedCount = latest.offsets()[partition]
                            - samples.getFirst().positions().offsets()[partition];
                    return !latest.hasPayments()
                            || countPending(partition) < MIN_WINDOW_BATCHES + Math.max(0, appliedCount);
                },
                "Some rows are not sent yet");
    }

    private void waitUntil(BooleanSupplier condition, String outcome) {
        refreshPositions();
        long previousCount = Long.MAX_VALUE;
        long progressNs = System.nanoTime();
        long reportNs = progressNs;
        while (!condition.getAsBoolean()) {
            long nowNs = samples.getLast().timeNs();
            long pendingCount = countPending();
            if (pendingCount < previousCount) {
                progressNs = nowNs;
            } else if (nowNs - progressNs >= timeout.toNanos()) {
                throw new IllegalStateException(
                        "The workers applied nothing for " + timeout.toSeconds() + " s, with " + describeBacklog()
                                + " left. " + outcome + ". Check 'attest status', then run this command again");
            }
            previousCount = pendingCount;
            if (nowNs - reportNs >= REPORT_INTERVAL_NS) {
                reportNs = nowNs;
                output.println("Waiting for the workers to apply " + describeBacklog());
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, nowNs + POLL_INTERVAL_NS - System.nanoTime());
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
            refreshPositions();
        }
    }

    private void refreshPositions() {
        if (samples.isEmpty() || System.nanoTime() - samples.getLast().timeNs() >= POLL_INTERVAL_NS) {
            Positions positions = source.get();
            isUnlimited = !positions.hasPayments();
            long nowNs = System.nanoTime();
            samples.add(new Sample(nowNs, positions));
            samples.removeIf(sample -> nowNs - sample.timeNs() > WINDOW_NS + POLL_INTERVAL_NS);
        }
    }

    private long countPending(int partition) {
        return Math.max(
                0, endOffsets.get(partition) - samples.getLast().positions().offsets()[partition]);
    }

    private long countPending() {
        return IntStream.range(0, getPartitionCount())
                .mapToLong(this::countPending)
                .sum();
    }

    private String describeBacklog() {
        long taskCount = IntStream.range(0, getPartitionCount())
                .filter(partition -> countPending(partition) > 0)
                .count();
        return String.format(
                Locale.ROOT, "%,d batches in %,d of %,d tasks", countPending(), taskCount, getPartitionCount());
    }
}
