package dev.attest.placement;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.Endpoints;
import dev.attest.control.TaskControl;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.membership.Heartbeat;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins placements and halts with the reports of the live workers. */
final class ClusterStatusBuilder {
    private record CopyKey(WorkerId worker, int partition) {}

    private final Map<WorkerId, ClusterStatus.Worker> workers = new LinkedHashMap<>();
    private final Map<CopyKey, CopyReport> reports = new HashMap<>();

    private ClusterStatusBuilder() {}

    static ClusterStatus build(
            List<Integer> leaders, @Nullable WorkerId coordinator, List<Heartbeat> heartbeats, ControlView control) {
        ClusterStatusBuilder builder = new ClusterStatusBuilder();
        Endpoints endpoints = control.getEndpoints();
        Set<WorkerId> blocked = heartbeats.stream()
                .flatMap(heartbeat -> Stream.ofNullable(endpoints.findRecord(heartbeat.worker())))
                .flatMap(record -> record.unreachable().stream())
                .collect(Collectors.toSet());
        for (Heartbeat heartbeat : heartbeats) {
            ControlRecord.Endpoint record = endpoints.findRecord(heartbeat.worker());
            String address = record == null ? null : record.address().formatAddress();
            builder.addWorker(
                    heartbeat, new ClusterStatus.Peer(address, blocked.contains(heartbeat.worker())), control);
        }
        return new ClusterStatus(
                builder.workers.containsKey(coordinator) ? coordinator : null,
                builder.workers.values().stream()
                        .sorted(Comparator.comparing(ClusterStatus.Worker::name))
                        .toList(),
                IntStream.range(0, leaders.size())
                        .mapToObj(partition ->
                                builder.createTask(partition, leaders.get(partition), control.getTask(partition)))
                        .toList(),
                UpgradeStatus.create(control),
                listInputs(control.getAgreement()));
    }

    private static List<String> listInputs(@Nullable Agreement agreement) {
        return agreement == null
                ? List.of()
                : agreement.getDefinition().topics().keySet().stream()
                        .filter(agreement.getDefinition()::isInput)
                        .toList();
    }

    private void addWorker(Heartbeat heartbeat, ClusterStatus.Peer peer, ControlView control) {
        Heartbeat.Details details = heartbeat.details();
        if (details != null) {
            // A heartbeat has the same state for both reasons to refuse tasks.
            boolean refusesTasks = heartbeat.state() == Heartbeat.State.LEAVING;
            boolean isAwaitingAgreement =
                    refusesTasks && UpgradeStatus.isAwaitingAgreement(control, heartbeat.worker());
            workers.put(
                    heartbeat.worker(),
                    new ClusterStatus.Worker(
                            heartbeat.worker(),
                            details.workerName(),
                            details.zone(),
                            details.threadCount(),
                            heartbeat.uptimeMs(),
                            heartbeat.stalledMs(),
                            refusesTasks && !isAwaitingAgreement,
                            isAwaitingAgreement,
                            peer,
                            details.speed() == null ? null : details.speed().findBottleneck()));
            details.copies().forEach(copy -> reports.put(new CopyKey(heartbeat.worker(), copy.partition()), copy));
        }
    }

    private ClusterStatus.Task createTask(int partition, int leader, TaskControl task) {
        String haltReason = task.halt() == null ? null : task.halt().reason();
        if (task.placement() == null) {
            return new ClusterStatus.Task(partition, leader, selectOwner(null, partition), List.of(), haltReason);
        }
        ControlRecord.Placement placement = task.placement().value();
        return new ClusterStatus.Task(
                partition,
                leader,
                selectOwner(placement.owner(), partition),
                placement.standbys().stream()
                        .map(standby -> createCopy(standby, partition))
                        .toList(),
                haltReason);
    }

    /** If all open copies have halted, the halt explains the missing owner: the control topic can have lost the placement. */
    private ClusterStatus.@Nullable Copy selectOwner(@Nullable WorkerId placed, int partition) {
        if (placed == null || !workers.containsKey(placed)) {
            ClusterStatus.Copy halted = null;
            boolean hasUsableCopy = false;
            for (WorkerId worker : workers.keySet()) {
                CopyReport report = reports.get(new CopyKey(worker, partition));
                if (report != null && report.phase() == PhaseName.HALTED) {
                    halted = halted == null || report.stall() != null || report.verdict() != null
                            ? createCopy(worker, partition)
                            : halted;
                } else if (report != null && report.phase() != PhaseName.CLOSED) {
                    hasUsableCopy = true;
                }
            }
            if (halted != null && !hasUsableCopy) {
                return halted;
            }
        }
        return placed == null ? null : createCopy(placed, partition);
    }

    private ClusterStatus.Copy createCopy(WorkerId worker, int partition) {
        return new ClusterStatus.Copy(worker, workers.get(worker), reports.get(new CopyKey(worker, partition)));
    }
}
