package dev.attest.backup;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlWriter;
import dev.attest.control.ErasureCall;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.program.Erasure;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.RandomIds;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;

/** What the commands do for erasures. Every method blocks, and can be repeated after an interruption. */
public final class ErasureSteps {
    private static final long POLL_INTERVAL_MS = 50;
    private static final long REPORT_INTERVAL_MS = 10_000;

    private ErasureSteps() {}

    /**
     * Returns once every task has erased {@code subject}, with the tombstones by task.
     *
     * @throws IllegalStateException if that takes longer than {@code timeout}
     */
    public static SortedMap<Integer, Erasure> eraseSubject(
            RecoveryEnvironment environment, byte[] subject, Duration timeout) {
        Topics topics = Topics.createInternal(environment.getApplicationId());
        BlockingScheduling scheduling = environment.getScheduling();
        try (ChangelogSource source = environment.openChangelog();
                ControlReader control = new ControlReader(source.getLog(), topics.getControl(), scheduling);
                Log log = environment.connectForWriting(topics)) {
            scheduling.waitUntil("the end of the control topic", () -> {
                control.poll(partition -> {});
                return control.isCaughtUp();
            });

            ErasureCall call = new ErasureCall(
                    Erasure.hashSubject(topics.applicationId(), subject),
                    () -> RandomIds.createId(environment.getRandom()),
                    source.getPartitionCount(),
                    new ControlWriter(log, topics.getControl()),
                    control,
                    scheduling);
            long deadlineMs = scheduling.getNowMs() + timeout.toMillis();
            long nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
            while (!call.poll()) {
                if (scheduling.getNowMs() > deadlineMs) {
                    throw new IllegalStateException(describeWait(call)
                            + ". They will apply the request when they can; run the command again to confirm that");
                }
                if (scheduling.getNowMs() >= nextReportMs) {
                    environment.printLine(describeWait(call));
                    nextReportMs += REPORT_INTERVAL_MS;
                }
                scheduling.sleepMs(POLL_INTERVAL_MS);
                control.poll(partition -> {});
            }
            return call.getTombstones();
        }
    }

    private static String describeWait(ErasureCall call) {
        List<Integer> tasks = call.listPendingTasks();
        return tasks.size() + " task(s) have not confirmed the erasure, such as "
                + tasks.stream().limit(5).toList()
                + ". A task must be running, reach the end that its input had, and write to its snapshot store";
    }
}
