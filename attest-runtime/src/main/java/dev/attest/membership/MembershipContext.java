package dev.attest.membership;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.Endpoints;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.peer.PeerNetwork;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.WorkerSettings;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What membership and placement may use. They run on the worker's control thread, after the control view has caught up.
 *
 * @param description the latest description of the topics, for the partition leaders
 * @param scheduling the control thread's; every control record also causes a step
 */
public record MembershipContext(
        OwnershipContext ownership,
        WorkerSettings settings,
        Topics topics,
        int taskCount,
        Log log,
        Supplier<WorkerReport> report,
        Supplier<LogDescription> description,
        Clock clock,
        RandomGenerator random,
        Scheduling scheduling,
        PeerNetwork peers) {

    public MembershipSettings timing() {
        return MembershipSettings.DEFAULT;
    }

    public WorkerId worker() {
        return ownership.worker();
    }

    public ControlView control() {
        return ownership.control();
    }

    /** Returns the interval of {@code worker}'s heartbeats. In a large cluster it is longer, unless the peer network is blocked. */
    long getHeartbeatIntervalMs(WorkerId worker) {
        Endpoints endpoints = control().getEndpoints();
        long sharedMs = Math.min(
                timing().maxHeartbeatIntervalMs(), endpoints.getRecordCount() * 1_000L / timing().maxHeartbeatRate());
        ControlRecord.Endpoint record = endpoints.findRecord(worker);
        return Math.max(
                settings.heartbeatIntervalMs(),
                record == null || record.unreachable().isEmpty() ? sharedMs : 0);
    }
}
