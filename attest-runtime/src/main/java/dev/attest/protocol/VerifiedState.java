package dev.attest.protocol;

import dev.attest.audit.TaskAudit;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.execution.InputPhase;
import dev.attest.log.LogDescription;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.Timeline;
import dev.attest.store.WriteBuffer;
import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Permission to run: the store is at the log's last commit, and only this claim's session can commit the next one. It
 * exists in memory only and can be used once.
 */
public final class VerifiedState {
    private final SessionClaim claim;
    private final TaskStore store;
    private final long logStart;
    private final LogDescription description;
    private final EvidenceWriter evidenceWriter;
    private final TaskAudit audit;
    private final List<StoreDefinition> definitions;
    private final TaggedFields timelineFields;
    private final TaggedFields ownerTimelineFields;
    private @Nullable WriteBuffer buffer;

    /**
     * Verifies a copy that has applied every commit before {@code barrier}.
     *
     * @throws LogDamageException if the log does not hold all that the state needs
     */
    VerifiedState(
            PassedBarrier barrier,
            Follower follower,
            List<StoreDefinition> definitions,
            long logStart,
            LogDescription description,
            EvidenceVerification evidence) {
        store = follower.getCopy().open();
        Changelog changelog = follower.getChangelog();
        CommitPoint last = store.getLastCommit();
        // An unfinished rewrite shows that the truncation was reported. This owner takes over the repair.
        if (!follower.isInsideRewrite() && (last == null || !follower.getCopy().mayRepairChangelog())) {
            changelog.checkLogStart(logStart, last == null ? null : last.header());
        }
        if (last != null && !store.isComplete()) {
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    changelog.partition() + " lacks commit "
                            + last.header().rebuildStart().sequence() + ", where a rebuild starts");
        }

        this.definitions = last == null
                ? definitions
                : InputPhase.applyWindows(last.header().progress(), definitions);
        this.logStart = logStart;
        this.description = description;
        evidence.checkResult();
        evidenceWriter = evidence.createWriter(barrier);
        audit = evidence.getAudit();
        claim = barrier.getClaim();
        CommitHeader source = last == null ? null : last.header();
        Timeline timeline = barrier.startTimeline(source);
        timelineFields =
                InputProgress.INITIAL.withField(Timeline.FIELD, timeline).fields();
        ownerTimelineFields = InputProgress.INITIAL
                .withField(Timeline.FIELD, timeline.withOwnerCount(source))
                .fields();
        buffer = store.openWriteBuffer(this.definitions);
    }

    public SessionClaim getClaim() {
        return claim;
    }

    public EvidenceWriter getEvidenceWriter() {
        return evidenceWriter;
    }

    /** Returns {@code progress} with this claim's {@link Timeline}, if {@code level} permits it. */
    public InputProgress addTimeline(InputProgress progress, FeatureLevel level) {
        return level.isAtLeast(FeatureLevel.LEVEL_4)
                ? progress.withFields(progress.fields()
                        .withFields(level.isAtLeast(FeatureLevel.LEVEL_5) ? ownerTimelineFields : timelineFields))
                : progress;
    }

    public TaskAudit getAudit() {
        return audit;
    }

    public TaskStore getStore() {
        return store;
    }

    /** Returns the first offset of the changelog at the verification. */
    public long getLogStart() {
        return logStart;
    }

    /** Returns the topics with whose IDs the owner compares the input positions. */
    public LogDescription getDescription() {
        return description;
    }

    /** Returns the buffer for the task's writes, once. It also has {@code internalStores}. */
    public WriteBuffer takeBuffer(List<StoreDefinition> internalStores) {
        WriteBuffer taken = Objects.requireNonNull(buffer, "a VerifiedState can be used once");
        buffer = null;
        return internalStores.isEmpty()
                ? taken
                : store.openWriteBuffer(Stream.concat(definitions.stream(), internalStores.stream())
                        .toList());
    }

    /** Applies a commit of this claim's session. */
    public void applyCommit(CommittedRecord record) {
        store.apply(record);
    }
}
