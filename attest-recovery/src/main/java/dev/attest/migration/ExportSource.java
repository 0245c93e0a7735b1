package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlView;
import dev.attest.execution.HandoverState;
import dev.attest.execution.Lookback;
import dev.attest.execution.PartialErasures;
import dev.attest.execution.ReplayExpectation;
import dev.attest.execution.SkippedInput;
import dev.attest.execution.TaskOrigin;
import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.payments.ImportLedger;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import dev.attest.program.Erasure;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.TaskSnapshot;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/** The evidence that a changelog is the application's own, and has lost no commit. */
final class ExportSource {
    private static final String REMEDY = ". Follow docs/runbook.md, then export again";

    private final ApplicationMetadata metadata;
    private final Cluster cluster;
    private final String applicationId;
    private final int taskCount;
    private final Map<String, Optional<TopicView>> currentTopics = new ConcurrentHashMap<>();
    private final String importTopic;
    private final Map<String, UUID> pinnedIds = new TreeMap<>();
    private final Map<TopicPartition, Long> publishedOffsets;

    /** Create it before any commit is read, so that no evidence is newer than the export. */
    ExportSource(ChangelogSource changelog, Cluster cluster, String applicationId) {
        this.cluster = cluster;
        this.applicationId = applicationId;
        Topics topics = Topics.createInternal(applicationId);
        importTopic = Payments.IMPORTS.resolveName(applicationId);
        metadata = ApplicationMetadata.readControlTopic(cluster, changelog.getLog(), applicationId);
        ControlView control = metadata.control();
        if (control.getIdentities().isEmpty()) {
            throw new IllegalStateException(
                    "Topic " + topics.getControl().topic() + " has no identity record" + REMEDY);
        }
        TaskIdentity actual = changelog.getIdentity(0);
        for (var identity : control.getIdentities()) {
            identity.topics().forEach((name, topic) -> pinnedIds.put(name, topic.id()));
            UUID pinnedId = Objects.requireNonNull(pinnedIds.get(topics.getChangelog()));
            TaskIdentity pinned = new TaskIdentity(identity.clusterId(), pinnedId, 0);
            if (!pinned.equals(actual)) {
                throw new IllegalStateException("Topic " + topics.getChangelog()
                        + " was recreated or mirrored: the identity record pins topic ID " + pinnedId + " of cluster "
                        + identity.clusterId() + REMEDY);
            }
        }
        taskCount = metadata.getTaskCount(applicationId);
        publishedOffsets = cluster.fetchGroupOffsets(applicationId);
    }

    /** Partitions that were added to the changelog have no task. */
    int getTaskCount() {
        return taskCount;
    }

    long getWindowSeconds() {
        return metadata.getWindowSeconds();
    }

    String describeOutput() {
        return metadata.describeOutput();
    }

    ExportNotes createNotes(InputProgress progress, ImportLedger ledger, List<Erasure> tombstones) {
        UUID importTopicId = progress.topicIds().getOrDefault(importTopic, pinnedIds.get(importTopic));
        return new ExportNotes(
                !InputFormats.isStrict(TaskOrigin.predatesLevel5(progress), ledger),
                importTopicId == null ? "" : TopicView.formatId(importTopicId),
                RetiredInput.findInProperties(ledger.properties())
                        .map(retired -> retired.withReportedOffsets(ImportHistory.readHistory(cluster, applicationId))
                                .encodeText())
                        .orElse(""),
                tombstones.size(),
                new ErasedMerchants(ledger.properties())
                        .withTombstones(applicationId, tombstones)
                        .encodeText());
    }

    long getImportOffset(InputProgress progress) {
        return TaskPhases.getOffset(progress, importTopic);
    }

    /** Throws unless {@code progress} is that of the task's last commit, and states which payments its rows reflect. */
    void checkTask(int partition, InputProgress progress) {
        var halt = metadata.control().getTask(partition).halt();
        if (halt != null) {
            throw new IllegalStateException("Task " + partition + " is halted: " + halt.reason() + REMEDY);
        }
        if (ReplayExpectation.isPending(progress)) {
            throw new IllegalStateException(
                    "Task " + partition + " has not verified its replay of lost commits" + REMEDY);
        }
        Set<String> names = new TreeSet<>(pinnedIds.keySet());
        names.addAll(progress.positions().keySet());
        publishedOffsets.keySet().stream()
                .filter(input -> input.partition() % taskCount == partition)
                .forEach(input -> names.add(InputNames.formatName(input, partition)));
        names.removeIf(name -> !pinnedIds.containsKey(InputNames.getTopic(name)));
        if (PartialErasures.isPending(progress)) {
            throw new IllegalStateException("Task " + partition + " has not finished an erasure. Export once it has");
        }
        if (SkippedInput.isPending(progress)) {
            throw new IllegalStateException(
                    "Task " + partition
                            + " has not passed the mirrored payments that its totals already include. Export once it has caught up");
        }
        if (Lookback.isPending(progress)) {
            throw new IllegalStateException("Task " + partition
                    + " has not reached the start position of its input. Export once it has caught up");
        }
        for (String topic : names) {
            if (HandoverState.fromProgress(progress, topic).equals(HandoverState.HELD)) {
                throw new IllegalStateException("Task " + partition + " has no position in topic " + topic
                        + " yet. Export after 'attest cutover'; until then, keep the imported files as the backup");
            }
            InputPosition position = progress.positions().get(topic);
            if (position != null && TaskSnapshot.isFormerPosition(position)) {
                throw new IllegalStateException(
                        "Task " + partition + " has a position in a former topic " + topic + REMEDY);
            }
            long offset = TaskPhases.getOffset(progress, topic);
            Long published = publishedOffsets.get(InputNames.parseName(topic, partition));
            if (published != null && published > offset) {
                throw new IllegalStateException("The changelog of task " + partition + " ends at offset " + offset
                        + " of topic " + topic + ", but the application's consumer group has offset "
                        + published
                        + ". If the group was reset, run the workers until they have corrected it. Otherwise commits are lost"
                        + REMEDY);
            }
        }
    }

    /** Returns a row for each input partition of the task. {@code inputTopic} is used only if it has positions in several inputs. */
    List<SnapshotPosition> createPositions(
            int partition,
            InputProgress progress,
            String inputTopic,
            Function<String, TaskContent> contentByFingerprint) {
        List<String> inputs = new ArrayList<>(progress.positions().keySet());
        inputs.remove(importTopic);
        inputs.removeIf(InputNames::isAdded);
        if (inputs.isEmpty()) {
            return List.of(new SnapshotPosition(
                    partition, 0, progress.streamTimeMs(), "", contentByFingerprint.apply(InputFingerprint.UNKNOWN)));
        }
        String input = inputs.size() == 1 ? inputs.get(0) : inputTopic;
        if (!inputs.contains(input)) {
            throw new ConfigurationException(
                    "task " + partition + " has positions in the topics " + inputs + "; name one with --input");
        }
        UUID id = progress.topicIds().containsKey(input) ? progress.topicIds().get(input) : pinnedIds.get(input);
        String topicId = id == null ? "" : TopicView.formatId(id);
        List<SnapshotPosition> rows = new ArrayList<>();
        for (TopicPartition source : InputNames.listPartitions(input, partition, progress)) {
            InputPosition position =
                    Objects.requireNonNull(progress.positions().get(InputNames.formatName(source, partition)));
            Optional<TopicView> view = currentTopics
                    .computeIfAbsent(input, cluster::findTopic)
                    .filter(topic -> topic.id().toString().equals(topicId));
            String fingerprint = view.map(
                            topic -> InputFingerprint.computeFingerprint(topic, source.partition(), position))
                    .orElse(InputFingerprint.UNKNOWN);
            TaskContent own = contentByFingerprint.apply(fingerprint);
            TaskContent content = rows.isEmpty() ? own : own.forAddedPartition(fingerprint);
            rows.add(new SnapshotPosition(
                    source.partition(), Math.max(0, position.offset()), progress.streamTimeMs(), topicId, content));
        }
        return rows;
    }
}
