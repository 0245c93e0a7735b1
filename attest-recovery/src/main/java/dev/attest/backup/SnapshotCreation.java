package dev.attest.backup;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.control.ControlWriter;
import dev.attest.log.Topics;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.RandomIds;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.SnapshotCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Asks every owner for a snapshot, and waits for the responses in their commits. It needs no access to the store. */
public final class SnapshotCreation {
    private static final long POLL_INTERVAL_MS = 200;
    private static final long REPORT_INTERVAL_MS = 10_000;

    private final RecoveryEnvironment environment;
    private final ChangelogSource source;
    private final ControlReader control;
    private final BlockingScheduling scheduling;

    /** A later request also covers every commit before this one. */
    private final Set<UUID> requestIds = new HashSet<>();

    private long nextReportMs;

    private SnapshotCreation(RecoveryEnvironment environment, ChangelogSource source, ControlReader control) {
        this.environment = environment;
        this.source = source;
        this.control = control;
        scheduling = environment.getScheduling();
    }

    /**
     * Returns once every task has a confirmed snapshot of all commits before the call.
     *
     * @throws IllegalStateException if a task cannot take one, or none within {@code timeout}
     */
    public static void createSnapshots(RecoveryEnvironment environment, boolean isDeep, Duration timeout) {
        Topics topics = Topics.createInternal(environment.getApplicationId());
        try (ChangelogSource source = environment.openChangelog();
                ControlReader control =
                        new ControlReader(source.getLog(), topics.getControl(), environment.getScheduling())) {
            SnapshotCreation creation = new SnapshotCreation(environment, source, control);
            creation.sendRequest(topics, isDeep);
            creation.awaitResponses(timeout);
        }
    }

    private void sendRequest(Topics topics, boolean isDeep) {
        scheduling.waitUntil("the end of the control topic", () -> {
            control.poll(partition -> {});
            return control.isCaughtUp();
        });
        requireRunningWorker();
        if (!control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            throw new IllegalStateException("snapshots need feature level 4, but the application has level "
                    + control.getFeatureLevel().getNumber() + ". 'attest upgrade' shows what it waits for");
        }
        SnapshotRequest request = new SnapshotRequest(RandomIds.createId(environment.getRandom()), isDeep);
        requestIds.add(request.id());
        try (var log = environment.connectForWriting(topics)) {
            long offset = scheduling.waitForResult(
                    "an append to the control topic", new ControlWriter(log, topics.getControl()).append(request));
            scheduling.waitUntil("the request in the control topic", () -> {
                control.poll(partition -> {});
                return control.getPosition() > offset;
            });
        }
    }

    private void requireRunningWorker() {
        try {
            environment.requireStoppedWorkers();
        } catch (IllegalStateException running) {
            return;
        }
        throw new IllegalStateException("no worker of application " + environment.getApplicationId() + " is running");
    }

    private void awaitResponses(Duration timeout) {
        long deadlineMs = scheduling.getNowMs() + timeout.toMillis();
        nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
        List<String> failures = new ArrayList<>();
        int taskCount = source.getPartitionCount();
        for (int task = 0; task < taskCount; task++) {
            String failure;
            while ((failure = findOutcome(task)) == null) {
                if (scheduling.getNowMs() > deadlineMs) {
                    throw new IllegalStateException("task " + task + " has no snapshot after " + timeout.toSeconds()
                            + " s. Its owner still tries; its log names any failure");
                }
                waitForTask(task);
            }
            if (!failure.isEmpty()) {
                failures.add("Task " + task + ": " + failure);
            }
        }
        failures.forEach(environment::printLine);
        if (!failures.isEmpty()) {
            throw new IllegalStateException(failures.size() + " of " + taskCount + " tasks have taken no snapshot");
        }
        environment.printLine("All " + taskCount + " tasks have a new snapshot.");
    }

    /** Returns the task's failure, which is empty after a success, or null while it has not responded. */
    private @Nullable String findOutcome(int task) {
        control.poll(partition -> {});
        Optional.ofNullable(control.findSnapshotRequest()).ifPresent(request -> requestIds.add(request.id()));
        CommittedRecord last = source.findLastCommit(task);
        SnapshotCatalog catalog =
                SnapshotCatalog.fromCommit(last == null ? null : last.record().getHeader());
        if (catalog != null && requestIds.contains(catalog.response().requestId())) {
            return catalog.response().failure();
        }
        var halt = control.getTask(task).halt();
        return halt == null ? null : "it is halted: " + halt.reason();
    }

    private void waitForTask(int task) {
        if (scheduling.getNowMs() >= nextReportMs) {
            environment.printLine("Waiting for task " + task + " of " + source.getPartitionCount());
            requireRunningWorker();
            nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
        }
        scheduling.sleepMs(POLL_INTERVAL_MS);
    }
}
