package dev.attest.migration;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.recovery.HaltCopies;
import dev.attest.runtime.BlockingScheduling;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Ends the commits of the attest application that is replaced or reset. Its workers join no consumer group, so a {@link
 * GroupFence} does not stop one that is paused or cut off.
 */
final class ApplicationFence {
    private ApplicationFence() {}

    /** Fences {@code applicationId} for its replacement by {@code successorId}. The halts' notes make a later resume compare the state with the results. */
    static void fencePredecessor(
            Cluster cluster, String applicationId, String successorId, int taskCount, boolean sharesOutput) {
        Set<HaltNote> notes = EnumSet.of(HaltNote.DIVERGED, HaltNote.REPLACED);
        if (!sharesOutput) {
            notes.add(HaltNote.OTHER_OUTPUT);
        }
        fenceApplication(cluster, applicationId, taskCount, describeReplacement(successorId), notes);
        try (Log log = cluster.openWritingLog(applicationId)) {
            appendHaltCopies(cluster, log, applicationId, successorId, task -> true, notes);
        }
    }

    private static String describeReplacement(String successorId) {
        return "the application has been replaced by a cut-over to " + successorId
                + ". Resume it only if that application has not taken over";
    }

    /** Does nothing without a changelog. Requires that the selected tasks are fenced. */
    static void appendHaltCopies(
            Cluster cluster,
            Log log,
            String applicationId,
            String successorId,
            IntPredicate isSelected,
            Set<HaltNote> notes) {
        cluster.findTopic(Topics.createInternal(applicationId).getChangelog())
                .ifPresent(changelog -> waitForAll(
                        cluster,
                        "an append to " + changelog.name(),
                        IntStream.range(0, changelog.partitionCount())
                                .filter(isSelected)
                                .mapToObj(task ->
                                        new ControlRecord.Halt(task, describeReplacement(successorId)).withNotes(notes))
                                .map(halt -> HaltCopies.appendCopy(log, applicationId, halt))));
    }

    static void fenceForReset(Cluster cluster, String applicationId, int taskCount) {
        fenceApplication(
                cluster,
                applicationId,
                taskCount,
                "'attest reset' has begun to delete the application. Stop every worker, and run it again",
                Set.of());
    }

    /** Halts each task of {@code applicationId}, and then fences its sessions. A session that claims a task later reads the halt. */
    private static void fenceApplication(
            Cluster cluster, String applicationId, int taskCount, String reason, Set<HaltNote> notes) {
        Topics topics = Topics.createInternal(applicationId);
        try (Log log = cluster.openWritingLog(applicationId)) {
            Set<UUID> sessionIds = new TreeSet<>();
            if (cluster.findTopic(topics.getControl().topic()).isPresent()) {
                appendHalts(
                        cluster,
                        log,
                        applicationId,
                        createHalts(
                                ApplicationMetadata.readControlTopic(cluster, log, applicationId)
                                        .control(),
                                taskCount,
                                reason,
                                notes));
                ControlView control = ApplicationMetadata.readControlTopic(cluster, log, applicationId)
                        .control();
                for (int partition = 0; partition < taskCount; partition++) {
                    control.getTask(partition)
                            .claims()
                            .forEach(claim -> sessionIds.add(claim.value().sessionId()));
                }
            }
            // Claims can have been lost with the control topic.
            cluster.listTransactionalIds()
                    .forEach(id -> topics.findSessionId(id).ifPresent(sessionIds::add));
            waitForAll(cluster, "the fence of a session", sessionIds.stream().map(log::fence));
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "Cannot halt and fence application " + applicationId + ", which needs the ACLs of its workers: "
                            + e.getCause(),
                    e);
        }
    }

    /** A task that is already halted keeps its reason, and gets only the {@code notes}. */
    private static Stream<ControlRecord.Halt> createHalts(
            ControlView control, int taskCount, String reason, Set<HaltNote> notes) {
        return IntStream.range(0, taskCount)
                .mapToObj(partition -> Objects.requireNonNullElse(
                                control.getTask(partition).halt(), new ControlRecord.Halt(partition, reason))
                        .withNotes(notes))
                .filter(halt -> !halt.equals(control.getTask(halt.partition()).halt()));
    }

    static void appendHalts(Cluster cluster, Log log, String applicationId, Stream<ControlRecord.Halt> halts) {
        TopicPartition control = Topics.createInternal(applicationId).getControl();
        ControlWriter writer = new ControlWriter(log, control);
        waitForAll(cluster, "an append to " + control, halts.map(writer::append));
    }

    private static void waitForAll(Cluster cluster, String description, Stream<CompletableFuture<?>> requests) {
        BlockingScheduling scheduling = cluster.getScheduling();
        requests.toList().forEach(request -> scheduling.waitForResult(description, request));
    }
}
