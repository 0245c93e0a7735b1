package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord.CommitSupplement;
import dev.attest.control.ControlView;
import dev.attest.execution.TableFreshness;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps a task's {@link CommitSupplement} up to date while its commits have format version 1. */
public final class CommitSupplements {
    private final int partition;
    private final Agreement agreement;
    private final OwnershipContext ownership;
    private final Scheduling scheduling;
    private @Nullable CommitSupplement latest;
    private @Nullable Request<Long> append;

    CommitSupplements(int partition, Agreement agreement, OwnershipContext ownership, Scheduling scheduling) {
        this.partition = partition;
        this.agreement = agreement;
        this.ownership = ownership;
        this.scheduling = scheduling;
        latest = ownership.control().findCommitSupplement(partition);
    }

    /**
     * Returns {@code progress}, which is that of {@code last}, with what the supplement adds. That can be older than the
     * commit, so its topic IDs count only for an input that a rollback has removed since.
     */
    public static InputProgress completeProgress(
            InputProgress progress, CommitHeader last, int partition, ControlView control) {
        CommitSupplement supplement = control.findCommitSupplement(partition);
        Agreement agreement = control.getAgreement();
        if (supplement == null || agreement == null) {
            return progress;
        }
        SortedMap<String, UUID> topicIds = new TreeMap<>(supplement.topicIds());
        topicIds.keySet().removeIf(topic -> !agreement.isInputAddedAfter(topic, last));
        topicIds.putAll(progress.topicIds());
        return progress.withTopicIds(topicIds)
                .withAttributes(
                        last.getVersion() == FormatVersion.V1 ? supplement.attributes() : progress.attributes());
    }

    /** Follows the confirmation of {@code commit}. {@code progress} includes what its format omits. */
    void recordCommit(CommitHeader commit, InputProgress progress) {
        if (commit.getVersion() != FormatVersion.V1) {
            return;
        }
        SortedMap<String, UUID> topicIds = latest == null ? new TreeMap<>() : new TreeMap<>(latest.topicIds());
        topicIds.putAll(progress.topicIds());
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.keySet().removeIf(name -> !name.startsWith(TableFreshness.ATTRIBUTE_PREFIX));
        CommitSupplement supplement = new CommitSupplement(partition, topicIds, attributes);
        // No input of the first definition can be rolled back.
        if (!supplement.equals(latest) && (agreement.getEpoch() > 1 || !attributes.isEmpty())) {
            latest = supplement;
            append = new Request<>(
                    "append the commit supplement of task " + partition,
                    scheduling,
                    () -> ownership.writer().append(supplement));
        }
    }

    /** Repeats an append that has failed. */
    void pollAppend() {
        if (append != null && append.poll()) {
            append = null;
        }
    }
}
