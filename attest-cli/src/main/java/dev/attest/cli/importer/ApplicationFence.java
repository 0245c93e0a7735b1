package dev.attest.cli.importer;

import dev.attest.cli.state.ControlSnapshot;
import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.runtime.BlockingScheduling;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/**
 * Ends the commits of the attest application that is replaced or reset. Its workers join no consumer group, so a {@link
 * GroupFence} does not stop one that is paused or cut off.
 */
public final class ApplicationFence {
    private ApplicationFence() {}

    /** Fences {@code applicationId} for its replacement by the application of {@code config}. The halts' notes make a later resume compare the state with the results. */
    static void fencePredecessor(
            AttestConfig config, Admin admin, String applicationId, int taskCount, boolean sharesOutput) {
        Set<HaltNote> notes = EnumSet.of(HaltNote.DIVERGED, HaltNote.REPLACED);
        if (!sharesOutput) {
            notes.add(HaltNote.OTHER_OUTPUT);
        }
        fenceApplication(
                config,
                admin,
                applicationId,
                taskCount,
                "the application has been replaced by a cut-over to " + config.getApplicationId()
                        + ". Resume it only if that application has not taken over",
                notes);
    }

    /** Halts each task of {@code applicationId}, and then fences its sessions. A session that claims a task later reads the halt. */
    public static void fenceApplication(
            AttestConfig config, Admin admin, String applicationId, int taskCount, String reason) {
        fenceApplication(config, admin, applicationId, taskCount, reason, Set.of());
    }

    private static void fenceApplication(
            AttestConfig config, Admin admin, String applicationId, int taskCount, String reason, Set<HaltNote> notes) {
        Topics topics = Topics.createInternal(applicationId);
        try (Log log = KafkaLog.connectForWriting(config, topics)) {
            Set<UUID> sessionIds = new HashSet<>();
            if (!log.describeTopics(List.of(topics.getControl().topic()))
                    .join()
                    .topics()
                    .isEmpty()) {
                haltTasks(log, topics, taskCount, reason, notes);
                ControlView control = new ControlSnapshot(log, topics).getView();
                for (int partition = 0; partition < taskCount; partition++) {
                    control.getTask(partition)
                            .claims()
                            .forEach(claim -> sessionIds.add(claim.value().sessionId()));
                }
            }
            // Claims can have been lost with the control topic.
            ClusterAdmin.listAllTransactions(admin)
                    .forEach(listing ->
                            topics.findSessionId(listing.transactionalId()).ifPresent(sessionIds::add));
            waitForAll("the fence of a session", sessionIds.stream().map(log::fence));
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "Cannot halt and fence application " + applicationId + ", which needs the ACLs of its workers: "
                            + e.getCause(),
                    e);
        }
    }

    /** A task that is already halted keeps its reason, and gets only the {@code notes}. */
    private static void haltTasks(Log log, Topics topics, int taskCount, String reason, Set<HaltNote> notes) {
        ControlView control = new ControlSnapshot(log, topics).getView();
        ControlWriter writer = new ControlWriter(log, topics.getControl());
        waitForAll(
                "an append to " + topics.getControl(),
                IntStream.range(0, taskCount)
                        .mapToObj(partition -> Objects.requireNonNullElse(
                                        control.getTask(partition).halt(), new ControlRecord.Halt(partition, reason))
                                .withNotes(notes))
                        .filter(halt ->
                                !halt.equals(control.getTask(halt.partition()).halt()))
                        .map(writer::append));
    }

    static void waitForAll(String description, Stream<CompletableFuture<?>> requests) {
        BlockingScheduling scheduling = new BlockingScheduling();
        requests.toList().forEach(request -> scheduling.waitForResult(description, request));
    }
}
