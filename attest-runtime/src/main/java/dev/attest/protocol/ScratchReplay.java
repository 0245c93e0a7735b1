package dev.attest.protocol;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

/** Rebuilds one commit of a task into a tool's temporary store. It takes no claim, so that store can never run. */
public final class ScratchReplay {
    private final TaskStore store;
    private final ChainCheck chain;
    private final CommittedRecord target;
    private final BlockingScheduling scheduling;
    private final long startOffset;

    /** {@code store} is empty, or has an ancestor of {@code target}. */
    public ScratchReplay(
            TaskStore store, TopicPartition changelog, CommittedRecord target, BlockingScheduling scheduling) {
        this.store = store;
        this.target = target;
        this.scheduling = scheduling;
        CommitPoint start = store.getLastCommit();
        chain = new ChainCheck(changelog, start);
        if (start == null) {
            store.planRebuild(target.record());
        }
        startOffset = start != null
                ? start.offset()
                : Math.min(
                        target.offset(),
                        target.record().getHeader().rebuildStart().offset());
    }

    public long getStartOffset() {
        return startOffset;
    }

    /** Applies the next commit from {@link #getStartOffset} on, unless it follows the target. */
    public void applyCommit(CommittedRecord commit) {
        if (commit.offset() <= target.offset() && chain.accept(commit)) {
            waitForStore("a checkpoint", () -> !store.isBackpressured());
            store.apply(commit);
        }
    }

    /** Throws unless the store holds the whole state of the target, with the digests that the log states. */
    public void verifyState(List<StoreDefinition> definitions) {
        CommitPoint last = store.getLastCommit();
        if (last == null
                || !store.isComplete()
                || !last.header().hash().equals(target.record().getHeader().hash())) {
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    "the changelog cannot rebuild "
                            + ChainCheck.describe(
                                    new CommitPoint(target.record().getHeader(), target.offset())));
        }
        waitForStore("the verification of a rebuild", store::prepareWriteBuffer);
        var unused = store.openWriteBuffer(definitions);
        store.verifyLastCommit(target.record());
    }

    private void waitForStore(String description, BooleanSupplier condition) {
        scheduling.waitUntil(description, () -> {
            store.runMaintenance(scheduling.getNowMs());
            return condition.getAsBoolean();
        });
    }
}
