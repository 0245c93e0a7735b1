package dev.attest.recovery;

import dev.attest.audit.HangingTransaction;
import dev.attest.audit.Tear;
import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.Definition;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.BatchHeader;
import dev.attest.log.Topics;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Ends the transactions of halted tasks that have lost a marker, or that Kafka has ended both ways. */
public final class CompleteTransaction {
    private CompleteTransaction() {}

    /** Aborts what is hanging, and then commits what is left of each torn transaction. Deleted results stay missing. */
    public static void commitRemainders(DamagedLog log, List<Integer> partitions) {
        endHangingTransactions(log, partitions);
        log.addNextAction(unused -> {
            repairTears(log, partitions);
            // The session also fences an owner whose claim the control topic has lost.
            partitions.forEach(task -> log.addStep(
                    "fence the last writers of task " + task,
                    () -> new OperatorSession(log, task, OperatorSession.Repair.EXACT).close()));
        });
    }

    /** Requires that no transaction is hanging. */
    static void repairTears(DamagedLog log, List<Integer> partitions) {
        partitions.forEach(partition -> planRepair(log, partition));
    }

    /** An abort deletes no record: a repair or a rewind writes those of a committed transaction again. */
    static void endHangingTransactions(DamagedLog log, List<Integer> partitions) {
        partitions.forEach(log::requireFencedSessions);
        List<Long> producerIds = new ArrayList<>();
        for (int task = 0; task < log.getSource().getPartitionCount(); task++) {
            producerIds.addAll(log.listProducerIds(task));
            if (log.findCause(task) instanceof HaltCause.OpenTransaction open) {
                producerIds.add(open.producerId());
            }
        }
        List<HangingTransaction> transactions = listUnstablePartitions(log).stream()
                .flatMap(partition -> log
                        .findHangingTransaction(partition, producerIds)
                        .or(() -> findForgottenTransaction(log, partition))
                        .stream())
                .toList();
        for (HangingTransaction hanging : transactions) {
            if (hanging.partition().topic().equals(log.getTopics().getChangelog())) {
                // The marker was the first record of a lost tail, and the evidence of later commits can be lost too.
                log.addHalt(new ControlRecord.Halt(
                                hanging.partition().partition(),
                                hanging.partition() + " has lost its end",
                                new HaltCause.LostCommits())
                        .withNotes(Set.of(HaltNote.DIVERGED)));
            } else {
                checkLaterResults(log, hanging);
            }
            log.addStep(
                    "end the hanging transaction at offset " + hanging.startOffset() + " of " + hanging.partition(),
                    () -> endTransaction(log, hanging));
        }
        // Each can hide a later one.
        if (!transactions.isEmpty()) {
            log.addNextAction(unused -> endHangingTransactions(log, partitions));
        }
    }

    /** After the loss of the control topic, only the commits name the outputs. */
    static Definition.@Nullable TopicRole findRole(DamagedLog log, String topic) {
        Agreement agreement = log.getControl().getAgreement();
        if (agreement != null) {
            return agreement.getDefinition().topics().get(topic);
        }
        return log.streamLastProgress()
                        .anyMatch(progress ->
                                OutputPartitionCounts.parseCounts(progress).containsKey(topic))
                ? Definition.TopicRole.OUTPUT
                : null;
    }

    /** Without its commit, no audit finds that an aborted transaction had results, and later ones hide their absence. */
    private static void checkLaterResults(DamagedLog log, HangingTransaction hanging) {
        TopicPartition output = hanging.partition();
        int task = output.partition();
        if (log.getPartitionCount(output.topic()) == log.getSource().getPartitionCount()
                && (log.hasNote(task, HaltNote.DIVERGED) || log.findLastCommit(task) == null)
                && log.streamBatches(output, hanging.startOffset())
                        .anyMatch(batch -> batch.kind() == BatchHeader.Kind.COMMIT)) {
            log.addImpliedLoss(new Loss(
                    Loss.Kind.MISSING_RESULTS,
                    task,
                    List.of(),
                    "the changelog has lost the commits that show whether the transaction at offset "
                            + hanging.startOffset() + " of " + output + " had committed, and later results follow it"));
        }
    }

    /** No coordinator will end the transaction of a producer that Kafka has forgotten, and nothing shows whose it is. */
    private static Optional<HangingTransaction> findForgottenTransaction(DamagedLog log, TopicPartition partition) {
        Definition.TopicRole role = findRole(log, partition.topic());
        boolean isChangelog = partition.topic().equals(log.getTopics().getChangelog());
        if (!isChangelog && (role == null || role == Definition.TopicRole.INPUT)) {
            return Optional.empty();
        }
        Optional<HangingTransaction> found = log.findForgottenTransaction(partition);
        found.filter(hanging -> !isChangelog && role == Definition.TopicRole.OUTPUT)
                .ifPresent(hanging -> log.addImpliedLoss(new Loss(
                        Loss.Kind.ABORTED_RECORDS,
                        Loss.ALL_TASKS,
                        List.of(),
                        "no coordinator knows the producer of the transaction at offset " + hanging.startOffset()
                                + " of " + partition
                                + ". If it is another application's, that one loses those records")));
        return found;
    }

    /**
     * Fences the sessions of killed workers that hold a last stable offset. Until its last transaction ends, nothing shows
     * whether an earlier one of such a session is hanging. The session of a halted task can be another command's.
     */
    static void fenceOpenWriters(DamagedLog log) {
        Set<UUID> excludedIds = log.selectHalted(List.of()).stream()
                .flatMap(task -> log.getControl().getTask(task).claims().stream())
                .map(claim -> claim.value().sessionId())
                .collect(Collectors.toSet());
        streamPartitions(log).map(log::findFirstOpenProducer).toList().stream()
                .flatMap(request -> log.waitForResult("the first open transaction of a partition", request).stream())
                .distinct()
                .flatMap(
                        id -> log
                                .waitForResult(
                                        "the transaction coordinators",
                                        log.getSource().getLog().findSessionId(id))
                                .stream())
                .filter(id -> !excludedIds.contains(id))
                .forEach(log::requireFencedSession);
    }

    /** Returns the partitions of the changelog, and then those of every topic that is not internal. */
    private static Stream<TopicPartition> streamPartitions(DamagedLog log) {
        List<String> internal =
                Topics.createInternal(log.getTopics().applicationId()).listAll();
        return Stream.concat(
                        Stream.of(log.getTopics().getChangelog()),
                        log.getDescription().topics().keySet().stream()
                                .filter(topic -> !internal.contains(topic))
                                .sorted())
                .flatMap(topic -> IntStream.range(0, log.getPartitionCount(topic))
                        .mapToObj(index -> new TopicPartition(topic, index)));
    }

    /** Returns the partitions that can have a hanging transaction, the changelog's first. */
    private static List<TopicPartition> listUnstablePartitions(DamagedLog log) {
        Map<TopicPartition, CompletableFuture<Boolean>> checks = new LinkedHashMap<>();
        streamPartitions(log)
                .forEach(partition -> checks.put(
                        partition, log.findFirstOpenProducer(partition).thenApply(Optional::isPresent)));
        return checks.entrySet().stream()
                .filter(check -> log.waitForResult("the first open transaction of " + check.getKey(), check.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The audit of a task restores the commit marker if an output has all records of a transaction that its changelog has committed. */
    private static void endTransaction(DamagedLog log, HangingTransaction hanging) {
        TopicPartition partition = hanging.partition();
        if (!partition.topic().equals(log.getTopics().getChangelog())) {
            boolean isShared = log.getControl().isOutputShared(log.getTopicId(partition.topic()))
                    || log.getPartitionCount(partition.topic())
                            != log.getSource().getPartitionCount();
            IntStream.range(0, log.getSource().getPartitionCount())
                    .filter(task -> isShared || task == partition.partition())
                    .forEach(task -> log.auditResults(task, /* restoresMarkers= */ true));
        }
        log.waitForResult(
                "an abort marker in " + partition, log.getWritingLog().writeAbortMarker(partition, hanging.id()));
    }

    private static void planRepair(DamagedLog log, int task) {
        var unused = log.findFinalCommit(task, OperatorSession.Repair.NONE);
        Tear tear = log.isFenced(task)
                ? log.findTear(task, log.getSource().getOffsets(task).end())
                : null;
        if (tear == null) {
            return;
        }
        // Without an output's marker, nothing shows whether its results have committed.
        tear.losses()
                .forEach(loss -> log.addImpliedLoss(new Loss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        task,
                        List.of(),
                        tear.description() + ", and Kafka has deleted " + loss)));
        if (LostCommits.mayHaveLostRepair(log, task, tear)) {
            log.addImpliedLoss(new Loss(
                    Loss.Kind.REPEATED_RESULTS,
                    task,
                    List.of(),
                    tear.description() + ", and the changelog has lost later records, which can include its repair"));
        }
        log.addStep(
                "commit the remaining records of the torn transaction of task " + task,
                () -> new OperatorSession(log, task, OperatorSession.Repair.ACCEPTED).close());
    }
}
