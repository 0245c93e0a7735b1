package dev.attest.control;

import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Lets the workers of a large cluster poll the control topic, instead of all waiting in a fetch. A broker answers the
 * waiting fetches one after another, inside the request that replicates the record ({@code journal/control-traffic.md}).
 *
 * <p>Each worker waits on one of the heartbeat topic's further partitions instead. The writer of an urgent control record
 * also appends an empty notification for each worker that must react. A lost one costs one poll interval.
 */
public final class ControlNotifier implements AutoCloseable {
    private static final int MIN_WORKER_COUNT = 32;

    /** Above the interval of leader heartbeats, so that a poll finds a record and does not wait at the broker. */
    private static final int MIN_POLL_INTERVAL_MS = 600;

    private final Log log;
    private final String topic;
    private final WorkerId worker;
    private final ControlReader control;
    private final Scheduling scheduling;
    private final ControlWriter writer;
    private final Map<TopicPartition, Long> nextNotificationTimesMs = new HashMap<>();
    private @Nullable TailReader reader;

    /** The partitions for notifications, or 0 while every worker waits on the control topic. */
    private volatile int partitionCount;

    public ControlNotifier(Log log, Topics topics, WorkerId worker, ControlReader control, Scheduling scheduling) {
        this.log = log;
        this.worker = worker;
        this.control = control;
        this.scheduling = scheduling;
        topic = topics.getHeartbeat().topic();
        writer = new ControlWriter(log, topics.getControl(), this::notifyReaders);
    }

    /** Returns a writer that sends the notifications. */
    public ControlWriter getWriter() {
        return writer;
    }

    /** Reads this worker's notifications. The control thread calls it. */
    public void poll(int workerCount, LogDescription description) {
        int nextCount = workerCount < MIN_WORKER_COUNT
                ? 0
                : Objects.requireNonNull(description.topics().get(topic)).getPartitionCount() - 1;
        if (nextCount != partitionCount) {
            close();
            partitionCount = nextCount;
            reader = nextCount == 0
                    ? null
                    : new TailReader(log, selectPartition(worker, nextCount), scheduling, control::expediteReads);
        }
        if (reader != null) {
            reader.read(record -> {
                if (record.key() == null) {
                    control.expediteReads();
                }
            });
        }
        // The intervals differ, so that the polls of all workers do not coincide.
        int jitterMs = Math.floorMod(worker.directoryId().hashCode(), MIN_POLL_INTERVAL_MS / 2);
        control.setPollIntervalMs(reader != null && reader.isFetching() ? MIN_POLL_INTERVAL_MS + jitterMs : 0);
    }

    private TopicPartition selectPartition(WorkerId receiver, int count) {
        return new TopicPartition(topic, 1 + Math.floorMod(receiver.processId().getLeastSignificantBits(), count));
    }

    private void notifyReaders(ControlRecord record, CompletableFuture<Long> append) {
        int count = partitionCount;
        List<WorkerId> receivers = count == 0 ? List.of() : listUrgentReaders(record);
        if (!receivers.isEmpty()) {
            sendNotifications(receivers, count);
            // A slow append can outlast the effect of the first notification.
            var unused = append.thenRun(() -> sendNotifications(receivers, count));
        }
    }

    private synchronized void sendNotifications(List<WorkerId> receivers, int count) {
        long nowMs = scheduling.getNowMs();
        for (WorkerId receiver : receivers) {
            // The writer waits for its own record too.
            control.expediteReads();
            TopicPartition partition = selectPartition(receiver, count);
            if (!receiver.equals(worker) && nowMs >= nextNotificationTimesMs.getOrDefault(partition, nowMs)) {
                nextNotificationTimesMs.put(partition, nowMs + ControlReader.EXPEDITED_MS / 4);
                var unused = log.append(partition, null, new byte[0]);
            }
        }
    }

    /** Returns the workers whose delay in reading {@code record}, or its tombstone, would stall or move a task. */
    private List<WorkerId> listUrgentReaders(ControlRecord record) {
        List<WorkerId> readers = new ArrayList<>();
        if (record instanceof Claim claim) {
            addOwners(control.getTask(claim.partition()), readers);
        } else if (record instanceof Placement placement) {
            TaskControl task = control.getTask(placement.partition());
            if (placement.owner() == null
                    || !task.isOwner(placement.owner())
                    || !placement.revokedClaims().isEmpty()) {
                addOwners(task, readers);
                Stream.ofNullable(placement.owner()).forEach(readers::add);
            }
        } else if (record instanceof Endpoint report && isNewReport(report)) {
            readers.add(report.worker());
            if (report.status() != Endpoint.Status.SUSPECTED) {
                readers.addAll(control.listSuccessors(report.worker()));
            }
        }
        return readers;
    }

    private boolean isNewReport(Endpoint record) {
        return !record.worker().equals(worker)
                && !record.equals(control.getEndpoints().findRecord(record.worker()));
    }

    private static void addOwners(TaskControl task, List<WorkerId> readers) {
        task.claims().forEach(claim -> readers.add(claim.value().worker()));
        if (task.placement() != null) {
            Stream.ofNullable(task.placement().value().owner()).forEach(readers::add);
        }
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }
}
