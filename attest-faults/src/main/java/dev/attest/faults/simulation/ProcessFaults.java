package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;

/** Crashes, stops, pauses and clock jumps. */
record ProcessFaults(Environment environment, Fleet fleet, FaultSchedule schedule) {
    private static final long MAX_TRIGGER_DELAY_MS = 50;
    private static final long MAX_CLOCK_JUMP_MS = Duration.ofDays(1).toMillis();

    void crashAll() {
        fleet.crashAll(getScheduler().drawChance(0.5));
    }

    void crashAfterTransition(Machine machine) {
        injectAfterTransition(machine, process -> process.crash(getScheduler().drawChance(0.5)));
    }

    void pauseAfterTransition(Machine machine) {
        injectAfterTransition(machine, process -> schedule.undoLater(process.pause()));
    }

    void stopGracefully(Machine machine) {
        FaultSchedule.applyToProcess(machine, WorkerProcess::requestStop);
    }

    /** Not a fault, but it comes at the same random times. */
    void readCommitted(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> process.readCommitted(environment.drawPartition()));
    }

    void scaleOut() {
        getScheduler().drawElement(fleet.machines()).setEnabled(true);
    }

    void scaleIn(Machine machine) {
        WorkerProcess process = machine.getProcess();
        if (fleet.listEnabled().size() > 1) {
            machine.setEnabled(false);
            if (process != null && getScheduler().drawChance(0.5)) {
                process.requestStop();
            } else {
                machine.crash(true);
            }
        }
    }

    void pauseProcess(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> schedule.undoLater(process.pause()));
    }

    void pauseThread(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> {
            SimulatedThread thread = getScheduler().drawElement(process.getThreads());
            thread.pause();
            schedule.undoLater(thread::resume);
        });
    }

    /** The monotonic time jumps as it does after a suspended virtual machine resumes. */
    void jumpClock(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> {
            long jumpMs = getScheduler().drawLogUniform(MAX_CLOCK_JUMP_MS);
            if (getScheduler().drawChance(0.5)) {
                process.getClock().advanceMonotonicTime(jumpMs);
            } else {
                process.getClock().setEpochOffsetMs(getScheduler().drawChance(0.5) ? jumpMs : -jumpMs);
            }
        });
    }

    private void injectAfterTransition(Machine machine, Consumer<WorkerProcess> action) {
        FaultSchedule.applyToProcess(
                machine,
                process -> process.getObserver().setTrigger(() -> {
                    if (getScheduler().drawChance(0.3)) {
                        process.getObserver().setTrigger(() -> {});
                        schedule.injectLater(
                                getScheduler().drawLogUniform(MAX_TRIGGER_DELAY_MS), () -> action.accept(process));
                    }
                }));
    }

    private Scheduler getScheduler() {
        return environment.scheduler();
    }
}
