package dev.attest.cli.importer;

import dev.attest.RunningWorker;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.execution.HandoverState;
import dev.attest.migration.ApplicationTasks;
import dev.attest.migration.RetiredInput;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputProgress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the application's {@link RetiredInput} while this worker runs task 0. */
public final class RetiredInputMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredInputMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

    private final ConnectionOptions connection;
    private final String inputTopic;
    private final RunningWorker worker;

    private RetiredInputMonitor(ConnectionOptions connection, String inputTopic, RunningWorker worker) {
        this.connection = connection;
        this.inputTopic = inputTopic;
        this.worker = worker;
    }

    public static void startThread(ConnectionOptions connection, String inputTopic, RunningWorker worker) {
        Thread thread =
                new Thread(new RetiredInputMonitor(connection, inputTopic, worker)::runLoop, "attest-retired-input");
        thread.setDaemon(true);
        thread.start();
    }

    private void runLoop() {
        long nextWarningNanos = System.nanoTime();
        for (boolean isFinished = false; !isFinished; ) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            try {
                // The first Kafka client of monitorInput takes 0.6 s of CPU time from the tasks that have just arrived.
                isFinished = runsFirstTask() && readRetiredInput().isPresent() && monitorInput();
            } catch (RuntimeException e) {
                if (runsFirstTask() && System.nanoTime() - nextWarningNanos >= 0) {
                    nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
                    LOG.warn("Cannot check whether a former input has received payments: {}", e.toString());
                }
            }
        }
    }

    /** Returns whether the application needs no further check. A cut-over commits the record before any task takes over. */
    private boolean monitorInput() {
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            try (ChangelogSource changelog = cluster.openChangelog(cluster.getApplicationId())) {
                InputProgress progress = InputProgress.INITIAL;
                while (progress.equals(InputProgress.INITIAL)
                        || !HandoverState.fromProgress(progress, inputTopic).isFinal()) {
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                    if (!runsFirstTask()) {
                        return false;
                    }
                    progress = ApplicationTasks.readLastProgress(changelog, 0);
                }
            }
            Optional<RetiredInput> retired = readRetiredInput();
            while (retired.isPresent() && runsFirstTask()) {
                if (readRetiredInput().isEmpty()) {
                    return true;
                }
                retired = retired.get().haltAffectedTasks(cluster, cluster.getApplicationId());
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            return retired.isEmpty();
        }
    }

    private Optional<RetiredInput> readRetiredInput() {
        return RetiredInput.findInProperties(
                worker.readCommitted(0, Payments::readImportLedger).join().properties());
    }

    private boolean runsFirstTask() {
        return OldGroupMonitor.streamRunningTasks(worker).anyMatch(task -> task == 0);
    }
}
