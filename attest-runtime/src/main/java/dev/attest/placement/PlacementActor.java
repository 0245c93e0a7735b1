package dev.attest.placement;

import dev.attest.control.TailReader;
import dev.attest.control.WorkerId;
import dev.attest.membership.Election;
import dev.attest.membership.Heartbeat;
import dev.attest.membership.HeartbeatSender;
import dev.attest.membership.Member;
import dev.attest.membership.Membership;
import dev.attest.membership.MembershipContext;
import dev.attest.membership.StopProgress;
import dev.attest.runtime.Actor;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this worker's heartbeats, and acts as coordinator or as its backup when it is one. */
public final class PlacementActor implements Actor, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementActor.class);

    /** The state of a worker that reads heartbeats: the coordinator, a backup, a candidate, or one that awaits a handover. */
    private final class Observer {
        final Membership membership = new Membership(context, sender.getStartMs());
        final LoadTracker loads = new LoadTracker(context.taskCount());

        final Coordinator coordinator = new Coordinator(context, membership, loads);
        final TailReader reader = new TailReader(
                context.log(), context.topics().getHeartbeat(), context.scheduling(), sender::requestDetails);
        boolean hasLoggedUnreadable;

        /** Skips a probe of the broker's clock, and a sender below the feature level, which can run no task. */
        void readHeartbeat(ConsumerRecord<byte[], byte[]> record, long nowMs) {
            if (record.key() != null) {
                keyedRecordListener.accept(record);
                return;
            }
            byte[] value = record.value();
            if (value == null
                    || (value.length > 0
                            && value[0] < context.control().getFeatureLevel().getFormatVersion())) {
                return;
            }
            try {
                Heartbeat heartbeat = Heartbeat.decode(value);
                membership.onHeartbeat(heartbeat, nowMs);
                loads.onHeartbeat(heartbeat);
            } catch (CorruptionException | UnsupportedFormatException e) {
                if (!hasLoggedUnreadable) {
                    LOGGER.warn(
                            "Skipping unreadable heartbeats, the first at offset {}: {}",
                            record.offset(),
                            e.getMessage());
                    hasLoggedUnreadable = true;
                }
            }
        }

        long step(long nowMs) {
            // Each reader that waits on the control topic slows its appends.
            if (election.isObserver(nowMs)) {
                context.control().expediteReads();
            }
            boolean hasBacklog = reader.read(record -> readHeartbeat(record, nowMs));
            membership.applyEndReports(nowMs);
            if (hasBacklog) {
                return 0;
            }
            long delayMs = Long.MAX_VALUE;
            if (membership.getNextDeadlineMs() <= nowMs) {
                // Waiting for the next regular heartbeat would add half an interval to the detection, on average.
                sender.requestHeartbeatAfter(membership.getNextDeadlineMs());
            } else if (membership.getNextDeadlineMs() != Long.MAX_VALUE) {
                delayMs = membership.getNextDeadlineMs() - nowMs;
            }
            if (membership.isCurrent(nowMs)) {

                election.writeIfDue(membership, coordinator::getTaskLeaders, nowMs);
                if (election.hasLease(nowMs)) {
                    delayMs = Math.min(delayMs, coordinator.reconcileIfDue(nowMs));
                }
            }
            return delayMs;
        }
    }

    private final MembershipContext context;
    private final HeartbeatSender sender;
    private final Consumer<ConsumerRecord<byte[], byte[]>> keyedRecordListener;
    private final Election election;
    private @Nullable Observer observer;
    private boolean isAwaitingHandover;
    private @Nullable RollProgress rollProgress;
    private long stopProgressMs = Long.MIN_VALUE;
    private volatile int unprotectedTaskCount = -1;

    /** While this worker reads heartbeats, {@code keyedRecordListener} gets the other records of their partition. */
    public PlacementActor(MembershipContext context, Consumer<ConsumerRecord<byte[], byte[]>> keyedRecordListener) {
        this.keyedRecordListener = keyedRecordListener;
        this.context = context;
        sender = new HeartbeatSender(context);
        election = new Election(context);
    }

    @Override
    public long step() {
        long nowMs = context.clock().getMonotonicMs();
        if (election.readLeaderHeartbeats(nowMs)) {
            sender.requestDetails();
        }
        long delayMs = Long.MAX_VALUE;
        if (isAwaitingHandover || election.isObserver(nowMs)) {
            if (observer == null) {
                observer = new Observer();
            }
            delayMs = observer.step(nowMs);
        } else {
            close();
        }
        unprotectedTaskCount =
                observer != null && election.hasLease(nowMs) ? observer.coordinator.getUnprotectedTaskCount() : -1;
        return Math.min(delayMs, sender.sendIfDue(context.clock().getMonotonicMs(), election));
    }

    /** See {@link Election#isSpeedRequested}. */
    public boolean isSpeedRequested() {
        return election.isSpeedRequested();
    }

    public boolean isCoordinator() {
        return election.hasLease(context.clock().getMonotonicMs());
    }

    /** Returns the live workers, or null unless this worker is the coordinator and has read recent heartbeats. */
    public @Nullable Set<WorkerId> listLiveWorkers() {
        long nowMs = context.clock().getMonotonicMs();
        return observer != null && election.hasLease(nowMs) && observer.membership.isCurrent(nowMs)
                ? observer.membership.listLiveMembers().stream()
                        .map(Member::getId)
                        .collect(Collectors.toSet())
                : null;
    }

    /** Returns the number of live workers, as of the last leader heartbeat. */
    public int getWorkerCount() {
        return election.getWorkerCount();
    }

    /** See {@link Election#getMajorityOffsetMs}. */
    public OptionalLong getMajorityOffsetMs() {
        return election.getMajorityOffsetMs();
    }

    /** Returns the number of tasks without a caught-up standby, or -1 unless this worker is the coordinator. Thread-safe. */
    public int getUnprotectedTaskCount() {
        return unprotectedTaskCount;
    }

    /**
     * Returns when a worker that restores a standby of one of this worker's tasks last advanced a copy. From the first call
     * on, this worker reads heartbeats.
     */
    public long pollHandoverProgressMs() {
        isAwaitingHandover = true;
        return Stream.ofNullable(observer)
                .flatMap(current -> current.membership.listLiveMembers().stream())
                .filter(member -> member.getCopies().values().stream()
                        .anyMatch(copy -> copy.isRestoringOrWarmingUp()
                                && context.control().getTask(copy.partition()).isOwner(context.worker())))
                .mapToLong(Member::getRestoreProgressMs)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /**
     * Returns when this worker, which is leaving, should exit although it has tasks. The timeout restarts while a copy that
     * will replace one of its own advances, and with each step of a rolling restart: see {@link RollProgress}.
     */
    public long pollHandoverDeadlineMs() {
        long nowMs = context.clock().getMonotonicMs();
        if (rollProgress == null) {
            rollProgress = new RollProgress(context.control(), context.taskCount(), nowMs);
        }
        long stopStartMs = rollProgress.getStopStartMs();
        stopProgressMs = Math.max(stopProgressMs, stopStartMs);
        // Most handovers end sooner, so workers that stop together do not all read heartbeats.
        if (nowMs - stopProgressMs >= StopProgress.HANDOVER_TIMEOUT_MS / 3) {
            stopProgressMs = Math.max(stopProgressMs, pollHandoverProgressMs());
            if (observer != null) {
                stopProgressMs =
                        Math.max(stopProgressMs, rollProgress.pollProgressMs(observer.membership.getMembers()));
            }
        }
        long deadlineMs = stopProgressMs + StopProgress.HANDOVER_TIMEOUT_MS;
        sender.setStopProgress(new StopProgress(nowMs - stopStartMs, deadlineMs - nowMs));
        return deadlineMs;
    }

    /** Announces that the worker is gone. Completes when the announcement is appended or has failed. */
    public CompletableFuture<?> announceExit() {
        return sender.sendExit();
    }

    @Override
    public void close() {
        if (observer != null) {
            observer.reader.close();
            observer = null;
        }
    }
}
