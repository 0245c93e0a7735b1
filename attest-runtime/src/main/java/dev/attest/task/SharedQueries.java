package dev.attest.task;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.InputCountWatch;
import dev.attest.control.LogMonitor;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.program.LogQueries;
import dev.attest.program.PartitionerCandidates;
import dev.attest.program.SettingsGate;
import dev.attest.program.Watermarks;
import dev.attest.runtime.Clock;
import dev.attest.runtime.MajorityClock;
import dev.attest.runtime.Request;
import dev.attest.runtime.SharedCall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.watermark.TaskWatermarks;
import dev.attest.watermark.WatermarkMailbox;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The source of each task's {@link LogQueries}. The tasks of a worker share concurrent calls. Thread-safe. */
public final class SharedQueries {
    private record TopicSizes(Map<String, Integer> counts, boolean mayLag) {}

    /** The last consecutive barriers in each priority input. */
    private final Map<TopicPartition, OffsetRange> lastBarriers = new ConcurrentHashMap<>();

    private final Log log;
    private final LogMonitor monitor;
    private final ControlWriter control;
    private final BrokerClock brokerClock;
    private final MajorityClock majorityClock;
    private final WatermarkMailbox mailbox = new WatermarkMailbox();
    private final long stageBufferBytes;
    private volatile boolean isDraining;
    private final Map<TopicSizes, SharedCall<Boolean>> sizeChecks = new ConcurrentHashMap<>();

    public SharedQueries(Log log, Topics topics, LogMonitor monitor, Clock clock, WorkerSettings settings) {
        stageBufferBytes = 2L * settings.writeBufferBytes() * settings.threadCount();
        control = new ControlWriter(log, topics.getControl());
        this.log = log;
        this.monitor = monitor;
        brokerClock = new BrokerClock(log, topics, monitor::getDescription, clock);
        majorityClock = new MajorityClock(clock);
    }

    public MajorityClock getMajorityClock() {
        return majorityClock;
    }

    public WatermarkMailbox getMailbox() {
        return mailbox;
    }

    BrokerClock getBrokerClock() {
        return brokerClock;
    }

    TaskWatermarks openWatermarks(int partition, long claimOffset, TaskHost host) {
        return new TaskWatermarks(
                mailbox,
                partition,
                claimOffset,
                stage -> {
                    TopicPartition input = new TopicPartition(stage, partition);
                    return startRequest(host, "find the end of " + input, () -> log.getHighWatermark(input));
                },
                host::wake);
    }

    private static <T> Request<T> startRequest(TaskHost host, String description, Supplier<CompletableFuture<T>> call) {
        // A record that is fetched just before a commit would miss that commit while it waits for the answer.
        var unused = host.getCommitCycle().pollDeferredInput();
        return new Request<>(description, host, call);
    }

    /** A dry run appends no barrier and no revocation. */
    LogQueries bind(TaskHost host, boolean isDryRun, PartitionerCandidates candidates, Watermarks watermarks) {
        SettingsGate settingsGate = isDryRun
                ? SettingsGate.OPEN
                : new SettingsClient(
                        monitor.getControl(), control, monitor.getChangelog().getPartitionCount(), host);
        return new LogQueries() {
            @Override
            public SettingsGate getSettingsGate() {
                return settingsGate;
            }

            @Override
            public Watermarks getWatermarks() {
                return watermarks;
            }

            @Override
            public FeatureLevel getFeatureLevel() {
                return monitor.getFeatureLevel();
            }

            @Override
            public void scheduleWakeup(long delayMs) {
                host.scheduleStep(delayMs);
            }

            @Override
            public long getStageBufferBytes() {
                return Math.max(1, stageBufferBytes / Math.max(1, mailbox.countRunningTasks()));
            }

            @Override
            public boolean isDraining() {
                return isDraining;
            }

            @Override
            public long getBrokerTimeLowerBoundMs() {
                return brokerClock.getLowerBoundMs();
            }

            @Override
            public long getWorkerTimeMs(Clock ownClock) {
                return majorityClock.getEpochMs();
            }

            @Override
            public Request<Long> requestBrokerTimeMs() {
                return startRequest(host, "read the brokers' clock", brokerClock::requestTimeMs);
            }

            @Override
            public LogDescription getLatestDescription(LogDescription initial) {
                return monitor.getDescription();
            }

            @Override
            public Request<Boolean> refreshDescription() {
                long ticket = monitor.requestCheck();
                return startRequest(
                        host,
                        "read the topics' settings",
                        () -> monitor.hasPassed(ticket)
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(new LogException("the check has not passed", null)));
            }

            @Override
            public Request<Boolean> confirmPartitionCount(String topic, int partitionCount) {
                return requestSizeCheck(host, new TopicSizes(Map.of(topic, partitionCount), /* mayLag= */ false));
            }

            @Override
            public Request<Boolean> probePartitionCounts(Map<String, Integer> counts) {
                return requestSizeCheck(host, new TopicSizes(counts, /* mayLag= */ true));
            }

            @Override
            public int getInputPartitionCount(String topic) {
                return monitor.getInputCounts().getPartitionCount(topic);
            }

            @Override
            public long getStartedProbeCount() {
                return monitor.getInputCounts().getStartedProbeCount();
            }

            @Override
            public long getPassedProbeNumber() {
                return monitor.getInputCounts().getPassedProbeNumber();
            }

            @Override
            public Request<Long> requestEndOffset(TopicPartition partition, byte @Nullable [] barrierValue) {
                return startRequest(
                        host,
                        "find the end of " + partition,
                        () -> barrierValue == null || isDryRun
                                ? log.getHighWatermark(partition)
                                : log.appendRecord(partition, 0, null, barrierValue)
                                        .thenApply(result -> recordBarrier(partition, result.offset())));
            }

            @Override
            public <T> Request<T> createAnswer(T result) {
                return startRequest(host, "use a known answer", () -> CompletableFuture.completedFuture(result));
            }

            @Override
            public Request<Boolean> revokePartitioner(int partition, Partitioner hash) {
                return startRequest(
                        host,
                        "revoke the partitioner of task " + partition,
                        () -> isDryRun || monitor.hasRevokedAllPartitioners(partition)
                                ? CompletableFuture.completedFuture(true)
                                : control.append(new ControlRecord.PartitionerRevocation(partition, hash))
                                        .thenApply(offset -> true));
            }

            @Override
            public PartitionerCandidates getPartitionerCandidates() {
                return candidates;
            }

            @Override
            public int getPinnedPartitionCount(String topic) {
                return monitor.getPinnedPartitionCount(topic);
            }
        };
    }

    /** Sets the result of {@link LogQueries#isDraining}. */
    public void setDraining(boolean value) {

        isDraining = value;
    }

    private Request<Boolean> requestSizeCheck(TaskHost host, TopicSizes size) {
        SharedCall<Boolean> check = sizeChecks.computeIfAbsent(size, absent -> new SharedCall<>(() -> checkSize(size)));
        return startRequest(
                host, "confirm the partition count of " + size.counts().keySet(), check::requestResult);
    }

    private CompletableFuture<Boolean> checkSize(TopicSizes size) {
        return InputCountWatch.findMorePartitions(
                        size.counts(), size.mayLag() ? log::describesMorePartitions : log::hasMorePartitions)
                .thenApply(hasMore -> {
                    if (hasMore) {
                        // The request is repeated until the monitor has seen the new partitions too, and ends the
                        // execution.
                        monitor.requestCheck();
                        throw new LogException("there are more partitions than " + size.counts(), null);
                    }
                    return true;
                });
    }

    private long recordBarrier(TopicPartition partition, long offset) {
        lastBarriers.merge(
                partition,
                new OffsetRange(offset, offset + 1),
                (earlier, next) -> earlier.end() == offset ? new OffsetRange(earlier.start(), next.end()) : next);
        return offset;
    }

    /** Returns the offset from which all records of {@code partition} before {@code endOffset} are this worker's last barriers. */
    long findBarrierStart(TopicPartition partition, long endOffset) {
        OffsetRange barriers = lastBarriers.get(partition);
        return barriers != null && endOffset <= barriers.end() ? Math.min(endOffset, barriers.start()) : endOffset;
    }
}
