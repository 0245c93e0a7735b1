package dev.attest.membership;

import dev.attest.control.WorkerId;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import dev.attest.store.error.CorruptionException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a worker that sends heartbeats. A partition that cannot replicate hides all of them, so silence counts only
 * between this probe's own acknowledged appends to that partition.
 */
public final class RunningWorkerProbe implements AutoCloseable {
    private static final int BACKLOG_RECORD_COUNT = 5_000;
    private static final long APPEND_INTERVAL_MS = 250;

    /** For a worker that has not announced its exit, and so can be paused or throttled. */
    private static final long SILENCE_TIMEOUT_MS = 10_000;

    private final Log log;
    private final TopicPartition partition;
    private final Predicate<WorkerId> isRelevant;
    private final Scheduling scheduling;
    private final Set<WorkerId> workersWithoutExit = new HashSet<>();
    private final Set<WorkerId> observedWorkers = new HashSet<>();
    private Request<OffsetRange> offsets;
    private @Nullable LogReader reader;
    private @Nullable Cursor cursor;
    private @Nullable Request<Long> append;
    private @Nullable WorkerId runningWorker;
    private long position;
    private long silenceMs;
    private long nextAppendMs = Long.MIN_VALUE;

    /** Starts to look for a worker that {@code isRelevant} accepts. */
    public RunningWorkerProbe(
            Log log, TopicPartition partition, Predicate<WorkerId> isRelevant, Scheduling scheduling) {
        this.log = log;
        this.partition = partition;
        this.isRelevant = isRelevant;
        this.scheduling = scheduling;
        offsets = requestOffsets();
    }

    private Request<OffsetRange> requestOffsets() {
        return new Request<>("find the offsets of " + partition, scheduling, () -> log.getOffsets(partition));
    }

    /** Returns whether the probe has ended. It must not be polled afterwards. */
    public boolean poll() {
        if (!offsets.poll()) {
            return false;
        }
        try {
            readHeartbeats(offsets.getResult());
        } catch (LogException e) {
            // Retention can delete the backlog during the read.
            close();
            offsets = requestOffsets();
            append = null;
            return false;
        }
        if (runningWorker != null) {
            return true;
        }
        if (append != null && append.poll() && position > append.getResult()) {
            if (workersWithoutExit.isEmpty() || silenceMs >= SILENCE_TIMEOUT_MS) {
                return true;
            }
            append = null;
            silenceMs += APPEND_INTERVAL_MS;
            nextAppendMs = scheduling.getNowMs() + APPEND_INTERVAL_MS;
        }
        if (append == null && scheduling.hasReached(nextAppendMs)) {
            append = new Request<>("append to " + partition, scheduling, () -> log.append(partition, null, null));
        }
        return false;
    }

    /** Returns for how long the partition has accepted appends without a heartbeat. */
    public long getSilenceMs() {
        return silenceMs;
    }

    /** Returns a worker that has sent a heartbeat since the probe's start, or null. */
    public @Nullable WorkerId getRunningWorker() {
        return runningWorker;
    }

    /** Returns a worker whose last heartbeat announces no exit. */
    public Optional<WorkerId> findWorkerWithoutExit() {
        return Optional.ofNullable(runningWorker)
                .or(() -> workersWithoutExit.stream().findFirst());
    }

    /** Returns whether {@code worker} has sent a heartbeat, followed by its exit or by another process on its directory. */
    public boolean hasEnded(WorkerId worker) {
        return observedWorkers.contains(worker) && !workersWithoutExit.contains(worker);
    }

    private void readHeartbeats(OffsetRange range) {
        if (cursor == null) {
            position = Math.max(range.start(), range.end() - BACKLOG_RECORD_COUNT);
            reader = log.openReader(LogReader.Purpose.CONTROL);
            cursor = reader.openCursor(partition, new InputPosition(position, -1), scheduling::wake);
        }
        for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
            batch.records().stream()
                    .filter(record -> record.key() == null)
                    .forEach(record -> addHeartbeat(record.value(), record.offset() >= range.end()));
            position = batch.next().offset();
        }
    }

    private void addHeartbeat(byte @Nullable [] value, boolean isNew) {
        Heartbeat heartbeat;
        try {
            heartbeat = Heartbeat.decode(value);
        } catch (CorruptionException e) {
            // The record is a probe or another producer's.
            return;
        }
        // The lock on a state directory proves that its earlier processes have ended.
        workersWithoutExit.removeIf(heartbeat.worker()::hasSameDirectory);
        if (!isRelevant.test(heartbeat.worker())) {
            return;
        }
        observedWorkers.add(heartbeat.worker());
        if (heartbeat.state() != Heartbeat.State.EXITED) {
            workersWithoutExit.add(heartbeat.worker());
            runningWorker = isNew ? heartbeat.worker() : runningWorker;
        }
    }

    @Override
    public void close() {
        if (cursor != null && reader != null) {
            cursor.close();
            reader.close();
            cursor = null;
        }
    }
}
