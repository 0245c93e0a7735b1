package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.WorkerId;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.membership.Heartbeat;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a running worker before a command acts on their absence. A partition that cannot replicate hides all
 * heartbeats, so silence counts only between this check's own acknowledged appends to that partition.
 */
public final class RunningWorkerCheck {
    private static final int BACKLOG_RECORD_COUNT = 5_000;
    private static final long PROBE_INTERVAL_MS = 250;

    /** For a worker that has not announced its exit, and so can be paused or throttled. */
    private static final long SILENCE_TIMEOUT_MS = 10_000;

    private final Predicate<WorkerId> isRelevant;
    private final Set<WorkerId> workersWithoutExit = new HashSet<>();
    private @Nullable WorkerId runningWorker;
    private long position;

    private RunningWorkerCheck(Predicate<WorkerId> isRelevant) {
        this.isRelevant = isRelevant;
    }

    /** Returns a worker that {@code isRelevant} accepts and that sends a heartbeat during the call. Blocks. */
    public static Optional<WorkerId> findRunningWorker(
            Log log, String applicationId, Predicate<WorkerId> isRelevant, BlockingScheduling scheduling) {
        return new RunningWorkerCheck(isRelevant).probeTopic(log, applicationId, scheduling);
    }

    /**
     * Returns a worker that has a claim, or a recent heartbeat without an exit. It can be running, paused, cut off or
     * killed, which no duration of silence tells apart. Blocks.
     */
    public static Optional<WorkerId> findWorkerWithoutExit(
            Log log, String applicationId, ControlView control, BlockingScheduling scheduling) {
        RunningWorkerCheck check = new RunningWorkerCheck(worker -> true);
        return check.probeTopic(log, applicationId, scheduling)
                .or(() -> check.workersWithoutExit.stream().findFirst())
                .or(() -> IntStream.range(0, getTaskCount(applicationId, control))
                        .mapToObj(control::getTask)
                        .flatMap(task -> task.claims().stream())
                        .map(claim -> claim.value().worker())
                        .findFirst());
    }

    /** Returns the pinned partition count of the changelog, or 0. */
    public static int getTaskCount(String applicationId, ControlView control) {
        String changelog = Topics.createInternal(applicationId).getChangelog();
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(changelog)))
                .mapToInt(ControlRecord.PinnedTopic::partitionCount)
                .max()
                .orElse(0);
    }

    private Optional<WorkerId> probeTopic(Log log, String applicationId, BlockingScheduling scheduling) {
        TopicPartition partition = Topics.createInternal(applicationId).getHeartbeat();
        return scheduling
                        .waitForResult(
                                "a description of " + partition.topic(), log.describeTopics(List.of(partition.topic())))
                        .topics()
                        .isEmpty()
                ? Optional.empty()
                : probePartition(log, partition, scheduling);
    }

    private Optional<WorkerId> probePartition(Log log, TopicPartition partition, BlockingScheduling scheduling) {
        OffsetRange range = scheduling.waitForResult("the offsets of " + partition, log.getOffsets(partition));
        InputPosition start = new InputPosition(Math.max(range.start(), range.end() - BACKLOG_RECORD_COUNT), -1);
        try (LogReader reader = log.openReader(LogReader.Purpose.CONTROL);
                Cursor cursor = reader.openCursor(partition, start, scheduling::wake)) {
            for (long silenceMs = 0; ; silenceMs += PROBE_INTERVAL_MS) {
                Request<Long> probe =
                        new Request<>("append to " + partition, scheduling, () -> log.append(partition, null, null));
                scheduling.waitUntil(
                        "an append to " + partition + ", without which running workers can be invisible", () -> {
                            readHeartbeats(cursor, range.end());
                            return runningWorker != null || (probe.poll() && position > probe.getResult());
                        });
                if (runningWorker != null || workersWithoutExit.isEmpty() || silenceMs >= SILENCE_TIMEOUT_MS) {
                    return Optional.ofNullable(runningWorker);
                }
                long nextProbeMs = scheduling.getNowMs() + PROBE_INTERVAL_MS;
                scheduling.waitUntil("the next probe", () -> scheduling.hasReached(nextProbeMs));
            }
        }
    }

    private void readHeartbeats(Cursor cursor, long firstNewOffset) {
        for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
            batch.records().forEach(record -> addHeartbeat(record.value(), record.offset() >= firstNewOffset));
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
        if (heartbeat.state() != Heartbeat.State.EXITED && isRelevant.test(heartbeat.worker())) {
            workersWithoutExit.add(heartbeat.worker());
            runningWorker = isNew ? heartbeat.worker() : runningWorker;
        }
    }
}
