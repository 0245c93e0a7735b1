package dev.attest.migration;

import dev.attest.control.HaltNote;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.Log;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.AuthorizationException;

/** Finds a payments application that has begun to replace a halted one, and so would write the same results. */
public final class Successors {
    private final Cluster cluster;
    private final Applications applications;

    private Successors(Cluster cluster, Log log) {
        this.cluster = cluster;
        applications = new Applications(cluster, log);
    }

    /** Returns why {@code applicationId} must stay halted, if it must. */
    public static Optional<String> describeReplacement(Cluster cluster, String applicationId) {
        try (Log log = cluster.openLog(applicationId)) {
            return new Successors(cluster, log)
                    .findSuccessor(applicationId)
                    .map(id -> "application " + id + " has replaced " + applicationId
                            + " or begun its cut-over, so both would write each result. To go back, restore a backup of "
                            + id + "; if it has written no result, remove it with 'attest reset'");
        }
    }

    /**
     * Removes the group fence of a successor that has been reset, under which no task can publish its offsets. Call
     * it before the halts of {@code applicationId} are cleared.
     */
    public static void releaseOrphanedFence(Cluster cluster, String applicationId, Consumer<String> reporter) {
        try (Log log = cluster.openLog(applicationId)) {
            ApplicationMetadata metadata = ApplicationMetadata.readControlTopic(cluster, log, applicationId);
            if (!ResetNotes.listHalts(applicationId, metadata, HaltNote.REPLACED)
                            .isEmpty()
                    && cluster.listGroupMembers(applicationId).contains(OldSystem.FENCE_MEMBER)
                    && new Successors(cluster, log).findSuccessor(applicationId).isEmpty()) {
                cluster.removeGroupMember(applicationId, OldSystem.FENCE_MEMBER);
                reporter.accept("Consumer group " + applicationId + " is not fenced any more.");
            }
        }
    }

    private Optional<String> findSuccessor(String applicationId) {
        if (!applications.isApplication(applicationId) || !applications.hasControlTopic(applicationId)) {
            return Optional.empty();
        }
        ApplicationMetadata own = applications.getMetadata(applicationId);
        String recordedId =
                applications.getHistory(applicationId).findSuccessor().orElse("");
        return applications
                .listOthers(applicationId, id -> isSuccessor(id, applicationId, own, id.equals(recordedId)))
                .stream()
                .findFirst();
    }

    /**
     * The record of a successor can be lost, or name an ID that is used again, so the topics decide. A recorded
     * successor's input is compared by name, because only one of the applications may have been repinned.
     */
    private boolean isSuccessor(String id, String ownId, ApplicationMetadata own, boolean isRecorded) {
        try {
            Optional<ApplicationMetadata> metadata = applications
                    .findMetadata(id)
                    .filter(found -> !found.describeOutput().isEmpty());
            if (metadata.isEmpty() || own.describeOutput().isEmpty()) {
                ImportHistory history = applications.getHistory(id);
                return isRecorded
                        || (history.findSuccessor().filter(ownId::equals).isEmpty()
                                && history.hasPredecessor(ownId).orElseGet(() -> continuesInput(id, ownId)));
            }
            ApplicationMetadata other = metadata.get();
            boolean sharesOutput = other.findOutputTopic()
                    .filter(topic -> other.sharesTopic(own, topic))
                    .isPresent();
            return (isRecorded || sharesOutput)
                    && other.streamInputTopics()
                            .filter(topic -> isRecorded
                                    ? own.streamInputTopics().anyMatch(topic::equals)
                                    : other.sharesTopic(own, topic))
                            .anyMatch(topic -> hasStarted(id, other, topic, isRecorded));
        } catch (AuthorizationException e) {
            // It belongs to another Kafka user.
            return isRecorded;
        }
    }

    /** A halted task counts only in a recorded successor, because the application's predecessors are halted too. */
    private boolean hasStarted(String id, ApplicationMetadata metadata, String input, boolean isRecorded) {
        List<InputProgress> commits = applications.getProgress(id);
        return commits.isEmpty()
                ? isRecorded
                : IntStream.range(0, Math.min(commits.size(), metadata.getTaskCount(id)))
                        .filter(task ->
                                isRecorded || metadata.control().getTask(task).halt() == null)
                        .mapToObj(commits::get)
                        .anyMatch(progress -> !progress.equals(InputProgress.INITIAL)
                                && !HandoverState.fromProgress(progress, input).equals(HandoverState.HELD));
    }

    /**
     * Returns whether each task of {@code id} has taken over where the same task of {@code ownId} has stopped, or one has
     * {@linkplain #isLaterWriter taken over its output}.
     */
    private boolean continuesInput(String id, String ownId) {
        List<InputProgress> commits = applications.getProgress(id);
        List<InputProgress> ownCommits = applications.getProgress(ownId);
        boolean hasHandover = false;
        boolean hasOtherPosition = false;
        for (int task = 0; task < Math.min(commits.size(), ownCommits.size()); task++) {
            InputProgress progress = commits.get(task);
            InputProgress own = ownCommits.get(task);
            for (var position : own.positions().entrySet()) {
                HandoverState handover = HandoverState.fromProgress(progress, position.getKey());
                long offset = position.getValue().offset();
                if (handover.startOffset() >= 0) {
                    if (isLaterWriter(progress, own, position.getKey())) {
                        return true;
                    }
                    hasOtherPosition |=
                            offset < handover.startOffset() || (handover.isFinal() && offset > handover.endOffset());
                    hasHandover = true;
                }
            }
        }
        return hasHandover && !hasOtherPosition;
    }

    /** Returns whether {@code other} has an output of {@code own}, and has taken over {@code input} at a higher offset. */
    private boolean isLaterWriter(InputProgress other, InputProgress own, String input) {
        return HandoverState.fromProgress(other, input).endOffset()
                        > HandoverState.fromProgress(own, input).endOffset()
                && Objects.equals(other.topicIds().get(input), own.topicIds().get(input))
                && OutputPartitionCounts.parseCounts(other).keySet().stream()
                        .filter(OutputPartitionCounts.parseCounts(own)::containsKey)
                        .anyMatch(output -> !isEarlierWriter(other, own, output));
    }

    /** Returns whether {@code own} has written to the current {@code output}, and {@code other} only to a deleted one. */
    private boolean isEarlierWriter(InputProgress other, InputProgress own, String output) {
        return cluster.findTopic(output)
                .map(topic -> TopicView.toUuid(topic.id()))
                .filter(id -> OutputPartitionCounts.hasUsedTopic(own, output, id)
                        && !OutputPartitionCounts.hasUsedTopic(other, output, id))
                .isPresent();
    }
}
