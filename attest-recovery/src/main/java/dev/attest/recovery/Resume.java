package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.store.CommitHeader;
import dev.attest.store.SnapshotCatalog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Clears published halts. Each copy is then verified again, and halts again if the cause remains. */
public final class Resume {
    private Resume() {}

    /** Moves each position of a former topic to the start of the current one, and then clears the task's halt. */
    public static void clearHalts(DamagedLog log, List<Integer> partitions, ResultPolicy policy) {
        Repin.requirePinned(log);
        SortedMap<Integer, CommitHeader> lastCommits = new TreeMap<>();
        partitions.forEach(partition -> Optional.ofNullable(log.findFinalCommit(partition))
                .ifPresent(last -> lastCommits.put(partition, last)));
        lastCommits.keySet().forEach(partition -> Repin.requireOwnOffsets(log, partition));
        partitions.forEach(log::requireSchema);
        ContextChecks.requireFittingWorkers(log, partitions);
        ChangelogSuccession.addSteps(log, partitions, policy);
        for (int partition : partitions) {
            CommitHeader last = lastCommits.get(partition);
            if (log.findCause(partition) instanceof HaltCause.Failover
                    && last != null
                    && SnapshotCatalog.isAdoption(last)) {
                throw new RefusalException(
                        "the failover of task " + partition + " has not ended. Run 'attest restore' again");
            }
            checkState(log, partition, last, policy);
            ContextChecks.addLosses(log, partition, last, policy);
            ConfirmedImports.checkState(log, partition, last, policy);
            PositionPlan plan = last == null ? null : planPositions(log, partition, last, policy);
            // A new commit follows a comparison with the results.
            if (plan == null || !plan.hasChanges()) {
                LostCommits.checkLaterResults(log, partition, policy);
            }
            if (last != null && plan != null) {
                plan.commitPlan();
                ResultRewrite.supersedeEvidence(log, partition);
                deleteMirroredCommits(log, partition, last);
            }
            ControlRecord halt = log.getControl().getTask(partition).halt();
            if (halt != null) {
                log.addStep("clear the halt of task " + partition, () -> {
                    ConfirmedImports.supersedeEvidence(log, partition);
                    HaltCopies.removeCopy(log, partition);
                    LostCommits.supersedeEvidence(log, partition);
                    log.readBack(log.getControlWriter().appendTombstone(halt));
                });
            }
        }
    }

    private static PositionPlan planPositions(DamagedLog log, int partition, CommitHeader last, ResultPolicy policy) {
        ReplacementCheck.requireExactResume(log, partition, last, policy);
        LostInput.checkPublishedOffsets(log, partition, last);

        PositionPlan plan = new PositionPlan(log, partition, last, policy);
        plan.getProgress().positions().forEach((topic, position) -> {
            if (FormerPositions.isFormer(position)) {
                plan.moveInput(topic, InputProbe.getStart(log, InputNames.parseName(topic, partition)), false);
            }
        });
        String staleHandover = TaskImports.describeStaleHandover(
                log,
                partition,
                plan.getProgress(),
                log.getRecovery(partition).formerTopicIds().orElse(new TreeMap<>()));
        if (staleHandover != null) {
            throw new RefusalException("task " + partition + " stays halted: " + staleHandover);
        }
        plan.resolveFailedReplay();
        plan.resolveLostResults();
        plan.alignResults();
        plan.resolveLostImports();
        plan.orderImports();
        FinalCheck.checkResume(log, partition, last, plan, policy);
        return plan;
    }

    /** A worker could not decode the mirrored commits. */
    private static void deleteMirroredCommits(DamagedLog log, int partition, CommitHeader last) {
        if (log.hasNote(partition, HaltNote.UNTRUNCATED)) {
            TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), partition);
            log.addStep("delete the commits before the reseed of task " + partition, () -> {
                ResultRewrite.preserveAudit(log, partition);
                log.waitForResult(
                        "the truncation of " + changelog,
                        log.getWritingLog()
                                .deleteRecords(changelog, last.rebuildStart().offset()));
            });
        }
    }

    private static void checkState(DamagedLog log, int partition, @Nullable CommitHeader last, ResultPolicy policy) {
        if (log.hasNote(partition, HaltNote.UNORDERED)) {
            log.addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    StateOrder.describeUnknownOrder(List.of(partition)));
        }
        if (last == null) {
            addLossOfState(log, partition, policy);
        } else if (FormerPositions.getProgress(log, partition, last).positions().values().stream()
                .anyMatch(FormerPositions::isUndecided)) {
            log.addLoss(
                    Loss.Kind.REPEATED_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    "it has input positions of another or an unknown topic ID. Set them with 'attest recover move-input'"
                            + " and --offset or --keep-offsets, or pass --repeat-results to read those inputs from their start");
            log.addLoss(
                    Loss.Kind.MISSING_RESULTS,
                    partition,
                    policy.mayRepeat(),
                    "if such an input was recreated, any unread records of the former topic are lost");
        }
    }

    /** {@code attest restore} offers the same plan for a task that has no snapshot. */
    private static void requireNoSnapshotStore(DamagedLog log, int partition, ResultPolicy policy) {
        Set<String> stores = log.getControl().getSnapshotStores();
        if (!stores.isEmpty() && !policy.mayRepeat() && !log.isRestore()) {
            throw new RefusalException("task " + partition + " would start without state, but the application has a"
                    + " snapshot store. Reseed the task from a disk, or run 'attest restore --from "
                    + String.join("' or 'attest restore --from ", stores)
                    + "'. If the snapshots are lost too, pass --repeat-results");
        }
    }

    static void addLossOfState(DamagedLog log, int partition, ResultPolicy policy) {
        requireNoSnapshotStore(log, partition, policy);
        log.addLoss(
                Loss.Kind.REPEATED_RESULTS,
                partition,
                policy.mayRepeat(),
                "tasks without a commit that the changelog can rebuild start without state and read their input again. Reseed them first:"
                        + " run 'attest recover apply --state-directory' or 'reseed' on each disk. Or pass --repeat-results");
        log.addLoss(
                Loss.Kind.INCOMPLETE_STATE,
                partition,
                policy.mayRepeat(),
                "its new state lacks the input and the imports that Kafka has deleted");
    }
}
