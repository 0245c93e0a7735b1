package dev.attest.backup;

import dev.attest.execution.ReplayExpectation;
import dev.attest.objectstore.ObjectStore;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.SnapshotRestore.TopicState;
import dev.attest.recovery.SnapshotSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.RandomIds;
import dev.attest.runtime.Stall;
import dev.attest.snapshot.RestoreSignal;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.CommittedRecord;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Restores an application, in place or on a mirror, while its workers run. Every method blocks, and can be repeated after an interruption. */
public final class Restoration {
    private static final long POLL_INTERVAL_MS = 500;

    /** Longer than a worker needs to start, so that it does not restart again before it has created the topics. */
    private static final long SIGNAL_INTERVAL_MS = 4_000;

    private static final long REPORT_INTERVAL_MS = 10_000;

    /** Above the interval at which workers check the topics by default. */
    private static final long WORKER_TIMEOUT_MS = 90_000;

    /** A resume can leave a state at which a worker halts for another reason. */
    private static final int MAX_ROUND_COUNT = 4;

    /** What the workers report of one task. */
    public record TaskStatus(int partition, Condition condition, String description) {}

    public enum Condition {
        RUNNING,
        /** Its owner has failed to get the state. */
        UNLOADABLE,
        /** It waits for an operator. */
        HALTED,
        PENDING;

        public static Condition fromStall(boolean isRunning, @Nullable Stall stall) {
            if (stall != null && (stall.cause() == Stall.Cause.HALTED || stall.cause() == Stall.Cause.FAILED_RECORD)) {
                return HALTED;
            }
            if (isRunning) {
                return RUNNING;
            }
            return stall != null && stall.cause() == Stall.Cause.RESTORING && stall.isMovable() ? UNLOADABLE : PENDING;
        }
    }

    private final RecoveryEnvironment environment;
    private final BlockingScheduling scheduling;
    private final Recovery recovery;
    private final URI storeUri;
    private final ObjectStore store;
    private @Nullable UUID changelogId;
    private long nextSignalMs = Long.MIN_VALUE;
    private boolean hasReportedSignalFailure;

    public Restoration(RecoveryEnvironment environment, Recovery recovery, URI storeUri, ObjectStore store) {
        this.storeUri = storeUri;
        this.environment = environment;
        this.recovery = recovery;
        this.store = store;
        scheduling = environment.getScheduling();
    }

    /** See {@link SnapshotSource#changelogId}. */
    public void setChangelogId(@Nullable UUID value) {
        changelogId = value;
    }

    /** Returns the application's tasks in the store, or throws {@link RefusalException} if none has a snapshot. */
    public List<StoredTask> listStoredTasks() throws IOException {
        List<StoredTask> stored = StoredTask.listTasks(store, environment.getApplicationId());
        if (stored.stream().allMatch(task -> task.listConfirmations().isEmpty())) {
            throw new RefusalException("the store has no snapshot of application " + environment.getApplicationId()
                    + ": check --from and --application-id");
        }
        return stored;
    }

    /** Has the workers create the lost topics. */
    public void createTopics() {
        waitForWorkers(
                /* isHold= */ false,
                () -> recovery.getTopicState() != TopicState.AWAITS_WORKER,
                "a topic of the application is missing or empty. Create any deleted input or output, and start a worker with snapshot.store");
    }

    /** Accepts recreated topics, for which the workers stop. */
    public void pinTopics() {
        if (recovery.getTopicState() == TopicState.PINNED) {
            return;
        }
        try {
            nextSignalMs = Long.MIN_VALUE;
            waitForWorkers(
                    /* isHold= */ true,
                    recovery::areWorkersStopped,
                    "a worker has not stopped for the repin of the topics. Its snapshot.store must be that of --from; otherwise stop it yourself");
            recovery.pinTopics();
        } finally {
            writeSignal(/* isHold= */ false);
        }
    }

    private void waitForWorkers(boolean isHold, BooleanSupplier condition, String failure) {
        long deadlineMs = scheduling.getNowMs() + WORKER_TIMEOUT_MS;
        while (!condition.getAsBoolean()) {
            if (scheduling.getNowMs() > deadlineMs) {
                throw new RefusalException(failure);
            }
            signalAndPause(isHold);
        }
    }

    private void signalAndPause(boolean isHold) {
        if (scheduling.getNowMs() >= nextSignalMs) {
            writeSignal(isHold);
        }
        scheduling.sleepMs(POLL_INTERVAL_MS);
    }

    private void writeSignal(boolean isHold) {
        nextSignalMs = scheduling.getNowMs() + SIGNAL_INTERVAL_MS;
        try {
            new RestoreSignal(RandomIds.createId(environment.getRandom()), isHold)
                    .writeTo(store, environment.getApplicationId());
        } catch (IOException e) {
            if (!hasReportedSignalFailure) {
                environment.printLine(
                        "Cannot signal the workers, so restart those that report a changed topic yourself: "
                                + e.getMessage());
            }
            hasReportedSignalFailure = true;
        }
    }

    /**
     * Restores the halted tasks, and returns once every task runs and has verified its replay. Throws as {@link Recovery} does.
     *
     * @param scratchDirectory has room for one task
     * @param isSourceStopped see {@link Recovery#restoreMirroredTasks}
     */
    public void restoreTasks(
            Path scratchDirectory, boolean isSourceStopped, Supplier<List<TaskStatus>> statusSource, Duration timeout)
            throws IOException {
        long deadlineMs = scheduling.getNowMs() + timeout.toMillis();
        for (int round = 0; round < MAX_ROUND_COUNT; round++) {
            SnapshotSource source = new SnapshotSource(storeUri, store, listStoredTasks(), changelogId);
            recovery.restoreMirroredTasks(source, isSourceStopped);
            recovery.restoreTasks(source, scratchDirectory);
            if (waitForTasks(statusSource, deadlineMs)) {
                environment.printLine("Every task is running.");
                return;
            }
        }
        throw new RefusalException(
                "tasks have halted again after " + MAX_ROUND_COUNT + " resumes. 'attest recover' prints their halts");
    }

    /** Returns true once all tasks are live, and false if a halt is published. */
    private boolean waitForTasks(Supplier<List<TaskStatus>> statusSource, long deadlineMs) {
        long nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
        Set<Integer> replayedTasks = new HashSet<>();
        List<TaskStatus> halted = List.of();
        try (ChangelogSource source = environment.openChangelog()) {
            while (true) {
                List<TaskStatus> pending = statusSource.get().stream()
                        .filter(task -> task.condition() != Condition.RUNNING
                                || !hasReplayed(source, task.partition(), replayedTasks))
                        .toList();
                if (pending.isEmpty()) {
                    return true;
                }
                if (scheduling.getNowMs() >= nextReportMs) {
                    reportWait(pending, deadlineMs);
                    recovery.haltUnloadableTasks(pending.stream()
                            .filter(task -> task.condition() == Condition.UNLOADABLE)
                            .map(TaskStatus::partition)
                            .toList());
                    if (recovery.hasHaltedTask()) {
                        return false;
                    }
                    halted = requireNoLastingHalt(pending, halted);
                    nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
                }
                signalAndPause(/* isHold= */ false);
            }
        }
    }

    /** Returns the halted ones of {@code pending}. The workers report a halt for a moment after it was cleared, so only a repeated one counts. */
    private static List<TaskStatus> requireNoLastingHalt(List<TaskStatus> pending, List<TaskStatus> earlier) {
        List<TaskStatus> halted = pending.stream()
                .filter(task -> task.condition() == Condition.HALTED)
                .toList();
        for (TaskStatus task : halted) {
            if (earlier.stream().anyMatch(other -> other.partition() == task.partition())) {
                throw new RefusalException(halted.size() + " task(s) have halted, such as task " + task.partition()
                        + ": " + task.description() + ". Correct that (docs/runbook.md), and run the command again");
            }
        }
        return halted;
    }

    private static boolean hasReplayed(ChangelogSource source, int task, Set<Integer> replayedTasks) {
        CommittedRecord last = replayedTasks.contains(task) ? null : source.findLastCommit(task);
        if (last == null
                || !ReplayExpectation.isPending(last.record().getHeader().progress())) {
            replayedTasks.add(task);
        }
        return replayedTasks.contains(task);
    }

    private void reportWait(List<TaskStatus> pending, long deadlineMs) {
        String line = pending.size() + " task(s) are not live yet, such as task "
                + pending.get(0).partition() + ": " + pending.get(0).description();
        if (scheduling.getNowMs() > deadlineMs) {
            throw new IllegalStateException(line);
        }
        environment.printLine(line);
    }
}
