package dev.attest.faults.simulation;

import dev.attest.program.Execution;
import dev.attest.program.Program;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Speed;
import dev.attest.runtime.SpeedProbe;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * The core and the disk that one process's task threads share. Records take no time unless {@link #setRecordCost} is
 * called. A task thread's clock then runs ahead by its work, and its next step waits until that work is done.
 */
final class SimulatedHardware implements SpeedProbe {
    static final Speed NORMAL_SPEED = new Speed(100, 100);

    /** As long as the real probe takes on an idle or throttled process. */
    private static final long PROBE_DURATION_MS = 450;

    private final Scheduler scheduler;
    private final List<Execution> executions = new ArrayList<>();
    private Speed speed = NORMAL_SPEED;
    private long recordCpuMicros;
    private int recordReadCount;
    private long chargedCount;
    private long busyUntilMicros;
    private boolean isInTaskStep;

    SimulatedHardware(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The first call must precede the worker's start. */
    void setRecordCost(long cpuMicros, int readCount) {
        recordCpuMicros = cpuMicros;
        recordReadCount = readCount;
    }

    /** Charges {@code micros} if a task thread of this process is running. */
    void chargeStep(long micros) {
        if (isInTaskStep) {
            busyUntilMicros = Math.max(busyUntilMicros, 1_000 * scheduler.getMonotonicMs()) + micros;
        }
    }

    void setSpeed(Speed newSpeed) {
        speed = newSpeed;
    }

    @Override
    public CompletableFuture<Speed> measureSpeed() {
        CompletableFuture<Speed> result = new CompletableFuture<>();
        Speed measured = speed;
        scheduler.schedule(PROBE_DURATION_MS, () -> result.complete(measured));
        return result;
    }

    /** Returns a view of {@code program} whose processed records are charged. */
    Program observeProgram(Program program) {
        return recordCpuMicros == 0
                ? program
                : StoreObserver.createProxy(Program.class, (proxy, method, arguments) -> {
                    Object result = StoreObserver.invokeTarget(program, method, arguments);
                    if (result instanceof Execution execution) {
                        executions.add(execution);
                    }
                    return result instanceof Program derived ? observeProgram(derived) : result;
                });
    }

    Clock addWorkTime(Clock clock) {
        return new Clock() {
            @Override
            public long getMonotonicMs() {
                return clock.getMonotonicMs() + (isInTaskStep ? chargeRecords() : 0);
            }

            @Override
            public long getEpochMs() {
                return clock.getEpochMs();
            }
        };
    }

    /** Runs {@code step} unless the core is busy, and returns the virtual time until the next call. */
    long runTaskStep(LongSupplier step) {
        long busyMs = chargeRecords();
        if (busyMs > 0) {
            return busyMs;
        }
        isInTaskStep = true;
        try {
            return Math.max(step.getAsLong(), chargeRecords());
        } finally {
            isInTaskStep = false;
        }
    }

    /** Returns the milliseconds until the records processed so far are paid for. */
    private long chargeRecords() {
        if (executions.isEmpty() && busyUntilMicros == 0) {
            return 0;
        }
        long count = executions.stream().mapToLong(Execution::getProcessedCount).sum();
        long recordMicros = recordCpuMicros * 100 / speed.cpuPercent() + (long) recordReadCount * speed.readMicros();
        long nowMicros = 1_000 * scheduler.getMonotonicMs();
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + (count - chargedCount) * recordMicros;
        chargedCount = count;
        return (busyUntilMicros - nowMicros) / 1_000;
    }
}
