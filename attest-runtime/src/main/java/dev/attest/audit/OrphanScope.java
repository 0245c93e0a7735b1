package dev.attest.audit;

import dev.attest.control.ControlView;
import dev.attest.log.LogDescription;
import dev.attest.store.CommitPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What the searches for the results of a task's lost commits share.
 *
 * @param commitOffset that of the last commit, or 0
 * @param inputs null unless results name their input records
 * @param isAudited whether an owner has checked the changelog in its present {@code leaderEpoch}
 */
public record OrphanScope(
        TaskHistory history,
        ControlView control,
        LogDescription description,
        PartitionMonitor monitor,
        long commitOffset,
        NamedResultSearch.@Nullable Inputs inputs,
        int leaderEpoch,
        boolean isAudited) {

    /** Compares the changelog's leader epoch with those that the commit {@code last} and later checkpoints state. */
    public static CompletableFuture<OrphanScope> fetchScope(
            TaskHistory history,
            @Nullable CommitPoint last,
            ControlView control,
            LogDescription description,
            PartitionMonitor monitor,
            NamedResultSearch.@Nullable Inputs inputs) {
        long commitOffset = last == null ? 0 : last.offset();
        long nowMs = history.reader.getNowMs();
        return history.reader
                .sendRequest(
                        "find the leader epoch of " + history.changelog,
                        log -> monitor.findLeaderEpoch(history.changelog, nowMs))
                .thenCombine(
                        history.listAuditedEpochs(commitOffset),
                        (epoch, stated) -> new OrphanScope(
                                history,
                                control,
                                description,
                                monitor,
                                commitOffset,
                                inputs,
                                epoch,
                                stated.stream().anyMatch(epochs -> epochs.changelogEpoch() == epoch)));
    }

    /** Returns whether the changelog can have lost commits. */
    boolean hasElection() {
        return leaderEpoch > 0 && !isAudited;
    }

    /** Returns those of the latest sessions of the task of {@code changelog}, oldest first. */
    List<Long> listProducerIds(TopicPartition changelog) {
        return control.getProducerIds(changelog.partition(), history.changelogId);
    }

    /** Returns whether the task can have written results although neither the changelog nor the control topic shows it. */
    boolean mayLackAllRecords() {
        return hasElection() && control.hasElectionSinceIdentity();
    }

    /** The records that attribute a producer ID can be lost with the commits, so one that Kafka has forgotten counts too. */
    CompletableFuture<Boolean> mayBeSessionProducer(long producerId) {
        List<Long> knownIds = listProducerIds(history.changelog);
        return hasElection()
                ? history.reader.mayBeSessionProducer(producerId, knownIds)
                : history.reader.isSessionProducer(producerId, knownIds);
    }
}
