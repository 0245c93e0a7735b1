package dev.attest.watermark;

import dev.attest.control.ControlView;
import dev.attest.control.TailReader;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * On the control thread, sends the reports of this worker's tasks and receives the watermarks. On the coordinator it also
 * computes them. Until a task has a report, it sends and reads nothing.
 */
public final class WatermarkExchange implements AutoCloseable {
    private static final long MIN_REPORT_INTERVAL_MS = 10;
    private static final long MIN_WATERMARK_INTERVAL_MS = 20;

    /** Bounds the coordinator's work. */
    private static final long MAX_TASK_REPORTS_PER_MS = 20;

    /** Bounds the brokers' work: a watermark costs one offset lookup for each partition of its stage. */
    private static final long MAX_LOOKUPS_PER_MS = 10;

    /** What the exchange may use. {@code description} gives the latest one, and {@code scheduling} is the control thread's. */
    public record Context(
            WorkerId worker,
            ControlView control,
            Log log,
            Topics topics,
            int taskCount,
            Supplier<LogDescription> description,
            RandomGenerator random,
            Scheduling scheduling) {}

    private final Context context;
    private final WatermarkMailbox mailbox;
    private final UUID controlTopicId;
    private final ReportAggregator aggregator;
    private final MessagePublisher<ReportMessage> reports;
    private final MessagePublisher<WatermarkMessage> watermarks;
    private TopicPartition watermarkPartition;
    private @Nullable TailReader reader;
    private boolean isReaderOpen;
    private int stageCount;
    private long taskChangePosition;

    public WatermarkExchange(Context context, WatermarkMailbox mailbox) {
        this.context = context;
        this.mailbox = mailbox;
        controlTopicId = describeTopic(context.topics().getControl()).id();
        aggregator = new ReportAggregator(context.taskCount(), this::hasLiveClaim, context.random());
        reports = new MessagePublisher<>(ReportMessage.TYPE, context.log(), context.scheduling());
        watermarks = new MessagePublisher<>(WatermarkMessage.TYPE, context.log(), context.scheduling());
        watermarkPartition = context.topics().getHeartbeat();
        mailbox.setControlWakeup(context.scheduling()::wake);
    }

    private LogDescription.Topic describeTopic(TopicPartition partition) {
        return Objects.requireNonNull(context.description().get().topics().get(partition.topic()));
    }

    private boolean hasLiveClaim(TaskReport report) {
        return context.control().getTask(report.task()).claims().stream()
                .anyMatch(claim -> claim.offset() == report.claimOffset());
    }

    /** Receives a keyed record of the partition with the heartbeats, which the coordinator and its backups read. */
    public void readReports(ConsumerRecord<byte[], byte[]> record) {
        ReportMessage.TYPE
                .decodeMessage(record)
                .filter(message -> message.controlTopicId().equals(controlTopicId))
                .ifPresent(message -> {
                    message.reports().forEach(aggregator::addReport);
                    watermarks.markChanged();
                });
    }

    public void exchangeMessages(boolean isCoordinator) {
        boolean sendsWatermarks = isCoordinator && aggregator.hasLiveReport();
        boolean sendsReports = !mailbox.getReportingTasks().isEmpty();
        if (sendsWatermarks || sendsReports) {
            selectWatermarkPartition();
        }
        if (sendsWatermarks) {
            sendWatermarks();
        }
        if (sendsReports) {
            readWatermarks();
            sendReports();
        } else {
            close();
        }
    }

    /** All owners read this partition, so it is not that of the heartbeats if the topic, which can be recreated, has another. */
    private void selectWatermarkPartition() {
        int index = Math.min(1, describeTopic(watermarkPartition).getPartitionCount() - 1);
        if (index != watermarkPartition.partition()) {
            watermarkPartition = new TopicPartition(watermarkPartition.topic(), index);
            close();
        }
    }

    private void sendWatermarks() {
        if (taskChangePosition != context.control().getTaskChangePosition()) {
            taskChangePosition = context.control().getTaskChangePosition();
            watermarks.markChanged();
        }
        long intervalMs =
                Math.max(MIN_WATERMARK_INTERVAL_MS, (long) context.taskCount() * stageCount / MAX_LOOKUPS_PER_MS);
        watermarks.publishIfDue(watermarkPartition, intervalMs, () -> {
            GlobalTime time = aggregator.computeGlobalTime();
            stageCount = time.stages().size();
            return new WatermarkMessage(controlTopicId, time);
        });
    }

    private void readWatermarks() {
        if (reader == null) {
            reader = new TailReader(context.log(), watermarkPartition, context.scheduling(), () -> isReaderOpen = true);
        }
        boolean hasBacklog = reader.read(record -> WatermarkMessage.TYPE
                .decodeMessage(record)
                .filter(message -> message.controlTopicId().equals(controlTopicId))
                .ifPresent(message -> mailbox.setGlobalTime(message.time())));
        if (hasBacklog) {
            context.scheduling().scheduleStep(0);
        }
    }

    private void sendReports() {
        if (mailbox.takeReportChange()) {
            reports.markChanged();
        }
        // The answer to an earlier report could precede the reader's start.
        if (isReaderOpen) {
            reports.publishIfDue(
                    context.topics().getHeartbeat(),
                    Math.max(MIN_REPORT_INTERVAL_MS, context.taskCount() / MAX_TASK_REPORTS_PER_MS),
                    () -> new ReportMessage(
                            controlTopicId,
                            mailbox.getReportingTasks().stream()
                                    .flatMap(task -> findReport(task).stream())
                                    .toList()));
        }
    }

    /** A rotation replaces the claim of a running task. It is read before the report, so it is not a later execution's. */
    private Optional<TaskReport> findReport(int task) {
        return context.control().getTask(task).claims().stream()
                .filter(claim -> claim.value().worker().equals(context.worker()))
                .reduce((earlier, later) -> later)
                .flatMap(claim -> mailbox.findReport(task).map(report -> report.withClaimOffset(claim.offset())));
    }

    /** Closes the reader, which {@link #exchangeMessages} opens again if a task needs it. */
    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
            isReaderOpen = false;
        }
    }
}
