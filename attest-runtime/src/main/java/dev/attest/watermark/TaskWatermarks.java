package dev.attest.watermark;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import dev.attest.runtime.Request;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects one execution to its worker's {@link WatermarkMailbox}. The task's thread calls the public methods. */
public final class TaskWatermarks implements Watermarks, AutoCloseable {
    private final WatermarkMailbox mailbox;
    private final int task;
    private final long claimOffset;
    private final long executionId;
    private final Function<String, Request<Long>> requestEndOffset;
    private final Runnable wakeup;
    private final Map<String, PartitionWatermark> partitions = new HashMap<>();
    private @Nullable TaskReport sealedReport;

    /** {@code requestEndOffset} gives an offset above every acknowledged record of the task's partition of a stage. */
    public TaskWatermarks(
            WatermarkMailbox mailbox,
            int task,
            long claimOffset,
            Function<String, Request<Long>> requestEndOffset,
            Runnable wakeup) {
        this.mailbox = mailbox;
        this.task = task;
        this.claimOffset = claimOffset;
        this.requestEndOffset = requestEndOffset;
        this.wakeup = wakeup;
        executionId = mailbox.openExecution(task);
    }

    /** A message from before this task's claim can depend on promises that an operator has rewound since. */
    private GlobalTime getGlobalTime() {
        GlobalTime time = mailbox.getGlobalTime();
        return time.maxClaimOffset() >= claimOffset ? time : GlobalTime.UNKNOWN;
    }

    @Override
    public LogicalTime pollWatermark(String stage, long readOffset) {
        PartitionWatermark partition =
                partitions.computeIfAbsent(stage, name -> new PartitionWatermark(() -> requestEndOffset.apply(name)));
        GlobalTime time = getGlobalTime();
        GlobalTime.Stage received = time.stages().get(stage);
        if (received != null) {
            partition.offerWatermark(received.watermark(), time.probeId());
        }
        return partition.pollWatermark(readOffset);
    }

    @Override
    public @Nullable LogicalTime findCommonTime(String key) {
        GlobalTime.Stage received = getGlobalTime().stages().get(key);
        return received == null ? null : received.watermark();
    }

    @Override
    public LogicalTime getHighestTime() {
        return getGlobalTime().highestTime();
    }

    @Override
    public List<String> listStartedHandovers() {
        return getGlobalTime().startedHandovers();
    }

    @Override
    public LogicalTime getStopTime() {
        return mailbox.getStopTime();
    }

    @Override
    public String describeWait(String stage) {
        GlobalTime time = getGlobalTime();
        GlobalTime.Stage received = time.stages().get(stage);
        if (received != null) {
            return "stage " + stage + " waits for task " + received.slowestTask() + ", which can still send records of "
                    + Instant.ofEpochMilli(received.watermark().ms());
        }
        return time.missingTask()
                .map(missing -> "stage %s waits for task %d, which is not running or has not committed yet"
                        .formatted(stage, missing))
                .orElseGet(() -> Watermarks.super.describeWait(stage));
    }

    /** Returns whether the task must commit even without progress, because the coordinator waits for a report. */
    public boolean hasUnreportedProbe() {
        return sealedReport != null && findProbeId(sealedReport.probeId()) != sealedReport.probeId();
    }

    /** Returns the probe that all stages have reached, or {@code defaultId} if they differ. */
    private long findProbeId(long defaultId) {
        long probeId = partitions.isEmpty()
                ? defaultId
                : partitions.values().iterator().next().getProbeId();
        return partitions.values().stream().allMatch(partition -> partition.getProbeId() == probeId)
                ? probeId
                : defaultId;
    }

    /** Keeps the report of the commit that is being sealed, which is null without an ordered stage. */
    public void sealReport(@Nullable TimeReport report) {
        if (report != null) {
            boolean hasPolledAllStages = report.promises().keySet().stream()
                    .allMatch(key -> partitions.containsKey(key) || TimeReport.isCommonTime(key));
            long probeId = hasPolledAllStages ? findProbeId(GlobalTime.NO_PROBE) : GlobalTime.NO_PROBE;
            sealedReport = new TaskReport(task, claimOffset, executionId, probeId, report);
        }
    }

    /** Publishes the sealed report, whose commit Kafka has confirmed. */
    public void publishReport() {
        if (sealedReport != null) {
            mailbox.putReport(sealedReport, wakeup);
        }
    }

    @Override
    public void close() {
        sealedReport = null;
        mailbox.closeExecution(task);
    }
}
