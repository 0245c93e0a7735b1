package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputProgress;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The steps of a takeover from a consumer group that need no snapshot. */
public final class GroupTakeover {
    private GroupTakeover() {}

    /** Starts the held tasks at {@code groupOffsets}, or at the log start without one. A task that has started ignores it. */
    public static void startTasks(
            String applicationId, TopicView input, Map<Integer, Long> groupOffsets, PrintWriter output) {
        long[] offsets = input.fillOffsets(groupOffsets, input.fetchOffsets(Cluster.Bound.LOG_START));
        try (ImportSession session =
                ImportSession.openSession(input.cluster(), applicationId, ImportSession.DEFAULT_TIMEOUT, output)) {
            HandoverBatches batches = new HandoverBatches(session);
            for (int partition = 0; partition < offsets.length; partition++) {
                batches.selectBatch(partition)
                        .addHandover(offsets[partition], offsets[partition], /* isFinal= */ true, 0);
            }
            batches.sendBatches();
            session.flushBatches();
        }
    }

    /** Describes the records that both systems have processed, and the remedy. */
    public static Optional<String> describeOverlap(
            String groupId, int partition, long groupOffset, HandoverState handover) {
        return !handover.isFinal() || handover.startOffset() < 0 || groupOffset <= handover.endOffset()
                ? Optional.empty()
                : Optional.of(
                        "consumer group " + groupId + " has committed offset " + groupOffset + " of partition "
                                + partition + " after the handover at offset " + handover.endOffset()
                                + ", so the payments in between can have a second result from the old system. Stop that system for"
                                + " good, discard those results, remove --start-from-group from the workers, and run 'attest recover resume'");
    }

    /** Removes the fence from {@code groupId}, unless a task could still take over beside the restarted old system. */
    public static void releaseGroup(Cluster cluster, String applicationId, String inputTopic, String groupId) {
        if (!cluster.listGroupMembers(groupId).equals(List.of(OldSystem.FENCE_MEMBER))) {
            return;
        }
        cluster.findTopic(Payments.IMPORTS.resolveName(applicationId)).ifPresent(importTopic -> {
            long[] ends = importTopic.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
            try (ChangelogSource changelog = cluster.openChangelog(applicationId)) {
                for (int task = 0; task < ends.length; task++) {
                    InputProgress progress = ApplicationTasks.readLastProgress(changelog, task);
                    if (!HandoverState.fromProgress(progress, inputTopic).isFinal()
                            && ends[task] > TaskPhases.getOffset(progress, importTopic.name())) {
                        throw new ConfigurationException(
                                "Task " + task + " has not read topic " + importTopic.name()
                                        + " to its end, and can still take over. Start the workers and finish the cut-over, or abandon it with 'attest reset'");
                    }
                }
            }
        });
        cluster.removeGroupMember(groupId, OldSystem.FENCE_MEMBER);
    }
}
