package dev.attest.placement;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlState;
import dev.attest.control.WorkerId;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.LeaderHeartbeat;
import dev.attest.membership.MembershipSettings;
import dev.attest.runtime.Clock;
import dev.attest.store.InputPosition;
import dev.attest.store.error.CorruptionException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads a {@link ClusterStatus} from the control and heartbeat topics, and writes nothing. */
public final class ClusterStatusReader {
    /** The heartbeats per worker to read back, which at the default interval include one with details. */
    private static final int BACKLOG_PER_WORKER = 15;

    private static final long POLL_TIMEOUT_MS = 50;
    private static final long READ_TIMEOUT_MS = 30_000;

    private final Log log;
    private final Topics topics;
    private final Semaphore wakeups = new Semaphore(0);
    private final ControlState control = new ControlState();

    /** The last heartbeat of each worker, with its last details. */
    private final Map<WorkerId, Heartbeat> heartbeats = new LinkedHashMap<>();

    private final Set<WorkerId> liveWorkers = new HashSet<>();
    private final Map<WorkerId, HeartbeatGaps> gaps = new LinkedHashMap<>();

    private ClusterStatusReader(Log log, String applicationId) {
        this.log = log;
        topics = Topics.createInternal(applicationId);
    }

    /**
     * Blocks for about one heartbeat interval, or for several if a worker is down.
     *
     * @return empty if the application's topics do not exist
     * @throws LogException if the log cannot be read
     */
    public static Optional<ClusterStatus> readStatus(Log log, String applicationId) throws InterruptedException {
        try {
            return new ClusterStatusReader(log, applicationId).read();
        } catch (CompletionException e) {
            throw e.getCause() instanceof LogException cause ? cause : e;
        }
    }

    private Optional<ClusterStatus> read() throws InterruptedException {
        Map<String, LogDescription.Topic> described =
                log.describeTopics(topics.listAll()).join().topics();
        LogDescription.Topic changelog = described.get(topics.getChangelog());
        if (changelog == null || described.size() < topics.listAll().size()) {
            return Optional.empty();
        }
        try (LogReader controlReader = log.openReader(LogReader.Purpose.CONTROL);
                LogReader heartbeatReader = log.openReader(LogReader.Purpose.CONTROL);
                Cursor cursor = openCursor(controlReader, topics.getControl(), LogReader.EARLIEST)) {
            readControl(cursor);
            readHeartbeats(heartbeatReader);
            // Placements should be as recent as the reports.
            readControl(cursor);
        }
        return Optional.of(createStatus(
                changelog.leaders().stream().limit(getMaxTaskCount()).toList()));
    }

    /** Partitions that were added to the changelog after its count was pinned have no task. */
    private int getMaxTaskCount() {
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(topics.getChangelog())))
                .mapToInt(ControlRecord.PinnedTopic::partitionCount)
                .max()
                .orElse(Integer.MAX_VALUE);
    }

    private Cursor openCursor(LogReader reader, TopicPartition partition, long offset) {
        return reader.openCursor(partition, new InputPosition(offset, -1), wakeups::release);
    }

    private void readControl(Cursor cursor) throws InterruptedException {
        OffsetRange range = log.getOffsets(topics.getControl()).join();
        long startMs = Clock.SYSTEM.getMonotonicMs();
        while (Math.max(range.start(), control.getPosition()) < range.end()) {
            Cursor.Batch batch = cursor.poll();
            if (batch == null) {
                waitForRecords(topics.getControl(), startMs);
            } else {
                control.apply(batch, partition -> {});
            }
        }
        if (control.getReadError() != null) {
            throw new LogException(control.getReadError(), null);
        }
    }

    private void readHeartbeats(LogReader reader) throws InterruptedException {
        LeaderHeartbeat leadership = findLeadership();
        OffsetRange range = log.getOffsets(topics.getHeartbeat()).join();
        long backlog = BACKLOG_PER_WORKER * (leadership == null ? 1L : leadership.workerCount() + 1L);
        long position = Math.max(range.start(), range.end() - backlog);
        long startMs = Clock.SYSTEM.getMonotonicMs();
        long backlogReadMs = startMs;
        try (Cursor cursor = openCursor(reader, topics.getHeartbeat(), position)) {
            while (position < range.end() || !hasAllHeartbeats(Clock.SYSTEM.getMonotonicMs() - backlogReadMs)) {
                waitForRecords(topics.getHeartbeat(), startMs);
                for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                    batch.records().forEach(record -> addHeartbeat(record, record.offset() >= range.end()));
                    backlogReadMs = position < range.end() ? Clock.SYSTEM.getMonotonicMs() : backlogReadMs;
                    position = batch.next().offset();
                }
            }
        }
    }

    private void waitForRecords(TopicPartition partition, long startMs) throws InterruptedException {
        if (Clock.SYSTEM.getMonotonicMs() - startMs > READ_TIMEOUT_MS) {
            throw new LogException("Reading " + partition + " timed out after " + READ_TIMEOUT_MS + " ms", null);
        }
        if (wakeups.tryAcquire(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
            wakeups.drainPermits();
        }
    }

    private void addHeartbeat(ConsumerRecord<byte[], byte[]> record, boolean isNew) {
        if (record.key() != null) {
            return;
        }
        Heartbeat heartbeat;
        try {
            heartbeat = Heartbeat.decode(record.value());
        } catch (CorruptionException e) {
            // The coordinator skips it too, and logs it.
            return;
        }
        if (heartbeat.state() == Heartbeat.State.EXITED) {
            heartbeats.remove(heartbeat.worker());
            gaps.remove(heartbeat.worker());
            return;
        }
        gaps.computeIfAbsent(heartbeat.worker(), worker -> new HeartbeatGaps()).addHeartbeat(heartbeat.uptimeMs());
        heartbeats.merge(
                heartbeat.worker(),
                heartbeat,
                (previous, next) -> next.details() != null
                        ? next
                        : new Heartbeat(
                                next.worker(),
                                next.uptimeMs(),
                                next.state(),
                                next.stalledMs(),
                                previous.details(),
                                next.epochMs()));
        if (isNew) {
            liveWorkers.add(heartbeat.worker());
        }
    }

    private boolean hasAllHeartbeats(long waitedMs) {
        long timeoutMs = gaps.values().stream()
                .mapToLong(HeartbeatGaps::getTimeoutMs)
                .max()
                .orElse(HeartbeatGaps.MIN_TIMEOUT_MS);
        if (heartbeats.values().stream()
                .anyMatch(heartbeat -> liveWorkers.contains(heartbeat.worker()) && heartbeat.details() == null)) {
            return waitedMs >= timeoutMs + MembershipSettings.DEFAULT.detailsIntervalMs();
        }
        return waitedMs >= timeoutMs
                || (!heartbeats.isEmpty()
                        && liveWorkers.containsAll(heartbeats.keySet())
                        && control.listPartitions().stream()
                                .map(partition -> control.getTask(partition).placement())
                                .allMatch(placement -> placement == null
                                        || placement.value().owner() == null
                                        || liveWorkers.contains(
                                                placement.value().owner())));
    }

    private @Nullable LeaderHeartbeat findLeadership() {
        return control.getRecentLeaderHeartbeats().stream()
                .map(leaderHeartbeat -> LeaderHeartbeat.decode(leaderHeartbeat.value()))
                .reduce((current, next) -> next.supersedes(current) ? next : current)
                .orElse(null);
    }

    private ClusterStatus createStatus(List<Integer> leaders) {
        List<Heartbeat> liveHeartbeats = heartbeats.values().stream()
                .filter(heartbeat -> liveWorkers.contains(heartbeat.worker()))
                .toList();
        LeaderHeartbeat leadership = findLeadership();
        return ClusterStatusBuilder.build(
                leaders,
                leadership == null
                        ? null
                        : leadership.succession().stream().findFirst().orElse(null),
                liveHeartbeats,
                control);
    }
}
