package dev.attest.task;

import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.ProcessingException;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the processing path compiled before a thread that owns no task reports its first standby, so that a task that is
 * handed to it does not wait for the interpreter (journal/handover.md). A round calls no user code. It writes to a
 * write buffer that no session knows, and that the store drops like that of an ended session.
 */
public final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final int MAX_ROUND_COUNT = 24;

    /** A round this short shows that the code is compiled. */
    private static final long COMPILED_ROUND_MS = 3;

    private static final UUID NO_SESSION = new UUID(0, 0);

    private final TaskContext context;
    private final Function<ExecutionContext, Execution> program;
    private int remainingRoundCount = MAX_ROUND_COUNT;

    public WarmUp(TaskContext context) {
        this.context = context;
        program = context.program().createWarmUp();
    }

    /** Ends the warm-up for good. */
    void cancel() {
        remainingRoundCount = 0;
    }

    /** Runs at most one round on {@code store}, which is complete, and returns whether its copy need not wait longer. */
    boolean poll(int partition, TaskStore store, TaskHost host) {
        CommitPoint last = store.getLastCommit();
        if (remainingRoundCount == 0 || last == null || !store.prepareWriteBuffer()) {
            return true;
        }
        if (host.hasRestoreBudget()) {
            long startMs = context.clock().getMonotonicMs();
            try {
                runRound(partition, store, last.header().progress(), host);
                boolean isCompiled = context.clock().getMonotonicMs() - startMs <= COMPILED_ROUND_MS;
                remainingRoundCount = isCompiled ? 0 : remainingRoundCount - 1;
            } catch (ProcessingException e) {
                LOGGER.debug("The warm-up ends early", e);
                cancel();
            }
            host.scheduleStep(0);
        }
        return remainingRoundCount == 0;
    }

    private void runRound(int partition, TaskStore store, InputProgress progress, TaskHost host) {
        WriteBuffer buffer = store.openWriteBuffer(context.program().getStores());
        try (Execution execution = program.apply(new ExecutionContext(
                partition,
                buffer,
                progress,
                new GeneratedInput(),
                context.monitor().getDescription(),
                context.clock(),
                host::wake))) {
            while (execution.processInput()) {}
            host.chargeRestoreBudget(buffer.getOpenBytes());
            CommitRecord record = buffer.seal(NO_SESSION, 0, execution.drain().progress());
            record.encodeParts(context.monitor().getChangelog().maxRecordBytes());
        }
    }
}
