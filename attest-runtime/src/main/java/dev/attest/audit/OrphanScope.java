package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlRecord.TaskProducers;
import dev.attest.control.ControlView;
import dev.attest.control.HaltCause;
import dev.attest.log.LogDescription;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What the searches for the results of a task's lost commits share.
 *
 * @param commitOffset that of the last commit, or 0
 * @param inputs null unless results name their input records
 * @param deadLetters null if the application has no such topic, or the caller does not know it
 * @param countsHiddenProducers whether a producer that the ACLs hide counts as a lost session, because nothing else attributes its records
 * @param isAudited whether an owner has checked the changelog in its present {@code leaderEpoch}
 */
public record OrphanScope(
        TaskHistory history,
        ControlView control,
        LogDescription description,
        PartitionMonitor monitor,
        long commitOffset,
        NamedResultSearch.@Nullable Inputs inputs,
        @Nullable DeadLetterOrigin deadLetters,
        boolean countsHiddenProducers,
        int leaderEpoch,
        boolean isAudited) {

    /** Compares the changelog's leader epoch with those that the commit {@code last} and later checkpoints state. */
    public static CompletableFuture<OrphanScope> fetchScope(
            TaskHistory history,
            @Nullable CommitPoint last,
            ControlView control,
            LogDescription description,
            PartitionMonitor monitor,
            NamedResultSearch.@Nullable Inputs inputs,
            @Nullable DeadLetterOrigin deadLetters,
            boolean countsHiddenProducers) {
        long commitOffset = last == null ? 0 : last.offset();
        long nowMs = history.reader.getNowMs();
        // A later election loses no commit unless it loses the barrier too, which the first commit's GapCheck finds.
        CompletableFuture<Integer> leaderEpoch = history.endEpoch >= 0
                ? completedFuture(history.endEpoch)
                : history.reader.sendRequest(
                        "find the leader epoch of " + history.changelog,
                        log -> monitor.findLeaderEpoch(history.changelog, nowMs));
        return leaderEpoch.thenCombine(
                history.listAuditedEpochs(commitOffset),
                (epoch, stated) -> new OrphanScope(
                        history,
                        control,
                        description,
                        monitor,
                        commitOffset,
                        inputs,
                        deadLetters,
                        countsHiddenProducers,
                        epoch,
                        stated.stream().anyMatch(epochs -> epochs.changelogEpoch() == epoch)));
    }

    /** Returns whether the changelog can have lost commits. */
    public boolean hasElection() {
        return leaderEpoch > 0 && !isAudited;
    }

    /** Returns those of the latest sessions of the task of {@code changelog}, oldest first. */
    List<Long> listProducerIds(TopicPartition changelog) {
        return control.getProducerIds(changelog.partition(), history.changelogId);
    }

    /** Returns those of this task's sessions that can have acquired it at or after {@code changelogOffset}. */
    List<Long> listProducerIdsFrom(long changelogOffset) {
        TaskProducers producers = control.findTaskProducers(history.changelog.partition(), history.changelogId);
        return producers == null ? List.of() : producers.listIdsFrom(changelogOffset);
    }

    /** Returns whether the task can have written results although neither the changelog nor the control topic shows it. */
    boolean mayLackAllRecords() {
        // A recreated control topic has had no election, but lacks the producers of the last commit.
        return hasElection()
                && (control.hasElectionSinceIdentity()
                        || (commitOffset > 0
                                && listProducerIds(history.changelog).isEmpty()));
    }

    /**
     * Gives a finding if Kafka has deleted offsets of {@code outputs} that can have had results of lost commits. The {@link
     * TruncationAudit} keeps those of a stage.
     *
     * @param baselineOffset at or below those results, or -1 if only a checkpoint bounds them
     * @param defaultOffset replaces the bound of a checkpoint if the changelog has none
     */
    CompletableFuture<Optional<LogDamageException>> findExpiredRange(
            List<TopicPartition> outputs, long baselineOffset, long defaultOffset) {
        if (!hasElection() || !control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            return completedFuture(Optional.empty());
        }
        Map<TopicPartition, Long> logStarts = new HashMap<>();
        Function<TaskHistory, CompletableFuture<Optional<LogDamageException>>> compareStarts =
                source -> source.findCheckpoint()
                        .thenApply(checkpoint -> checkpoint.isEmpty()
                                        && source.findOldCommitOffset().isPresent()
                                ? Optional.empty()
                                : outputs.stream()
                                        .flatMap(output -> {
                                            long start = Math.max(
                                                    baselineOffset,
                                                    checkpoint
                                                            .map(found -> found.findAnchor(output)
                                                                    .highWatermark())
                                                            .orElse(defaultOffset));
                                            return start < 0 || start >= logStarts.getOrDefault(output, 0L)
                                                    ? Stream.empty()
                                                    : Stream.of(createExpiryException(output, start));
                                        })
                                        .findFirst());
        return EvidenceReader.runAll(
                        outputs,
                        output -> history.reader
                                .sendRequest("list the offsets of " + output, log -> log.getOffsets(output))
                                .thenAccept(offsets -> logStarts.put(output, offsets.start())))
                .thenCompose(done -> compareStarts.apply(history))
                // Another owner's checkpoint can have permitted the truncation of a stage since.
                .thenCompose(finding -> finding.isEmpty()
                        ? completedFuture(finding)
                        : history.extendToEnd().thenCompose(compareStarts));
    }

    private LogDamageException createExpiryException(TopicPartition output, long startOffset) {
        return new LogDamageException(
                new HaltCause.LostCommits(),
                history.changelog + " has had a leader election, and Kafka has deleted " + output + " from offset "
                        + startOffset
                        + " before that was audited, so it can have lost commits whose results were there");
    }
}
