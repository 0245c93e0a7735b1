package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord.CommitSupplement;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The topic IDs of the positions that have none in {@code last}. An identity record vouches for most of them. An input that
 * was added again can have been recreated while none named it, so only the task's {@link CommitSupplement} has its ID.
 */
record AddedInputIds(DamagedLog log, int partition, CommitHeader last) {
    /** Returns the ID that the position of {@code topic} belongs to, or null if it is unknown. */
    @Nullable
    UUID findPinnedId(String topic) {
        return isAddedAgain(topic) ? getSupplement().topicIds().get(topic) : log.getTopicId(topic);
    }

    /** Binds each unmarked position of {@code committed} to its current topic. After an interruption it stays undecided. */
    void recordCurrentIds(InputProgress committed) {
        CommitSupplement supplement = getSupplement();
        SortedMap<String, UUID> topicIds = new TreeMap<>(supplement.topicIds());
        committed.positions().forEach((topic, position) -> {
            if (isAddedAgain(topic) && !FormerPositions.isFormer(position)) {
                topicIds.put(topic, log.getTopicId(topic));
            }
        });
        if (!topicIds.equals(supplement.topicIds())) {
            log.addAppend(
                    "record the topic IDs of the inputs that task " + partition + " reads again",
                    new CommitSupplement(partition, topicIds, supplement.attributes()));
        }
    }

    private boolean isAddedAgain(String topic) {
        Agreement agreement = log.getControl().getAgreement();
        return agreement != null
                && !last.progress().topicIds().containsKey(topic)
                && agreement.getDefinition().isInput(topic)
                && agreement.isInputAddedAfter(topic, last);
    }

    private CommitSupplement getSupplement() {
        CommitSupplement supplement = log.getControl().findCommitSupplement(partition);
        return supplement != null ? supplement : new CommitSupplement(partition, new TreeMap<>(), new TreeMap<>());
    }
}
