package dev.attest.faults.simulation;

import dev.attest.control.ControlRecord;
import dev.attest.control.WorkerId;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.worker.WorkerStatus;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A task with pending input commits, moves or reports a stall within {@link #TIMEOUT_MS}. It binds each owner that has
 * begun to acquire the task and whose control thread runs; the status command reports the other owners from outside.
 */
final class NoStallIsSilent implements Invariant {
    static final long TIMEOUT_MS = 10_000;

    private static final long CHECK_INTERVAL_MS = 500;
    private static final Set<PhaseName> OWNER_PHASES =
            EnumSet.of(PhaseName.ACQUIRING, PhaseName.RUNNING, PhaseName.SUSPENDED, PhaseName.HALTED);

    private final Environment environment;
    private final Fleet fleet;
    private final History history;
    private final UnaryOperator<CopyReport> reportFilter;
    private final Map<Integer, WorkerId> owners = new HashMap<>();
    private final Set<String> placementKeys = new HashSet<>();
    private Map<Integer, Long> silentSinceMs = new HashMap<>();

    /** Starts the periodic check. A test of the check alters the reports with {@code reportFilter}. */
    NoStallIsSilent(Environment environment, Fleet fleet, History history, UnaryOperator<CopyReport> reportFilter) {
        this.environment = environment;
        this.fleet = fleet;
        this.history = history;
        this.reportFilter = reportFilter;
        environment.scheduler().schedule(CHECK_INTERVAL_MS, this::checkReports);
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.Committed committed) {
            silentSinceMs.remove(committed.partition());
        } else if (event instanceof Event.ControlAppended appended
                && appended.record() instanceof ControlRecord.Placement placement
                && acceptPlacementKey(appended.key())
                && !Objects.equals(owners.put(placement.partition(), placement.owner()), placement.owner())) {
            silentSinceMs.remove(placement.partition());
        }
    }

    /** Returns false for a key of format version 1 that the workers ignore, because its version 2 key exists. */
    private boolean acceptPlacementKey(String key) {
        placementKeys.add(key);
        return !placementKeys.contains("v2/" + key);
    }

    /** After damage, only the input that Kafka still has can be pending. */
    private boolean hasPendingInput(int task) {
        if (!history.isLogDamaged()) {
            return history.hasUnprocessedInput(task);
        }
        return environment.cluster().listPartitions().stream()
                .filter(input -> input.getName().partition() == task
                        && environment
                                .getTopics()
                                .inputs()
                                .contains(input.getName().topic()))
                .anyMatch(input -> !input.readCommitted(
                                history.getFirstUnprocessed(input.getName().topic(), task))
                        .isEmpty());
    }

    private void checkReports() {
        long nowMs = environment.scheduler().getMonotonicMs();
        Map<Integer, Long> stillSilent = new HashMap<>();
        for (WorkerProcess process : fleet.listProcesses()) {
            WorkerStatus status = process.getStatus();
            if (status == null || process.isControlThreadPaused()) {
                continue;
            }
            for (CopyReport copy :
                    status.report().copies().stream().map(reportFilter).toList()) {
                int partition = copy.partition();
                if (copy.stall() == null
                        && OWNER_PHASES.contains(copy.phase())
                        && status.id().equals(owners.get(partition))
                        && hasPendingInput(partition)) {
                    long sinceMs = silentSinceMs.getOrDefault(partition, nowMs);
                    stillSilent.put(partition, sinceMs);
                    if (nowMs - sinceMs > TIMEOUT_MS) {
                        environment
                                .recorder()
                                .recordViolation(
                                        getClass().getSimpleName(),
                                        "input has waited since " + sinceMs + " ms, and " + process.getName()
                                                + " reports " + copy,
                                        null);
                    }
                }
            }
        }
        silentSinceMs = stillSilent;
        environment.scheduler().schedule(CHECK_INTERVAL_MS, this::checkReports);
    }
}
