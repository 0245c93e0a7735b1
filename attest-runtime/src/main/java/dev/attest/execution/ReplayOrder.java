package dev.attest.execution;

import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;

/**
 * The order in which lost commits have merged a task's partitions of one input, as their results show it. A replay with a
 * {@link ReplayExpectation} follows it, because the timestamps do not tell when a partition was idle.
 */
public record ReplayOrder(List<Run> runs) {
    /** The next records of {@code partition}, up to before {@code endOffset}. */
    public record Run(int partition, long endOffset) {}

    private static final ReplayOrder EMPTY = new ReplayOrder(List.of());
    private static final CommitField<ReplayOrder> FIELD = new CommitField<>(15, ReplayOrder.class);

    static ReplayOrder fromProgress(InputProgress progress) {
        return Objects.requireNonNullElse(progress.findField(FIELD), EMPTY);
    }

    /** Returns {@code progress} with this order. Committing it requires feature level 4. */
    public InputProgress replaceField(InputProgress progress) {
        return progress.withField(FIELD, this);
    }

    /** Returns {@code progress} without the runs of a replay that has ended. */
    static InputProgress clearFinished(InputProgress progress) {
        return ReplayExpectation.isPending(progress)
                        || fromProgress(progress).runs.isEmpty()
                ? progress
                : EMPTY.replaceField(progress);
    }
}
