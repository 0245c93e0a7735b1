package dev.attest.recovery;

import dev.attest.audit.LostResults;
import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.control.InputRange;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.LogDescription;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a task loses with the inputs and outputs that were recreated. Only its last commit can bound that loss, and only if the
 * changelog proves that no later one has existed. So each missing piece of evidence widens what the plan prints.
 *
 * @param progress that of the task's last commit
 * @param formerIds the pinned topic IDs, or none after the loss of the control topic
 */
record DeletedTopics(DamagedLog log, int task, InputProgress progress, Map<String, UUID> formerIds) {
    static void addLosses(DamagedLog log, int task, @Nullable CommitHeader last, Map<String, UUID> formerIds) {
        new DeletedTopics(log, task, last == null ? InputProgress.INITIAL : last.progress(), formerIds).addLosses();
    }

    private void addLosses() {
        Set<String> usedOutputs = OutputPartitionCounts.parseCounts(progress).keySet();
        if (formerIds.isEmpty() && usedOutputs.isEmpty() && LostCommits.mayHaveLaterResults(log, task)) {
            addLoss(
                    Loss.Kind.UNVERIFIED_RESULTS,
                    List.of(),
                    "its changelog can have lost later commits, and neither its last commit nor the control topic shows that"
                            + " the outputs are still those of their results");
        }
        Set<String> topics = new TreeSet<>(log.getTopics().outputs());
        topics.addAll(usedOutputs);
        topics.removeIf(topic -> !isRecreated(topic));
        if (topics.isEmpty()) {
            return;
        }
        boolean isLastCommitFinal =
                !isRecreated(log.getTopics().getChangelog()) && !LostCommits.mayHaveLaterResults(log, task);
        Agreement agreement = log.getControl().getAgreement();
        for (String topic : topics) {
            Definition.TopicRole role = agreement == null
                    ? null
                    : agreement.getDefinition().topics().get(topic);
            boolean hasPosition = progress.positions().containsKey(topic);
            if (usedOutputs.contains(topic) && !hasPosition) {
                addLoss(
                        Loss.Kind.MISSING_RESULTS,
                        listProcessedRanges(),
                        topic + " was recreated, so readers cannot get the results that they had not read");
            }
            if (isLastCommitFinal) {
                continue;
            }
            if (role != Definition.TopicRole.INPUT) {
                addLoss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        List.of(),
                        "its changelog can have lost later commits, and only the former " + topic
                                + " could show that they had no results");
            } else if (!hasPosition) {
                // Otherwise the move of the position prints the loss.
                addLoss(
                        Loss.Kind.MISSING_RESULTS,
                        List.of(),
                        topic
                                + " was recreated, and the task's changelog can have lost later commits. If those had started that"
                                + " input, the state lacks the records of the former topic");
            }
        }
    }

    /** An earlier repin has accepted a pinned topic, although the last commit can still name its predecessor. */
    private boolean isRecreated(String topic) {
        LogDescription.Topic current = log.getDescription().topics().get(topic);
        return current != null
                && (formerIds.containsKey(topic)
                        ? !current.id().equals(formerIds.get(topic))
                                && !OutputPartitionCounts.hasUsedTopic(progress, topic, current.id())
                        : OutputPartitionCounts.hasUsedFormerTopic(progress, topic, current.id()));
    }

    private List<InputRange> listProcessedRanges() {
        return progress.positions().keySet().stream()
                .map(name -> InputRange.fromName(
                        name,
                        task,
                        0,
                        Math.max(FormerPositions.getOffset(progress, name), LostResults.getReadEnd(progress, name))))
                .filter(range -> range.endOffset() > 0)
                .toList();
    }

    private void addLoss(Loss.Kind kind, List<InputRange> inputs, String description) {
        log.addImpliedLoss(new Loss(kind, task, inputs, description));
    }
}
