package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlRecord.ConfirmedPosition;
import dev.attest.control.HaltCause;
import dev.attest.log.LogDescription;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds input that a command has confirmed, and that both its topic and the changelog have lost. */
public final class ConfirmedPositionCheck {
    private ConfirmedPositionCheck() {}

    /** Gives the exception that halts a task whose last commit has {@code progress}. Sends no request unless that commit is behind {@code confirmed}. */
    public static CompletableFuture<Optional<LogDamageException>> findLoss(
            EvidenceReader reader,
            @Nullable ConfirmedPosition confirmed,
            InputProgress progress,
            LogDescription description) {
        if (confirmed == null || !description.topics().containsKey(confirmed.topic())) {
            return completedFuture(Optional.empty());
        }
        InputPosition position = progress.positions().get(confirmed.topic());
        return (position != null && position.offset() >= confirmed.position().offset()
                        ? completedFuture(false)
                        : isLostFromTopic(reader, confirmed, description))
                .thenApply(isLost -> Optional.ofNullable(
                        isLost
                                ? new LogDamageException(
                                        new HaltCause.LostCommits(),
                                        "the changelog has lost commits that had processed " + confirmed.getInput()
                                                + " up to offset "
                                                + confirmed.position().offset()
                                                + ", and that topic has lost those records")
                                : null));
    }

    /** Gives whether the topic was recreated, or has lost its tail below {@code confirmed}. */
    public static CompletableFuture<Boolean> isLostFromTopic(
            EvidenceReader reader, ConfirmedPosition confirmed, LogDescription description) {
        LogDescription.Topic topic = description.topics().get(confirmed.topic());
        if (topic == null || !topic.id().equals(confirmed.topicId())) {
            return completedFuture(true);
        }
        TopicPartition input = confirmed.getInput();
        long offset = confirmed.position().offset();
        return reader.sendRequest(
                        "find the elections of " + input,
                        log -> log.findLeaderChanges(input, confirmed.position().leaderEpoch(), offset - 1))
                .thenCombine(
                        reader.findEndOffset(input),
                        (changes, endOffset) -> endOffset < offset
                                || changes.offsets().stream().anyMatch(election -> election < offset));
    }
}
