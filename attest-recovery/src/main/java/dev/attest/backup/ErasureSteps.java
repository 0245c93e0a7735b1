package dev.attest.backup;

import dev.attest.control.ControlReader;
import dev.attest.control.ErasureCall;
import dev.attest.execution.HandoverState;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.migration.ApplicationTasks;
import dev.attest.plan.RefusalException;
import dev.attest.program.Erasure;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.RandomIds;
import dev.attest.store.InputProgress;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** What the commands do for erasures. Every method blocks, and can be repeated after an interruption. */
public final class ErasureSteps {
    private static final long POLL_INTERVAL_MS = 50;
    private static final long REPORT_INTERVAL_MS = 10_000;

    private ErasureSteps() {}

    /**
     * Returns once every task has erased {@code subject}, with the tombstones by task. If an earlier call has left a request for it,
     * this one only waits for that.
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

            requireStartedInput(source);
            String subjectHash = Erasure.hashSubject(topics.applicationId(), subject);
            ErasureCall call = ErasureCall.createForCommand(
                    new ErasureCall.Caller(
                            log,
                            topics.getControl(),
                            control,
                            source.getPartitionCount(),
                            () -> RandomIds.createId(environment.getRandom()),
                            scheduling,
                            environment.getClock()),
                    subjectHash);
            long deadlineMs = scheduling.getNowMs() + timeout.toMillis();
            long nextReportMs = scheduling.getNowMs() + REPORT_INTERVAL_MS;
            while (!call.poll()) {
                if (scheduling.getNowMs() > deadlineMs) {
                    throw new IllegalStateException(describeWait(call)
                            + (call.isRequested()
                                    ? ". They will apply the request when they can; run the command again to confirm that"
                                    : ". Run the command again"));
                }
                if (scheduling.getNowMs() >= nextReportMs) {
                    environment.printLine(describeWait(call));
                    nextReportMs += REPORT_INTERVAL_MS;
                }
                scheduling.sleepMs(POLL_INTERVAL_MS);
                control.poll(partition -> {});
            }
            if (call.isRepetition()) {
                environment.printLine(
                        "This confirms the request of an earlier command, and keeps any input that followed it."
                                + " Run the command again to erase that too.");
            }
            return call.getTombstones(subjectHash);
        }
    }

    /** The request would follow the whole replay, and so delete what the subject pays until the takeover. */
    private static void requireStartedInput(ChangelogSource source) {
        // Either all tasks begin with a handover or none does, but they take over one by one.
        if (!HandoverState.listInputs(ApplicationTasks.readLastProgress(source, 0))
                        .isEmpty()
                && IntStream.range(0, source.getPartitionCount())
                        .anyMatch(task -> isAwaitingTakeover(ApplicationTasks.readLastProgress(source, task)))) {
            throw new RefusalException(
                    "the application waits for a failover or a cut-over. Erase the subject in the running"
                            + " application, whose erasures a failover and a restore repeat, or here after the cut-over");
        }
    }

    private static boolean isAwaitingTakeover(InputProgress progress) {
        return HandoverState.listInputs(progress).stream()
                .anyMatch(name -> !HandoverState.fromProgress(progress, name).isFinal());
    }

    private static String describeWait(ErasureCall call) {
        if (!call.isRequested()) {
            return "Kafka has not confirmed the request, which needs the end offset of each input partition"
                    + (call.findLookupFailure() == null ? "" : ": " + call.findLookupFailure());
        }
        List<Integer> tasks = call.listPendingTasks();
        return tasks.size() + " task(s) have not confirmed the erasure, such as "
                + tasks.stream().limit(5).toList()
                + ". A task must be running, reach the end that its input had, and write to its snapshot store";
    }
}
