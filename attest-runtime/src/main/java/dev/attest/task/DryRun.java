package dev.attest.task;

import dev.attest.commit.Participant;
import dev.attest.log.PackedRecords;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.PartitionerCandidates;
import dev.attest.program.Watermarks;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * Processes recorded input once on a standby's store, and discards the effects. It writes to a write buffer that no
 * session knows, and that the store drops like that of an ended session. The store must apply no commit meanwhile.
 */
final class DryRun implements DiscardableCall {
    private static final UUID NO_SESSION = new UUID(0, 0);

    /** Separate from the restore budget, which the other copies of a new worker can use up for seconds. */
    private static final long STEP_TIMEOUT_MS = 20;

    private final TopicPartition changelog;
    private final WorkerContext context;
    private final WriteBuffer buffer;
    private final Execution execution;
    private volatile boolean isAbandoned;

    /** {@code store} is complete and has a commit. */
    DryRun(
            int partition,
            TaskStore store,
            RecordedInput input,
            Function<ExecutionContext, Execution> program,
            WorkerContext context,
            TaskHost host) {
        this.context = context;
        changelog = new TopicPartition(context.program().getTopics().getChangelog(), partition);
        buffer = AgreedStores.openForDryRun(store, context);
        InputProgress progress =
                Objects.requireNonNull(store.getLastCommit()).header().progress();
        execution = program.apply(new ExecutionContext(
                partition,
                buffer,
                progress,
                input,
                context.monitor().getDescription(),
                context.clock(),
                host::wake,
                context.queries().bind(host, /* isDryRun= */ true, PartitionerCandidates.UNCHECKED, Watermarks.NONE)));
    }

    /** Processes input for one step, and returns whether the run is complete. It needs a record. */
    boolean poll(Scheduling scheduling) {
        long deadlineMs = context.clock().getMonotonicMs() + STEP_TIMEOUT_MS;
        while (execution.processInput()
                && buffer.getOpenBytes() + execution.getStagedOutputBytes()
                        < context.settings().writeBufferBytes()) {
            if (context.clock().getMonotonicMs() >= deadlineMs) {
                scheduling.scheduleStep(0);
                return false;
            }
        }
        return getProcessedCount() > 0;
    }

    @Override
    public boolean tryAbandon(Thread thread) {
        if (execution.abandonCall(thread) == null) {
            return false;
        }
        isAbandoned = true;
        return true;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns whether the input is known to have no record. */
    boolean isIdle() {
        return getProcessedCount() == 0 && execution.isCaughtUp();
    }

    long getProcessedCount() {
        return execution.getProcessedCount();
    }

    /** Builds the records that a transaction would have, and passes them to {@code encoder}. */
    void encodeRecords(Consumer<PackedRecords> encoder) {
        Execution.Staged staged = execution.drain();
        CommitRecord record = buffer.seal(NO_SESSION, 0, staged.progress());
        int maxPartBytes = context.monitor().getChangelog().maxRecordBytes();
        encoder.accept(PackedRecords.concatenate(
                List.of(staged.outputs(), Participant.encodeRecord(record, changelog, maxPartBytes))));
    }
}
