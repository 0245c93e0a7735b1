package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.Scheduler;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Injects random faults at random times, and undoes each after a random duration or when the faults stop. */
final class FaultSchedule {
    private final Environment environment;
    private final Scheduler scheduler;
    private final Fleet fleet;
    private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
    private long generation;

    FaultSchedule(Environment environment, Fleet fleet) {
        this.environment = environment;
        this.fleet = fleet;
        scheduler = environment.scheduler();
    }

    void start(List<Fault> faults) {
        List<Fault> weighted = faults.stream()
                .flatMap(fault -> Collections.nCopies(fault.getWeight(), fault).stream())
                .toList();
        Fault.Injectors injectors = new Fault.Injectors(
                new ProcessFaults(environment, fleet, this),
                new NetworkFaults(environment, fleet, this),
                new DiskFaults(environment, fleet, this),
                new OperatorFaults(environment, fleet, this),
                new QueryLoad(environment, fleet));
        if (faults.contains(Fault.UNSAFE_SETTING) && scheduler.drawChance(0.3)) {
            // A wrong setting is most likely at the first start.
            injectors.operator().makeSettingUnsafe();
        }
        scheduleFault(weighted, injectors);
    }

    /** Ends all faults and cancels those that are prepared. */
    void stop() {
        generation++;
        List.copyOf(pendingUndos).forEach(Runnable::run);
        pendingUndos.clear();
        fleet.machines().forEach(machine -> machine.setOnNextStart(process -> {}));
        for (WorkerProcess process : fleet.listProcesses()) {
            process.getFileSystem().setFault(DiskFault.NONE);
            process.getObserver().setTrigger(() -> {});
        }
    }

    long drawDurationMs() {
        long maximumMs = environment.scenario().maxFaultDurationMs();
        return scheduler.drawChance(0.5)
                ? scheduler.drawLogUniform(maximumMs)
                : scheduler.getRandom().nextLong(maximumMs);
    }

    /** Runs {@code undo} once: after a random duration, or when the faults stop. */
    void undoLater(Runnable undo) {
        pendingUndos.add(undo);
        scheduler.schedule(drawDurationMs(), () -> {
            if (pendingUndos.remove(undo)) {
                undo.run();
            }
        });
    }

    /** Runs {@code action} after {@code delayMs}, unless the faults have stopped by then. */
    void injectLater(long delayMs, Runnable action) {
        long expectedGeneration = generation;
        scheduler.schedule(delayMs, () -> {
            if (generation == expectedGeneration) {
                action.run();
            }
        });
    }

    /** Applies {@code action} to the machine's running process, or else to its next one before that starts. */
    static void applyToProcess(Machine machine, Consumer<WorkerProcess> action) {
        WorkerProcess process = machine.getProcess();
        if (process == null) {
            machine.setOnNextStart(action);
        } else {
            action.accept(process);
        }
    }

    /** One gap in ten is long, so that the workers also meet faults in a settled state. */
    private void scheduleFault(List<Fault> weighted, Fault.Injectors injectors) {
        long maxGapMs = environment.scenario().meanFaultGapMs() * (scheduler.drawChance(0.1) ? 11 : 1);
        injectLater(scheduler.getRandom().nextLong(maxGapMs), () -> {
            Fault fault = scheduler.drawElement(weighted);
            Machine machine = scheduler.drawElement(fleet.listEnabled());
            List<String> topics = environment.getTopics().listAll();
            if (environment.cluster().describeTopics(topics).topics().keySet().containsAll(topics)) {
                environment.recorder().note("fault: " + fault, machine.toString());
                fault.inject(injectors, machine);
            }
            scheduleFault(weighted, injectors);
        });
    }
}
