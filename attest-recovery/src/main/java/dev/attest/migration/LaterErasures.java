package dev.attest.migration;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.Erasures;
import dev.attest.execution.HandoverState;
import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.payments.Payments;
import dev.attest.program.Erasure;
import dev.attest.program.ErasureCount;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.task.InheritedErasureCount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One observation of the erasures that the exported application and its successors have applied since a backup. The new
 * application repeats each at its position in the same input, or before the first payment of a new input.
 */
final class LaterErasures {
    private final ApplicationTasks tasks;
    private final TaskPhases phases;
    private final TopicView input;
    private final Applications applications;
    private final Optional<String> exportedId;

    /** The exported application and its successors. */
    private final Set<String> ids = new LinkedHashSet<>();

    private final ControlView control;
    private final Map<Integer, RestoreState.SourceTask> exported;
    private final List<ControlRecord.CommittedErasure> copies = new ArrayList<>();

    /** The properties of the {@link ErasedMerchants}, which a backup of release 0.4.0 does not list. */
    private final Map<String, String> earlierErasures = new TreeMap<>();

    /** The applications with a request that some task has not applied. */
    private final Set<String> unfinishedIds = new TreeSet<>();

    /** The applications with an erasure that cannot be repeated. */
    private final Set<String> unrepeatedIds = new TreeSet<>();

    /** {@code startsNewInput} says that no record of the input precedes the end of the exported one. Blocks. */
    LaterErasures(ApplicationTasks tasks, RestoreState restore, TaskPhases phases, boolean startsNewInput) {
        this.tasks = tasks;
        this.phases = phases;
        input = phases.input();
        exported = restore.listTasks().stream()
                .collect(Collectors.toMap(RestoreState.SourceTask::partition, task -> task));
        applications = tasks.observeApplications();
        exportedId = restore.findApplicationId();
        control = applications.getMetadata(tasks.getApplicationId()).control();

        restore.findApplicationId().ifPresent(id -> {
            ids.add(id);
            ids.addAll(applications.listSuccessors(id));
        });
        ids.remove(tasks.getApplicationId());
        for (String id : ids) {
            applications.findMetadata(id).ifPresent(metadata -> {
                int taskCount = metadata.getTaskCount(id);
                if (hasUnfinishedRequest(metadata.control().getErasures(), taskCount)) {
                    unfinishedIds.add(id);
                }
                for (int task = 0; task < taskCount; task++) {
                    var tombstones =
                            metadata.control().getErasures().getTombstones(task).values();
                    RestoreState.SourceTask source =
                            restore.findApplicationId().equals(Optional.of(id)) ? exported.get(task) : null;
                    if (source == null || tombstones.size() != source.erasureCount()) {
                        for (Erasure tombstone : tombstones) {
                            addTombstone(id, task, taskCount, tombstone, startsNewInput);
                        }
                    }
                }
            });
        }
    }

    private static boolean hasUnfinishedRequest(Erasures erasures, int taskCount) {
        return erasures.listRequests().stream()
                .anyMatch(request -> IntStream.range(0, taskCount)
                        .anyMatch(task -> !erasures.isReported(task, request.id())
                                && !erasures.getTombstones(task).containsKey(request.id())));
    }

    /** Returns whether the commits or the consumer group of {@code id} count a tombstone that its control topic has lost. Blocks. */
    private boolean hasUnlistedErasure(String id) {
        Cluster cluster = tasks.getCluster();
        int taskCount = cluster.findTopic(Payments.IMPORTS.resolveName(id))
                .map(TopicView::partitionCount)
                .orElse(0);
        if (taskCount == 0) {
            return false;
        }
        Map<Integer, Long> counts = new HashMap<>();
        List<InputProgress> commits = applications.getProgress(id);
        IntStream.range(0, commits.size()).forEach(task -> counts.put(task, ErasureCount.getCount(commits.get(task))));
        List<TopicPartition> published =
                List.copyOf(cluster.fetchGroupOffsets(id).keySet());
        if (!published.isEmpty()) {
            try (Log log = cluster.openLog(id)) {
                cluster.getScheduling()
                        .waitForResult("the offsets of consumer group " + id, log.fetchPublishedOffsets(published))
                        .forEach((partition, offset) -> counts.merge(
                                partition.partition() % taskCount, ErasureCount.parseMetadata(offset), Math::max));
            }
        }
        return counts.entrySet().stream().anyMatch(count -> {
            RestoreState.SourceTask source = exportedId.equals(Optional.of(id)) ? exported.get(count.getKey()) : null;
            int listedCount = applications
                    .findMetadata(id)
                    .map(metadata -> metadata.control()
                            .getErasures()
                            .getTombstones(count.getKey())
                            .size())
                    .orElse(0);
            return count.getValue() > Math.max(listedCount, source == null ? 0 : source.erasureCount());
        });
    }

    private void addTombstone(String id, int task, int taskCount, Erasure tombstone, boolean startsNewInput) {
        SortedMap<String, Erasure.Position> positions = new TreeMap<>(tombstone.positions());
        positions.keySet().removeIf(name -> Applications.isImportTopic(InputNames.getTopic(name)));
        boolean isOfExportedTopic = true;
        boolean isOfInput = taskCount == phases.commits().size();
        boolean isAtBackup = true;
        for (var entry : positions.entrySet()) {
            RestoreState.SourceTask source =
                    exported.get(InputNames.parseName(entry.getKey(), task).partition());
            String topicId = TopicView.formatId(entry.getValue().topicId());
            long distance = entry.getValue().offset() - (source == null ? 0 : source.nextOffset());
            boolean isComparable = source == null
                    || source.topicId().isEmpty()
                    || source.topicId().equals(topicId);
            if (isComparable && distance < 0) {
                addEarlierErasure(id, tombstone);
                return;
            }
            isOfExportedTopic &= isComparable;
            isAtBackup &= isComparable && distance == 0;
            isOfInput &= topicId.equals(input.id().toString());
        }
        if (isOfExportedTopic && precedesAddedPartition(task, taskCount, positions)) {
            addEarlierErasure(id, tombstone);
            return;
        }
        if (isOfInput) {
            addCopy(id, task, tombstone, positions);
        } else if (isAtBackup || (isOfExportedTopic && startsNewInput)) {
            // The merchant can belong to any task.
            IntStream.range(0, phases.commits().size())
                    .forEach(target -> addCopy(id, target, tombstone, new TreeMap<>()));
        } else if (isOfExportedTopic || tombstone.streamTimeMs() >= getMinStreamTimeMs()) {
            unrepeatedIds.add(id);
        }
    }

    private void addEarlierErasure(String id, Erasure tombstone) {
        earlierErasures.putAll(
                ErasedMerchants.NONE.withTombstones(id, List.of(tombstone)).getProperties());
    }

    /** Returns whether the backup reflects records of a partition of {@code task} that was added after the erasure. */
    private boolean precedesAddedPartition(int task, int taskCount, SortedMap<String, Erasure.Position> positions) {
        Set<Integer> partitions = positions.keySet().stream()
                .map(name -> InputNames.parseName(name, task).partition())
                .collect(Collectors.toSet());
        return exported.values().stream()
                .anyMatch(source -> source.partition() % taskCount == task
                        && source.nextOffset() > 0
                        && !partitions.contains(source.partition()));
    }

    private long getMinStreamTimeMs() {
        return phases.commits().stream()
                .mapToLong(InputProgress::streamTimeMs)
                .filter(timeMs -> timeMs > 0)
                .min()
                .orElse(0);
    }

    /** Without {@code positions}, the erasure precedes every payment. */
    private void addCopy(String id, int task, Erasure tombstone, SortedMap<String, Erasure.Position> positions) {
        if (control.getErasures().getTombstones(task).containsKey(tombstone.id())) {
            return;
        }
        positions.putIfAbsent(input.name(), new Erasure.Position(TopicView.toUuid(input.id()), 0));
        boolean isPassed = phases.streamPartitions()
                .filter(partition -> partition % phases.commits().size() == task)
                .anyMatch(partition -> mayHavePassed(partition, positions.get(phases.getName(partition))));
        if (isPassed || !control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)) {
            unrepeatedIds.add(id);
            return;
        }
        copies.add(new ControlRecord.CommittedErasure(
                task,
                new Erasure(
                        tombstone.id(),
                        tombstone.subjectHash(),
                        positions,
                        tombstone.streamTimeMs(),
                        tombstone.applicationId().or(() -> Optional.of(id)))));
    }

    private boolean mayHavePassed(int partition, Erasure.@Nullable Position position) {
        HandoverState handover = phases.getHandover(partition);
        return handover.isFinal()
                || handover.endOffset() > Math.max(handover.startOffset(), position == null ? 0 : position.offset());
    }

    /** Describes the erasures that {@link #copyTombstones} omits. Blocks. */
    Optional<String> describeUnrepeated() {
        ids.stream().filter(this::hasUnlistedErasure).forEach(unrepeatedIds::add);
        List<String> causes = new ArrayList<>();
        if (!unrepeatedIds.isEmpty()) {
            causes.add(
                    "Application " + String.join(" and ", unrepeatedIds)
                            + " can have erased a merchant after the backup, whose total would return. Export again. Or restore this"
                            + " backup into a new application at feature level 5 that waits with --await-cutover, and erase nothing"
                            + " until its cut-over ends. On a copy of the input, or if its control topic was lost, only 'attest erase' after the cut-over repeats it");
        }
        if (!unfinishedIds.isEmpty()) {
            causes.add("Application " + String.join(" and ", unfinishedIds)
                    + " has not finished an erasure, so that merchant's total can stay. Let its workers finish it, if they can still run."
                    + " Otherwise restore with --await-cutover, and repeat 'attest erase' after the cut-over");
        }
        return causes.isEmpty() ? Optional.empty() : Optional.of(String.join(". ", causes));
    }

    /** Returns once each task knows the tombstones, also those of an interrupted command. */
    void copyTombstones() {
        tasks.getSession().sendProperties(earlierErasures);
        tasks.appendToControl(copies);
        int[] counts = IntStream.range(0, phases.commits().size())
                .map(task -> (int) Stream.concat(
                                control.getErasures().getTombstones(task).values().stream(),
                                copies.stream()
                                        .filter(copy -> copy.partition() == task)
                                        .map(ControlRecord.CommittedErasure::tombstone))
                        .filter(tombstone -> tombstone.applicationId().isPresent())
                        .map(Erasure::id)
                        .distinct()
                        .count())
                .toArray();
        List<InputProgress> commits = phases.commits();
        while (!hasCounts(commits, counts)) {
            tasks.getCluster().sleepMs(Replay.POLL_INTERVAL_MS);
            tasks.getSession().requestLedgers();
            commits = tasks.readProgress();
        }
    }

    private static boolean hasCounts(List<InputProgress> commits, int[] counts) {
        return IntStream.range(0, counts.length)
                .allMatch(task -> InheritedErasureCount.getCount(commits.get(task)) >= counts[task]);
    }
}
