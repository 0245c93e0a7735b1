package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.testkit.simulation.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk, and a supervisor that restarts the worker process whenever it ends. */
final class Machine {
    private final int index;
    private final Environment environment;
    private StateDisk disk;
    private @Nullable WorkerProcess process;
    private Consumer<WorkerProcess> onNextStart = started -> {};
    private boolean isEnabled;
    private int startCount;
    private boolean hasStableName;

    Machine(int index, Environment environment) {
        this.index = index;
        this.environment = environment;
        disk = StateDisk.createEmpty(environment.drawSeed());
    }

    StateDisk getDisk() {
        return disk;
    }

    /** Returns the running process, or null. */
    @Nullable
    WorkerProcess getProcess() {
        return process != null && process.isAlive() ? process : null;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    /** Starts or ends the supervision. A disabled machine's process is not stopped, only not restarted. */
    void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
        scheduleStart();
    }

    /** Gives all later processes one name, as an operator would. Traces tell them apart otherwise. */
    void useStableName() {
        hasStableName = true;
    }

    /** Passes the next process to {@code action} before it opens the disk. */
    void setOnNextStart(Consumer<WorkerProcess> action) {
        onNextStart = action;
    }

    void crash(boolean isPowerLoss) {
        WorkerProcess running = getProcess();
        if (running != null) {
            running.crash(isPowerLoss);
        } else if (isPowerLoss) {
            disk.device().losePower();
        }
    }

    void replaceDisk(StateDisk replacement) {
        crash(true);
        disk = replacement;
    }

    private void scheduleStart() {
        Scheduler scheduler = environment.scheduler();
        scheduler.schedule(scheduler.drawLogUniform(environment.scenario().maxFaultDurationMs()), () -> {
            if (isEnabled && getProcess() == null) {
                String name = "worker-" + index + (hasStableName ? "" : "." + ++startCount);
                process = new WorkerProcess(
                        environment.scenario().createSettings(name, index, scheduler.getMonotonicMs()),
                        disk,
                        environment,
                        this::scheduleStart);
                onNextStart.accept(process);
                onNextStart = started -> {};
            }
        });
    }

    @Override
    public String toString() {
        return "worker-" + index;
    }
}
