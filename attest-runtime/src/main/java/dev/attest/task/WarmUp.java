package dev.attest.task;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.TaskControl;
import dev.attest.log.LogException;
import dev.attest.log.PackedRecords;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.ProcessingException;
import dev.attest.store.TaskStore;
import dev.attest.store.error.StoreException;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the processing path compiled before a thread that owns no task gets a planned handover, so that the task
 * does not wait for the interpreter or share its core with the compiler (journal/handover.md). One copy
 * after another repeats {@linkplain DryRun dry runs} for a short time: of the application on the input after its last
 * commit if the application allows that, and else of built-in code on generated records.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    /** A multiple of the invocation count at which the launcher lets the optimizing compiler start. */
    private static final int MAX_RECORD_COUNT = 600_000;

    /** A run's size follows the input rate, so this shortens the warm-up of a lightly loaded application. */
    private static final int MAX_RUN_COUNT = 400;

    /** The compiler would optimize for the built-in processor if it ran for longer. */
    private static final int MAX_GENERATED_RUN_COUNT = 24;

    private static final int MAX_IDLE_COPY_COUNT = 4;
    private static final long TIMEOUT_MS = 10_000;

    /** How long a copy may stay behind its changelog for its runs. */
    private static final long COPY_TIMEOUT_MS = 1_000;

    private static final long IDLE_COPY_TIMEOUT_MS = 250;

    /** How long copies that read their changelog defer the runs. A long rebuild must not delay other handovers. */
    private static final long MAX_DEFERRAL_MS = 5_000;

    /** A mean rate above this shows that the code was compiled before. */
    private static final int COMPILED_RECORDS_PER_MS = 500;

    /** The copy that has had the dry runs since {@code startMs}. */
    private record Selection(int partition, TaskStore store, RecordedInput input, long startMs) {}

    private final WorkerContext context;
    private final Function<ExecutionContext, Execution> program;
    private final BitSet restoringPartitions = new BitSet();
    private final BitSet receivingPartitions = new BitSet();
    private @Nullable Consumer<PackedRecords> encoder;
    private @Nullable Selection selection;
    private volatile @Nullable DryRun run;
    private int remainingRunCount;
    private int idleCopyCount;
    private long deadlineMs = Long.MAX_VALUE;
    private long deferralEndMs = Long.MAX_VALUE;
    private long recordCount;
    private long processingMs;

    public WarmUp(WorkerContext context) {
        this.context = context;
        program = context.program().createWarmUp();
        remainingRunCount = context.program().allowsDryRuns() ? MAX_RUN_COUNT : MAX_GENERATED_RUN_COUNT;
    }

    /** Returns the unfinished dry run, if any. Thread-safe. */
    public @Nullable DiscardableCall findDryRun() {
        return run;
    }

    /** Ends the warm-up for good. */
    private void cancel() {
        LOGGER.info("The warm-up ends after {} records in {} ms", recordCount, processingMs);
        remainingRunCount = 0;
        encoder = null;
        clearSelection();
    }

    /** Offers a caught-up copy for dry runs, and returns whether it need not wait longer. */
    public boolean offerCopy(int partition, TaskStore store, TaskHost host) {
        if (remainingRunCount == 0 || store.getLastCommit() == null) {
            return true;
        }
        if (selection == null && pollDeferral(host)) {
            deadlineMs = Long.MAX_VALUE;
            return false;
        }
        if (!store.prepareWriteBuffer()) {
            return true;
        }
        if (selection == null) {
            RecordedInput input =
                    new RecordedInput(context.program().allowsDryRuns() ? host.getInputReader() : new GeneratedInput());
            selection = new Selection(partition, store, input, host.getNowMs());
            deadlineMs = Math.min(deadlineMs, host.getNowMs() + TIMEOUT_MS);
            host.scheduleStep(0);
        }
        return false;
    }

    /** Returns whether restoring copies need the core. Transfers have no limit: they exclude optional handovers anyway. */
    private boolean pollDeferral(TaskHost host) {
        if (!receivingPartitions.isEmpty()) {
            deferralEndMs = Long.MAX_VALUE;
            return true;
        }
        deferralEndMs = Math.min(deferralEndMs, host.getNowMs() + MAX_DEFERRAL_MS);
        return !restoringPartitions.isEmpty() && !host.hasReached(deferralEndMs);
    }

    /**
     * Precedes each step of {@code task}. Returns true if it has advanced dry runs on the task's store: the task must
     * then skip the step, because the store must not change meanwhile.
     */
    public boolean replaceStep(Task task, TaskHost host, boolean isLeavingHost) {
        if (remainingRunCount == 0) {
            return false;
        }
        CopyReport report = task.getReporter().getReport();
        boolean isRestoring = !isLeavingHost && report.phase() == PhaseName.RESTORING;
        restoringPartitions.set(task.getPartition(), isRestoring);
        receivingPartitions.set(task.getPartition(), isRestoring && report.transfer() != null);
        TaskControl control = context.ownership().control().getTask(task.getPartition());
        if (control.isOwner(context.ownership().worker()) || host.isClosing() || (run != null && run.isAbandoned())) {
            cancel();
        }
        if (selection == null || selection.partition() != task.getPartition()) {
            return false;
        }
        if (isLeavingHost || !control.isStandby(context.ownership().worker())) {
            clearSelection();
            return false;
        }
        try {
            boolean isIdle = run != null && run.isIdle();
            if (host.hasReached(selection.startMs() + (isIdle ? IDLE_COPY_TIMEOUT_MS : COPY_TIMEOUT_MS))) {
                idleCopyCount = isIdle ? idleCopyCount + 1 : 0;
                clearSelection();
            } else {
                advanceRun(selection, host);
            }
        } catch (ProcessingException | LogException | LogDamageException e) {
            LOGGER.debug("The warm-up ends early", e);
            cancel();
        } catch (StoreException e) {
            clearSelection();
            task.reportStoreFailure(e);
        }
        if (isComplete(host.getNowMs())) {
            cancel();
        }
        if (run == null) {
            host.scheduleStep(0);
        }
        return true;
    }

    private void advanceRun(Selection selected, TaskHost host) {
        long startMs = context.clock().getMonotonicMs();
        DryRun current = run != null
                ? run
                : new DryRun(selected.partition(), selected.store(), selected.input(), program, context, host);
        run = current;
        if (current.poll(host)) {
            run = null;
            finishRun(current);
        }
        processingMs += context.clock().getMonotonicMs() - startMs;
    }

    private void finishRun(DryRun finished) {
        encoder = encoder != null ? encoder : context.log().createDiscardingEncoder();
        finished.encodeRecords(encoder);
        recordCount += finished.getProcessedCount();
        remainingRunCount--;
    }

    private boolean isComplete(long nowMs) {
        return remainingRunCount == 0
                || recordCount >= MAX_RECORD_COUNT
                || recordCount > COMPILED_RECORDS_PER_MS * processingMs
                || idleCopyCount >= MAX_IDLE_COPY_COUNT
                || nowMs >= deadlineMs;
    }

    private void clearSelection() {
        if (selection != null) {
            selection.input().close();
        }
        selection = null;
        run = null;
    }
}
