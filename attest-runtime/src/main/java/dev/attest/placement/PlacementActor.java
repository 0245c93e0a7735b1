package dev.attest.placement;

import dev.attest.runtime.Actor;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends this worker's heartbeats, and acts as coordinator or deputy when it is one. */
public final class PlacementActor implements Actor, AutoCloseable {
    /** The state of a worker that reads heartbeats: the coordinator, a deputy, or a candidate while beacons are missing. */
    private final class Observer {
        final FailureDetector detector = new FailureDetector(
                context.worker(),
                sender.getStartMs(),
                context.settings(),
                context.clock().getMonotonicMs());
        final FirstStart firstStart = new FirstStart(context, detector);
        final LoadTracker loads = new LoadTracker(context.taskCount());
        final FormerOwners formerOwners = new FormerOwners(context, detector);
        final Coordinator coordinator = new Coordinator(context, detector, loads, formerOwners);
        final HeartbeatReader reader = new HeartbeatReader(context, sender::requestDetails);

        long step(long nowMs) {
            firstStart.updateIfDue(nowMs);
            boolean hasBacklog = reader.read(heartbeat -> {
                detector.onHeartbeat(heartbeat, nowMs);
                loads.onHeartbeat(heartbeat);
            });
            if (hasBacklog) {
                return 0;
            }
            long delayMs = Long.MAX_VALUE;
            if (detector.getNextDeadlineMs() <= nowMs) {
                // Waiting for the next regular heartbeat would add half an interval to the detection, on average.
                sender.requestHeartbeatAfter(detector.getNextDeadlineMs());
            } else if (detector.getNextDeadlineMs() != Long.MAX_VALUE) {
                delayMs = detector.getNextDeadlineMs() - nowMs;
            }
            if (detector.isCurrent(nowMs)) {
                formerOwners.updateIfDue(nowMs);
                election.writeBeaconIfDue(detector, nowMs);
                if (election.hasLease(nowMs)) {
                    delayMs = Math.min(delayMs, coordinator.planIfDue(nowMs));
                } else if (election.isDeputy()) {
                    coordinator.warmUpIfDue(nowMs);
                }
            }
            return delayMs;
        }
    }

    private final PlacementContext context;
    private final HeartbeatSender sender;
    private final Election election;
    private @Nullable Observer observer;

    public PlacementActor(PlacementContext context) {
        this.context = context;
        sender = new HeartbeatSender(context);
        election = new Election(context);
    }

    @Override
    public long step() {
        long nowMs = context.clock().getMonotonicMs();
        if (election.readBeacons(nowMs)) {
            sender.requestDetails();
        }
        long delayMs = Long.MAX_VALUE;
        if (election.isObserver(nowMs)) {
            if (observer == null) {
                observer = new Observer();
            }
            delayMs = observer.step(nowMs);
        } else {
            close();
        }
        return Math.min(delayMs, sender.sendIfDue(context.clock().getMonotonicMs(), election.getOverdueMs(nowMs)));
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
