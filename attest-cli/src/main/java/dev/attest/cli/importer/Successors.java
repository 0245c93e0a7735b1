package dev.attest.cli.importer;

import dev.attest.changelog.LogDamageException;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.state.ControlSnapshot;
import dev.attest.control.HaltNote;
import dev.attest.execution.HandoverState;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;

/** Finds a payments application that has begun to replace a halted one, and so would write the same results. */
public final class Successors {
    private final ConnectionOptions connection;
    private final RangeReader reader;
    private final Log log;
    private final Set<String> topicNames;

    private Successors(ConnectionOptions connection, RangeReader reader, Log log, Set<String> topicNames) {
        this.connection = connection;
        this.reader = reader;
        this.log = log;
        this.topicNames = topicNames;
    }

    /** Returns why {@code applicationId} must stay halted, if it must. */
    public static Optional<String> describeReplacement(ConnectionOptions connection, String applicationId) {
        try (Admin admin = connection.connectAdmin()) {
            return describeReplacement(
                    connection,
                    applicationId,
                    admin,
                    ClusterAdmin.getResult(admin.listTopics().names()));
        }
    }

    /**
     * Removes the {@link GroupFence} of a successor that has been reset, under which no task can publish its offsets. Call
     * it before the halts of {@code applicationId} are cleared.
     */
    public static void releaseOrphanedFence(ConnectionOptions connection, String applicationId) {
        try (Log log = KafkaLog.connect(connection.createConfig(), applicationId)) {
            var metadata =
                    new ApplicationMetadata(new ControlSnapshot(log, Topics.createInternal(applicationId)).getView());
            if (ResetNotes.listHalts(applicationId, metadata, HaltNote.REPLACED).isEmpty()) {
                return;
            }
        }
        try (Admin admin = connection.connectAdmin()) {
            if (GroupFence.hasFence(admin, applicationId)
                    && describeReplacement(connection, applicationId).isEmpty()) {
                GroupFence.releaseFence(admin, applicationId);
                System.out.println("Consumer group " + applicationId + " is not fenced any more.");
            }
        }
    }

    /** A concurrent reset can have deleted some of {@code topicNames}. */
    static Optional<String> describeReplacement(
            ConnectionOptions connection, String applicationId, Admin admin, Set<String> topicNames) {
        try (RangeReader reader = new RangeReader(connection);
                Log log = KafkaLog.connect(connection.createConfig(), applicationId)) {
            return new Successors(connection, reader, log, new HashSet<>(topicNames))
                    .findSuccessor(applicationId, admin)
                    .map(id -> "application " + id + " has replaced " + applicationId
                            + " or begun its cut-over, so both would write each result. To go back, restore a backup of "
                            + id + "; if it has written no result, remove it with 'attest reset'");
        }
    }

    private Optional<String> findSuccessor(String applicationId, Admin admin) {
        if (!isApplication(applicationId)) {
            return Optional.empty();
        }
        ApplicationMetadata own = readMetadata(applicationId);
        String recordedId =
                ImportHistory.readHistory(reader, applicationId).findSuccessor().orElse("");
        for (String id : Predecessors.streamApplicationIds(topicNames).toList()) {
            try {
                if (!id.equals(applicationId) && isSuccessor(id, applicationId, own, id.equals(recordedId))) {
                    return Optional.of(id);
                }
            } catch (RuntimeException e) {
                Predecessors.rethrowUnlessDeleted(e, id, admin, topicNames);
            }
        }
        return Optional.empty();
    }

    /**
     * The record of a successor can be lost, or name an ID that is used again, so the topics decide. A recorded
     * successor's input is compared by name, because only one of the applications may have been repinned.
     */
    private boolean isSuccessor(String id, String ownId, ApplicationMetadata own, boolean isRecorded) {
        try {
            Optional<ApplicationMetadata> metadata = findMetadata(id);
            if (metadata.isEmpty() || own.describeOutput().isEmpty()) {
                ImportHistory history = ImportHistory.readHistory(reader, id);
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
        if (!topicNames.contains(Topics.createInternal(id).getChangelog())) {
            return isRecorded;
        }
        try (var changelog = openChangelog(id)) {
            return IntStream.range(0, metadata.getTaskCount(id))
                    .filter(task ->
                            isRecorded || metadata.control().getTask(task).halt() == null)
                    .mapToObj(task -> TaskReports.readLastProgress(changelog, task))
                    .anyMatch(progress -> !progress.equals(InputProgress.INITIAL)
                            && !HandoverState.fromProgress(progress, input).equals(HandoverState.HELD));
        } catch (LogDamageException | StoreException e) {
            return isRecorded;
        }
    }

    /**
     * Returns whether each task of {@code id} has taken over where the same task of {@code ownId} has stopped, or one has
     * {@linkplain #isLaterWriter taken over its output}.
     */
    private boolean continuesInput(String id, String ownId) {
        if (!topicNames.contains(Topics.createInternal(id).getChangelog())) {
            return false;
        }
        try (var changelog = openChangelog(id);
                var ownChangelog = openChangelog(ownId)) {
            boolean hasHandover = false;
            boolean hasOtherPosition = false;
            for (int task = 0;
                    task < Math.min(changelog.getPartitionCount(), ownChangelog.getPartitionCount());
                    task++) {
                InputProgress progress = TaskReports.readLastProgress(changelog, task);
                InputProgress own = TaskReports.readLastProgress(ownChangelog, task);
                for (var position : own.positions().entrySet()) {
                    HandoverState handover = HandoverState.fromProgress(progress, position.getKey());
                    long offset = position.getValue().offset();
                    if (handover.startOffset() >= 0) {
                        if (isLaterWriter(progress, own, position.getKey())) {
                            return true;
                        }
                        hasOtherPosition |= offset < handover.startOffset()
                                || (handover.isFinal() && offset > handover.endOffset());
                        hasHandover = true;
                    }
                }
            }
            return hasHandover && !hasOtherPosition;
        } catch (LogDamageException | StoreException e) {
            return false;
        }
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
        var current = log.describeTopics(List.of(output)).join().topics().get(output);
        return current != null
                && OutputPartitionCounts.hasUsedTopic(own, output, current.id())
                && !OutputPartitionCounts.hasUsedTopic(other, output, current.id());
    }

    private ChangelogSource openChangelog(String id) {
        return new ChangelogSource(KafkaLog.connect(connection.createConfig(), id), id, BlockingScheduling::new);
    }

    /** Returns nothing if the control topic does not name the application's output, as after its loss. */
    private Optional<ApplicationMetadata> findMetadata(String id) {
        if (!isApplication(id)) {
            return Optional.empty();
        }
        // The consumer reports a missing ACL at once.
        String controlTopic = Topics.createInternal(id).getControl().topic();
        if (reader.fetchRanges(controlTopic).isEmpty()) {
            // readMetadata would fail only after its timeout.
            throw new IllegalStateException("topic " + controlTopic + " no longer exists; run the command again");
        }
        return Optional.of(readMetadata(id))
                .filter(metadata -> !metadata.describeOutput().isEmpty());
    }

    private boolean isApplication(String id) {
        return topicNames.contains(Payments.IMPORTS.resolveName(id))
                && topicNames.contains(Topics.createInternal(id).getControl().topic());
    }

    private ApplicationMetadata readMetadata(String id) {
        return new ApplicationMetadata(new ControlSnapshot(log, Topics.createInternal(id)).getView());
    }
}
