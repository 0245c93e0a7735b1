package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.StaleBroker;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Injects random faults at random times, and undoes each after a random duration or when the faults stop. */
final class FaultSchedule {
    private final Environment environment;
    private final Scheduler scheduler;
    private final Fleet fleet;
    private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
    private long generation;
    private boolean hasStaleBrokers;
    private boolean isStopping;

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
        if (hasStaleBrokers) {
            scheduleStaleBroker();
        }
    }

    /** This is no {@link Fault}, because one more of those would change the scenario of every seed. */
    void enableStaleBrokers() {
        hasStaleBrokers = true;
    }

    private void scheduleStaleBroker() {
        injectLater(scheduler.drawLogUniform(environment.scenario().maxFaultDurationMs()), () -> {
            long salt = environment.drawSeed();
            StaleBroker broker = new StaleBroker(
                    environment.cluster(),
                    partition -> new SplittableRandom(salt + partition.hashCode()).nextInt(3) == 0,
                    /* coordinatesGroup= */ scheduler.drawChance(0.33),
                    scheduler.drawElement(List.of(0.3, 0.9, 1.0)));
            environment.recorder().note("fault: stale broker", "");
            environment.cluster().setStaleBroker(broker);
            undoLater(() -> {
                environment.cluster().setStaleBroker(null);
                environment.recorder().note(broker.getAnswerCount() > 0 ? "stale answers" : "no stale answer", "");
                if (!isStopping) {
                    scheduleStaleBroker();
                }
            });
        });
    }

    /** Ends all faults and cancels those that are prepared. */
    void stop() {
        generation++;
        isStopping = true;
        List.copyOf(pendingUndos).forEach(Runnable::run);
        isStopping = false;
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
