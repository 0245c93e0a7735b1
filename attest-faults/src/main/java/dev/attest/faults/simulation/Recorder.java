package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.store.error.StoreException;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives every event of one simulation: counts it, adds it to the trace and checks it against each invariant. The
 * first violation is kept instead of thrown, since production code may be on the stack.
 */
final class Recorder {
    private final Scheduler scheduler;
    private final Coverage coverage;
    private final @Nullable Consumer<String> trace;
    private final List<Invariant> invariants = new ArrayList<>();
    private final List<String> damageKinds = new ArrayList<>();
    private @Nullable AssertionError violation;

    Recorder(Scheduler scheduler, Coverage coverage, @Nullable Consumer<String> trace) {
        this.scheduler = scheduler;
        this.coverage = coverage;
        this.trace = trace;
    }

    void addInvariant(Invariant invariant) {
        invariants.add(invariant);
    }

    /** Throws {@link StoreException} if an invariant has read a faulty store, as the task's own read would. */
    void record(Event event) {
        if (violation != null) {
            return;
        }
        if (trace != null) {
            trace.accept(scheduler.getMonotonicMs() + " " + event);
        }
        coverage.addEvent(event);
        if (event instanceof Event.LogDamaged damaged) {
            damageKinds.add(damaged.kind());
        }
        for (Invariant invariant : invariants) {
            try {
                invariant.check(event);
            } catch (StoreException e) {
                throw e;
            } catch (AssertionError | RuntimeException e) {
                recordViolation(invariant.getClass().getSimpleName(), event + ": " + e.getMessage(), e);
                return;
            }
        }
    }

    void note(String name, String detail) {
        record(new Event.Noted(name, detail));
    }

    void recordViolation(String propertyName, String detail, @Nullable Throwable cause) {
        if (violation == null) {
            violation = new AssertionError(
                    propertyName + " at " + scheduler.getMonotonicMs() + " ms"
                            + (damageKinds.isEmpty()
                                    ? ""
                                    : " after "
                                            + damageKinds.stream().distinct().toList()) + ": " + detail,
                    cause);
        }
    }

    void throwIfViolated() {
        if (violation != null) {
            throw violation;
        }
    }
}
