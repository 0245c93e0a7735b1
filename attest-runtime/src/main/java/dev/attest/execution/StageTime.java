package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which the windows behind a repartition stage may close. The sources of a stage can be any distance
 * apart, so a timestamp counts only once an {@link InputBarrier} that followed its record has passed.
 */
public final class StageTime {
    private final TaskTime time;
    private final Supplier<InputBarrier> barriers;
    private @Nullable InputBarrier barrier;
    private long targetTimeMs;
    private long confirmedTimeMs;

    StageTime(TaskTime time, Supplier<InputBarrier> barriers) {
        this.time = time;
        this.barriers = barriers;
        time.deferStreamTime();
    }

    /** Returns whether {@code input} is a repartition stage, whose topic need not be a managed one. */
    public static boolean isStage(Application application, Application.InputBinding<?, ?> input) {
        return application.outputs().stream()
                .anyMatch(output ->
                        output.topic().resolveName("").equals(input.topic().resolveName("")));
    }

    /** A timer must fire before the record that reaches its time, and a timed source defines which records are late. */
    static boolean isApplicable(Application application, int taskCount) {
        var sources = application.inputs().stream()
                .filter(input -> !isStage(application, input))
                .toList();
        return !application.windows().isEmpty()
                && application.timers().isEmpty()
                && sources.size() < application.inputs().size()
                && (application.inputs().size() - 1) * taskCount > 1
                && sources.stream().allMatch(input -> input.mode() == InputMode.UNTIMED);
    }

    /** Returns a time to which stream time may advance. */
    long pollTimeMs() {
        if (barrier == null && time.getPendingTimeMs() > Math.max(confirmedTimeMs, time.getStreamTimeMs())) {
            targetTimeMs = time.getPendingTimeMs();
            barrier = barriers.get();
        }
        if (barrier != null && barrier.poll()) {
            confirmedTimeMs = targetTimeMs;
            barrier = null;
        }
        return confirmedTimeMs;
    }
}
