package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.snapshot.StoredChangelog;
import dev.attest.snapshot.StoredContext;
import dev.attest.snapshot.StoredErasure;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.SnapshotCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changelogs in a store that are this application's history: the current one and its predecessors. A restore uses the
 * snapshots and the tombstones of no other one.
 */
final class SnapshotLineage {
    private final DamagedLog log;
    private final SnapshotSource source;
    private final UUID currentId;
    private final String clusterId;
    private final Map<Integer, List<StoredTask>> storedByTask;
    private final List<StoredChangelog> stored;

    /** The predecessors that have snapshots, newest first. */
    private final List<StoredChangelog> predecessors = new ArrayList<>();

    /** Those of all predecessors, with or without snapshots. */
    private final Set<UUID> predecessorIds = new TreeSet<>();

    /** Whether the newest predecessor can have had successors without a snapshot, because no halt or snapshot names it. */
    private boolean mayHaveLaterPredecessor;

    /** Whether the store has changelogs that can precede the oldest of {@link #predecessors}. */
    private boolean isUndecided;

    private @Nullable List<StoredErasure> storedErasures;
    private @Nullable List<StoredContext> storedContexts;

    /** {@code isFailover} is the operator's statement, after which each task's first commit is awaited. Blocks. */
    SnapshotLineage(DamagedLog log, SnapshotSource source, boolean isFailover) {
        this.log = log;
        this.source = source;
        currentId = log.getTopicId(log.getTopics().getChangelog());
        clusterId = log.getDescription().clusterId();
        storedByTask = source.tasks().stream().collect(Collectors.groupingBy(StoredTask::partition));
        try {
            stored = StoredChangelog.readAll(source.tasks());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        selectPredecessors(isFailover);
    }

    private void selectPredecessors(boolean isFailover) {
        Set<UUID> formerIds = listFormerIds();
        Set<UUID> knownIds = new TreeSet<>(formerIds);
        knownIds.addAll(log.getControl().getReplacedChangelogs());
        filterStored(changelog -> changelog.id().equals(currentId))
                .forEach(current -> knownIds.addAll(current.predecessorIds()));
        List<StoredChangelog> others = filterStored(changelog -> !changelog.id().equals(currentId));
        UUID selectedId = source.changelogId();
        if (selectedId != null && !selectedId.equals(currentId)) {
            List<StoredChangelog> selected =
                    filterStored(changelog -> changelog.id().equals(selectedId));
            if (selected.isEmpty()) {
                throw new RefusalException("--changelog " + selectedId + " has no snapshot. The store has " + stored);
            }
            addPredecessors(selected);
        } else if (!knownIds.isEmpty()) {
            addPredecessors(filterStored(changelog -> knownIds.contains(changelog.id())));
            isUndecided |= predecessors.isEmpty() && !others.isEmpty() && others.size() == stored.size();
        } else if (selectedId == null && !others.isEmpty()) {
            inferPredecessors(others, isFailover);
        }
        mayHaveLaterPredecessor = !predecessors.isEmpty()
                && !formerIds.contains(predecessors.get(0).id())
                && others.size() == stored.size();
        predecessorIds.addAll(knownIds);
        predecessors.forEach(changelog -> predecessorIds.addAll(changelog.predecessorIds()));
        // A restore of release 0.4.0 has recorded every changelog in the store as a predecessor.
        stored.forEach(changelog -> predecessorIds.remove(changelog.id()));
        predecessors.forEach(changelog -> predecessorIds.add(changelog.id()));
        predecessorIds.addAll(formerIds);
        predecessorIds.remove(currentId);
    }

    /** Returns the changelogs that the halted tasks had before a repin, or whose snapshots they have adopted. */
    private Set<UUID> listFormerIds() {
        Set<UUID> ids = new TreeSet<>();
        for (int task : log.selectHalted(List.of())) {
            log.getRecovery(task)
                    .formerTopicIds()
                    .map(topicIds -> topicIds.get(log.getTopics().getChangelog()))
                    .ifPresent(ids::add);
            if (log.getControl().getReplacedChangelogs().isEmpty()) {
                Optional.ofNullable(SnapshotCatalog.fromCommit(log.findLastCommit(task)))
                        .flatMap(catalog -> catalog.location().sourceChangelogId())
                        .ifPresent(ids::add);
            }
        }
        ids.remove(currentId);
        return ids;
    }

    /** An application whose tasks all have their own commits is new, whatever else the store has. */
    private void inferPredecessors(List<StoredChangelog> others, boolean isFailover) {
        List<StoredChangelog> heads = StoredChangelog.listHeads(others);
        boolean mayFailOver = isFailover || others.stream().anyMatch(changelog -> changelog.isForeign(clusterId));
        for (int task : IntStream.range(0, log.getSource().getPartitionCount()).toArray()) {
            var last = mayFailOver ? MirrorRestore.waitForWorker(log, task) : log.findLastCommit(task);
            if (MirrorRestore.isWaiting(last) && heads.size() > 1) {
                isUndecided = true;
                return;
            }
            if (MirrorRestore.isWaiting(last)
                    || (last == null && log.findCause(task) != null)
                    || MirrorRestore.hasOrphanedCommits(log, task)) {
                addPredecessors(others);
                return;
            }
        }
    }

    /** Adds the newest of {@code candidates} and its predecessors, as far as each is the only one that fits. */
    private void addPredecessors(List<StoredChangelog> candidates) {
        List<StoredChangelog> heads = StoredChangelog.listHeads(candidates.stream()
                .filter(changelog -> !changelog.id().equals(currentId) && !predecessors.contains(changelog))
                .toList());
        List<StoredChangelog> fitting = heads.size() == 1
                ? heads
                : heads.stream().filter(this::canPrecede).toList();
        if (fitting.size() != 1) {
            isUndecided = !heads.isEmpty();
            return;
        }
        StoredChangelog head = fitting.get(0);
        predecessors.add(head);
        addPredecessors(filterStored(changelog -> head.predecessorIds().contains(changelog.id())));
    }

    /** Returns whether the oldest changelog so far shares a topic with {@code candidate}, or has taken over from it. */
    private boolean canPrecede(StoredChangelog candidate) {
        StoredChangelog next = predecessors.isEmpty() ? null : predecessors.get(predecessors.size() - 1);
        Collection<UUID> topicIds = next != null
                ? next.topicIds()
                : log.getDescription().topics().values().stream()
                        .map(topic -> topic.id())
                        .toList();
        return !Collections.disjoint(candidate.topicIds(), topicIds)
                || (candidate.takeoverClusterId().isPresent()
                        && candidate
                                .takeoverClusterId()
                                .equals(next != null ? next.clusterId() : Optional.of(clusterId)));
    }

    private List<StoredChangelog> filterStored(Predicate<StoredChangelog> condition) {
        return stored.stream().filter(condition).toList();
    }

    /** Returns the objects of {@code task} in each changelog of the lineage, newest first. Thread-safe. */
    List<StoredTask> listStoredTasks(int task) {
        return Stream.concat(Stream.of(currentId), predecessors.stream().map(StoredChangelog::id))
                .flatMap(id -> storedByTask.getOrDefault(task, List.of()).stream()
                        .filter(candidate -> candidate.changelogId().equals(id)))
                .toList();
    }

    /** Returns whether a later changelog than {@code changelogId}, other than the current one, has had snapshots. Thread-safe. */
    boolean hasSuccessor(UUID changelogId) {
        return predecessors.stream()
                .skip(1)
                .anyMatch(changelog -> changelog.id().equals(changelogId));
    }

    /** Throws {@link RefusalException} if {@code task}, which has no snapshot in the lineage, can have one in another changelog. */
    void requireDecided(int task) {
        if (isUndecided && source.changelogId() == null) {
            throw new RefusalException("nothing shows which snapshots in the store are those of task " + task
                    + " of this application, and not of another environment or from before a reset."
                    + describeChoice());
        }
    }

    /** Returns a sentence with the way to select another lineage, or an empty string if the store has none. Thread-safe. */
    String describeChoice() {
        return stored.size() == 1 && !isUndecided
                ? ""
                : " Pass --changelog with the ID of this application's last changelog, one of " + stored;
    }

    /** Throws {@link RefusalException} unless the lineage may continue in place. */
    void requireNoTakeover(UUID changelogId) {
        for (StoredChangelog changelog :
                filterStored(candidate -> candidate.id().equals(changelogId))) {
            if (source.changelogId() == null
                    && !hasSuccessor(changelogId)
                    && changelog
                            .takeoverClusterId()
                            .filter(id -> !id.equals(clusterId))
                            .isPresent()) {
                throw new RefusalException("the application has failed over to the Kafka cluster "
                        + changelog.takeoverClusterId().get()
                        + ". To return to this cluster, fail back (docs/regions.md). If that was a drill, pass --changelog "
                        + changelogId);
            }
        }
    }

    /** Returns the newest changelogs of other clusters that are outside the lineage. */
    List<StoredChangelog> listForeignHeads() {
        return StoredChangelog.listHeads(stored).stream()
                .filter(head -> head.isForeign(clusterId) && !predecessors.contains(head))
                .toList();
    }

    /** Returns whether the application has failed over to this cluster, and not away from it afterwards. */
    boolean hasFailedOver() {
        return predecessors.stream().anyMatch(changelog -> changelog.isForeign(clusterId))
                && stored.stream()
                        .noneMatch(changelog -> changelog.predecessorIds().contains(currentId));
    }

    /** Adds the loss of a failover from snapshots that are not those of the application's last cluster. */
    void addStaleStoreLoss() {
        predecessors.stream()
                .limit(1)
                .filter(head -> !head.isForeign(clusterId)
                        || head.takeoverClusterId()
                                .filter(id -> !id.equals(clusterId))
                                .isPresent())
                .forEach(head -> log.addLoss(
                        Loss.Kind.MISSING_IMPORTS,
                        Loss.ALL_TASKS,
                        /* isAccepted= */ false,
                        "the newest snapshots are of changelog " + head.id() + ", which "
                                + (head.isForeign(clusterId) ? "has already failed over" : "was on this cluster")
                                + ". They lack the imports and erasures of the cluster that has run since. Copy that"
                                + " cluster's store to this one, or select other snapshots with --changelog"));
    }

    /** Adds the steps that must precede the adoption of a snapshot by each of the halted or waiting {@code tasks}. */
    void addSteps(List<Integer> tasks) {
        listReplacedIds().stream()
                .filter(id -> !log.getControl().getReplacedChangelogs().contains(id))
                .forEach(id -> log.addAppend(
                        "let the workers set aside their copies of the former changelog " + id,
                        new ControlRecord.ReplacedChangelog(id)));
        addTombstones(log, listErasures(), tasks);
        if (mayHaveLaterPredecessor) {
            listUnplacedSuccessors(predecessors.get(0))
                    .forEach(id -> log.addLoss(
                            Loss.Kind.INCOMPLETE_STATE,
                            Loss.ALL_TASKS,
                            /* isAccepted= */ false,
                            "the erasures of changelog " + id
                                    + " are not repeated, because they are in other topics, and no takeover is"
                                    + " recorded. That is right if a takeover was withdrawn. If an input was recreated instead, erase those"
                                    + " subjects again"));
        }
    }

    /** Returns the stored tombstones of the lineage. Blocks. */
    List<StoredErasure> listErasures() {
        Set<UUID> ids = listReplacedIds();
        return readErasures().stream()
                .filter(erasure -> erasure.changelogId().equals(currentId) || ids.contains(erasure.changelogId()))
                .toList();
    }

    /** Returns all predecessors, with or without snapshots. Blocks. */
    Set<UUID> listReplacedIds() {
        // A command that is repeated after the first of these records derives the others from it.
        Set<UUID> ids = new LinkedHashSet<>();
        predecessors.forEach(changelog -> ids.add(changelog.id()));
        ids.addAll(predecessorIds);
        if (mayHaveLaterPredecessor) {
            ids.addAll(listSuccessorsWithoutSnapshots(predecessors.get(0)));
        }
        return ids;
    }

    /** Returns the changelogs that have replaced {@code head}, and those in between, unless their takeover was withdrawn. Blocks. */
    private Set<UUID> listSuccessorsWithoutSnapshots(StoredChangelog head) {
        Set<UUID> withdrawnIds = listWithdrawnIds();
        return streamSuccessors(head)
                .filter(successor -> !withdrawnIds.contains(successor.getKey()))
                .flatMap(successor -> Stream.concat(Stream.of(successor.getKey()), successor.getValue().stream()))
                .filter(id -> !id.equals(currentId) && hasNoSnapshot(id))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns each changelog without a snapshot that has replaced {@code head}, with all that it has replaced. */
    private Stream<Map.Entry<UUID, List<UUID>>> streamSuccessors(StoredChangelog head) {
        return Stream.concat(
                        readErasures().stream()
                                .map(erasure -> Map.entry(erasure.changelogId(), erasure.replacedChangelogs())),
                        readContexts().stream()
                                .map(context -> Map.entry(context.changelogId(), context.replacedChangelogs())))
                .filter(successor -> successor.getValue().contains(head.id()) && hasNoSnapshot(successor.getKey()));
    }

    /**
     * Returns the successors of the newest predecessor whose takeover was withdrawn: those on another cluster than its own and the
     * one that has taken over, and those that this takeover has recorded. Blocks.
     */
    Set<UUID> listWithdrawnIds() {
        if (predecessors.isEmpty()) {
            return Set.of();
        }
        StoredChangelog head = predecessors.get(0);
        Set<UUID> ids = new TreeSet<>(listUnplacedSuccessors(head));
        readContexts().stream()
                .filter(context -> head.isForeign(context.clusterId())
                        && !head.takeoverClusterId().equals(Optional.of(context.clusterId())))
                .forEach(context -> ids.add(context.changelogId()));
        ids.addAll(head.withdrawnIds());
        ids.retainAll(streamSuccessors(head).map(Map.Entry::getKey).collect(Collectors.toSet()));
        ids.remove(currentId);
        return ids;
    }

    /** Release 0.4.0 stores no context. Without a takeover, its erasures in unknown topics are most likely of a withdrawn one. */
    private Set<UUID> listUnplacedSuccessors(StoredChangelog head) {
        Set<UUID> topicIds = new HashSet<>(head.topicIds());
        log.getDescription().topics().values().forEach(topic -> topicIds.add(topic.id()));
        return readErasures().stream()
                .filter(erasure -> head.takeoverClusterId().isEmpty()
                        && erasure.replacedChangelogs().contains(head.id())
                        && hasNoSnapshot(erasure.changelogId())
                        && !predecessorIds.contains(erasure.changelogId())
                        && readContexts().stream()
                                .noneMatch(context -> context.changelogId().equals(erasure.changelogId()))
                        && erasure.tombstone().positions().values().stream()
                                .noneMatch(position -> topicIds.contains(position.topicId())))
                .map(StoredErasure::changelogId)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private List<StoredContext> readContexts() {
        try {
            if (storedContexts == null) {
                storedContexts =
                        StoredContext.readLatest(source.store(), log.getTopics().applicationId());
            }
            return storedContexts;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasNoSnapshot(UUID changelogId) {
        return stored.stream().noneMatch(changelog -> changelog.id().equals(changelogId));
    }

    private List<StoredErasure> readErasures() {
        try {
            if (storedErasures == null) {
                storedErasures =
                        StoredErasure.readAll(source.store(), log.getTopics().applicationId());
            }
            return storedErasures;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds a step that copies those {@code erasures} of {@code tasks} that the control topic lacks. */
    static void addTombstones(DamagedLog log, List<StoredErasure> erasures, List<Integer> tasks) {
        Set<Integer> partitions = Set.copyOf(tasks);
        Set<UUID> topicIds = log.getDescription().topics().values().stream()
                .map(topic -> topic.id())
                .collect(Collectors.toSet());
        List<StoredErasure> missing = StoredErasure.selectDistinct(
                        erasures,
                        tombstone -> tombstone.positions().values().stream()
                                .anyMatch(position -> topicIds.contains(position.topicId())))
                .stream()
                .filter(erasure -> partitions.contains(erasure.partition())
                        && !log.getControl()
                                .getErasures()
                                .getTombstones(erasure.partition())
                                .containsKey(erasure.tombstone().id()))
                .toList();
        if (!missing.isEmpty()) {
            log.addStep(
                    "copy " + missing.size() + " erasure(s) from the store to the control topic",
                    () -> missing.stream()
                            .map(erasure -> log.getControlWriter()
                                    .append(new ControlRecord.CommittedErasure(
                                            erasure.partition(), erasure.tombstone())))
                            .toList()
                            .forEach(log::readBack));
        }
    }
}
