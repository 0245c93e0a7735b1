package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord.CommitSupplement;
import dev.attest.control.ControlView;
import dev.attest.store.CommitHeader;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Reads the {@link CommitSupplement} of a task whose last commit has format version 1. */
public final class CommitSupplements {
    private CommitSupplements() {}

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
}
