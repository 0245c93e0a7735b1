package dev.attest.faults.simulation;

import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.worker.WorkerStatus;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All machines, enabled or not. */
record Fleet(List<Machine> machines) {
    static Fleet start(Environment environment) {
        List<Machine> machines = IntStream.range(0, Scenario.MAX_WORKER_COUNT)
                .mapToObj(index -> new Machine(index, environment))
                .toList();
        machines.subList(0, environment.scenario().workerCount()).forEach(machine -> machine.setEnabled(true));
        return new Fleet(machines);
    }

    List<Machine> listEnabled() {
        return machines.stream().filter(Machine::isEnabled).toList();
    }

    List<WorkerProcess> listProcesses() {
        return machines.stream()
                .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
                .toList();
    }

    List<WorkerStatus> listStatuses() {
        return listProcesses().stream()
                .flatMap(process -> Stream.ofNullable(process.getStatus()))
                .toList();
    }

    /** Returns what the running workers report of their copies of {@code partition}. */
    List<CopyReport> listCopies(int partition) {
        return listStatuses().stream()
                .flatMap(status -> status.report().copies().stream())
                .filter(copy -> copy.partition() == partition)
                .toList();
    }

    long countCopies(int partition, PhaseName phase) {
        return listCopies(partition).stream()
                .filter(copy -> copy.phase() == phase)
                .count();
    }

    boolean hasStall(Stall.Cause cause) {
        return listStatuses().stream()
                .flatMap(status -> status.report().copies().stream())
                .anyMatch(copy -> copy.stall() != null && copy.stall().cause() == cause);
    }

    /** Returns each worker's phases, for a failure message. */
    String describeWorkers() {
        return listStatuses().stream()
                .map(status -> status.id() + (status.fault() == null ? "" : " (" + status.fault() + ")") + " "
                        + status.report().copies().stream()
                                .map(copy -> copy.partition() + "=" + copy.phase()
                                        + (copy.stall() == null
                                                ? ""
                                                : ":" + copy.stall().cause()))
                                .toList())
                .collect(Collectors.joining(", "));
    }

    void crashAll(boolean isPowerLoss) {
        machines.forEach(machine -> machine.crash(isPowerLoss));
    }
}
