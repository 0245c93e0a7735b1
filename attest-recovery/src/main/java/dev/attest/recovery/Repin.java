package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import dev.attest.control.Identities;
import dev.attest.control.InputGrowth;
import dev.attest.control.RecoveryState;
import dev.attest.log.LogDescription;
import dev.attest.plan.RefusalException;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Accepts the topics as they are now. The identity records change last: until then no worker runs, so an interrupted
 * repin can be repeated.
 */
public final class Repin {
    private static final String MIRRORED_REASON = "the changelog was recreated with copies of its records";

    private Repin() {}

    /** Returns how the log differs from its identity records. */
    static List<String> listLogChanges(DamagedLog log) {
        if (log.getControl().getIdentities().isEmpty()) {
            return List.of(log.getTopics().getControl().topic() + " has no identity record");
        }
        return Stream.concat(
                        listMissingTopics(log).stream().map(topic -> "topic " + topic + " does not exist"),
                        log.getControl().getIdentities().stream()
                                .map(pinned -> Identities.findLogChange(pinned, log.getActualIdentity())))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    static List<String> listMissingTopics(DamagedLog log) {
        return log.getTopics().listAll().stream()
                .filter(topic -> !log.getDescription().topics().containsKey(topic))
                .toList();
    }

    /** Until the repin, no action can tell which topics the positions belong to. */
    static void requirePinned(DamagedLog log) {
        List<String> changes = listLogChanges(log);
        if (!changes.isEmpty()) {
            throw new RefusalException("run 'attest recover repin' first: " + changes);
        }
    }

    public static void replaceIdentity(DamagedLog log) {
        findGrownImportTopic(log).ifPresent(fault -> {
            throw new RefusalException(fault);
        });
        if (listLogChanges(log).isEmpty()) {
            return;
        }
        if (!listMissingTopics(log).isEmpty()) {
            throw new RefusalException("create these topics first: " + listMissingTopics(log)
                    + ". To create the application's own topics, start one worker and stop it");
        }

        List<Identity> pinned = log.getControl().getIdentities();
        findRefusal(log).ifPresent(refusal -> {
            throw new RefusalException(refusal);
        });
        log.getEnvironment().requireStoppedWorkers();
        if (pinned.isEmpty()) {
            ControlRestoration.fenceAllSessions(log);
            ControlRestoration.restoreRecords(log);
            HaltCopies.restoreHalts(log);
        }
        log.addNextAction(Repin::haltChangedTasks);
    }

    /** Follows the restoration of the definitions, which tell the inputs that a rollback has removed. */
    private static void haltChangedTasks(DamagedLog log) {
        List<Identity> pinned = log.getControl().getIdentities();
        Identity actual = log.getActualIdentity();
        int taskCount = log.getSource().getPartitionCount();
        Map<String, UUID> formerIds = getFormerIds(pinned, actual);
        boolean isSameCluster = !pinned.isEmpty()
                && pinned.stream().allMatch(identity -> identity.clusterId().equals(actual.clusterId()));
        List<Integer> halted = IntStream.range(0, taskCount)
                .filter(partition -> planHalt(log, partition, formerIds, isSameCluster))
                .boxed()
                .toList();
        // Only a halted task can be fenced, and a new commit would hide its torn transaction.
        log.addNextAction(unused -> CompleteTransaction.endHangingTransactions(log, halted));
        log.addNextAction(unused -> CompleteTransaction.repairTears(log, halted));
        log.addNextAction(unused -> {
            halted.forEach(partition -> invalidatePositions(log, partition, formerIds, isSameCluster));
            if (pinned.isEmpty()) {
                LaterResults.haltTasks(log);
            }
            writeIdentity(
                    log,
                    "pin the current topics " + actual.topics().keySet(),
                    pinned.isEmpty() ? ControlRestoration.streamCommittedStores(log) : streamPinnedStores(log));
        });
    }

    /** Returns why a changed partition count rules out a repin, and what to do instead. */
    static Optional<String> findRefusal(DamagedLog log) {
        if (!listMissingTopics(log).isEmpty()) {
            return Optional.empty();
        }
        String changelog = log.getTopics().getChangelog();
        Set<String> resized = listChangedTopics(
                log.getControl().getIdentities(), log.getActualIdentity(), PinnedTopic::partitionCount);
        resized.removeIf(topic -> !topic.equals(changelog)
                && listLastCommits(log).stream()
                        .flatMap(Optional::stream)
                        .noneMatch(last -> last.progress().positions().containsKey(topic)));
        if (resized.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                "the partition count of " + resized + " has changed"
                        + (resized.equals(Set.of(changelog))
                                ? ". Stop every worker with SIGTERM. If the disks hold every task's last commit, delete the changelog and follow docs/runbook.md for a deleted changelog"
                                : ", so keys can have moved away from their state. Increase an input's count to a multiple of "
                                        + log.getSource().getPartitionCount()
                                        + ", as docs/operations.md describes under 'More input partitions'. Or start a new application ID, and fill it with 'attest import'"));
    }

    private static List<Optional<CommitHeader>> listLastCommits(DamagedLog log) {
        return IntStream.range(0, log.getSource().getPartitionCount())
                .mapToObj(partition -> Optional.ofNullable(log.findLastCommit(partition)))
                .toList();
    }

    /** Lets workers with a shorter window join. The next worker that starts pins its own window. */
    public static void unpinWindows(DamagedLog log) {
        requirePinned(log);
        writeIdentity(
                log,
                "permit shorter windows, which expire entries for good",
                streamPinnedStores(log).map(store -> new StoreDefinition(store.name(), store.kind(), 0)));
    }

    /** Returns by name the inputs with more partitions than an operator has accepted, or than there are tasks. */
    private static SortedMap<String, LogDescription.Topic> listGrownInputs(DamagedLog log) {
        Agreement agreement = log.getControl().getAgreement();
        SortedMap<String, LogDescription.Topic> grown = new TreeMap<>();
        log.getActualIdentity().topics().forEach((name, pinned) -> {
            LogDescription.Topic topic =
                    Objects.requireNonNull(log.getDescription().topics().get(name));
            if (agreement != null
                    && agreement.getDefinition().isOnlyInput(name)
                    && !isImportTopic(log, name)
                    && topic.getPartitionCount() > pinned.partitionCount()) {
                grown.put(name, topic);
            }
        });
        return grown;
    }

    private static boolean isImportTopic(DamagedLog log, String topic) {
        TaskImports imports = TaskImports.findImports(log, 0, InputProgress.INITIAL);
        return imports != null && imports.partition().topic().equals(topic);
    }

    /** Returns the workers' fault if the import topic has grown, which no operator can accept. */
    static Optional<String> findGrownImportTopic(DamagedLog log) {
        int taskCount = log.getSource().getPartitionCount();
        return log.getTopics().outputs().stream()
                .filter(topic -> log.getPartitionCount(topic) > taskCount && isImportTopic(log, topic))
                .map(topic -> InputGrowth.describeManagedCount(topic, log.getPartitionCount(topic), taskCount))
                .findFirst();
    }

    /** Returns why the workers do not read the partitions that were added to the inputs. */
    static List<String> listGrowthObjections(DamagedLog log) {
        return listGrownInputs(log).entrySet().stream()
                .map(input -> InputGrowth.findObjection(
                        input.getKey(), input.getValue(), log.getSource().getPartitionCount(), log.getControl()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Lets the tasks read the added partitions of each input, on the operator's statement that no key has left its task. */
    public static void acceptGrowth(DamagedLog log) {
        requirePinned(log);
        SortedMap<String, LogDescription.Topic> grown = listGrownInputs(log);
        if (grown.isEmpty()) {
            return;
        }
        log.getEnvironment().requireStoppedWorkers();
        Identity actual = log.getActualIdentity();
        SortedMap<String, PinnedTopic> topics = new TreeMap<>(actual.topics());
        grown.forEach((name, topic) -> topics.put(name, new PinnedTopic(topic.id(), topic.getPartitionCount())));
        writeIdentity(
                log,
                "let the tasks read the added partitions of " + grown.keySet() + ", whatever their keys",
                new Identity(actual.clusterId(), topics, actual.stores()),
                streamPinnedStores(log));
    }

    static Stream<StoreDefinition> streamPinnedStores(DamagedLog log) {
        return log.getControl().getIdentities().stream().flatMap(identity -> identity.stores().values().stream());
    }

    /** Replaces the identity records by one that has the current topics and each store's longest window. */
    private static void writeIdentity(DamagedLog log, String description, Stream<StoreDefinition> definitions) {
        writeIdentity(log, description, log.getActualIdentity(), definitions);
    }

    private static void writeIdentity(
            DamagedLog log, String description, Identity actual, Stream<StoreDefinition> definitions) {
        List<Identity> pinned = log.getControl().getIdentities();
        Identity replacement =
                new Identity(actual.clusterId(), actual.topics(), StateContext.selectLongestWindows(definitions));
        log.addStep(description, () -> {
            log.readBack(log.getControlWriter().append(replacement));
            pinned.stream()
                    .filter(identity -> !identity.equals(replacement))
                    .forEach(identity -> log.readBack(log.getControlWriter().appendTombstone(identity)));
        });
    }

    private static Set<String> listChangedTopics(
            List<Identity> pinned, Identity actual, Function<PinnedTopic, Object> property) {
        return pinned.stream()
                .flatMap(identity -> identity.topics().entrySet().stream())
                .filter(entry -> !property.apply(entry.getValue())
                        .equals(property.apply(
                                Objects.requireNonNull(actual.topics().get(entry.getKey())))))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** An interrupted repin can have left its identity record beside the older ones. */
    private static Map<String, UUID> getFormerIds(List<Identity> pinned, Identity actual) {
        Map<String, UUID> ids = new TreeMap<>();
        for (Identity identity : pinned) {
            identity.topics()
                    .forEach((name, topic) -> ids.merge(
                            name,
                            topic.id(),
                            (first, second) -> first.equals(Objects.requireNonNull(
                                                    actual.topics().get(name))
                                            .id())
                                    ? second
                                    : first));
        }
        return ids;
    }

    /** Returns whether the task must halt. */
    private static boolean planHalt(DamagedLog log, int partition, Map<String, UUID> formerIds, boolean isSameCluster) {
        String changelog = log.getTopics().getChangelog();
        CommitHeader last = log.findLastCommit(partition);
        InputProgress progress =
                last == null ? InputProgress.INITIAL : markPositions(log, last, formerIds, isSameCluster);
        if (isSameCluster || (last != null && hasCurrentId(log, last))) {
            DeletedTopics.addLosses(log, partition, last, formerIds);
        }
        String reason;
        HaltCause cause = new HaltCause.Unspecified();
        boolean isRecreated = formerIds.containsKey(changelog)
                ? !log.getTopicId(changelog).equals(formerIds.get(changelog))
                : last != null && isMirrored(log, partition, last);
        if (isRecreated || isHaltedAsMirror(log, partition)) {
            cause = last == null ? new HaltCause.BrokenChain() : new HaltCause.MirroredChangelog();
            reason = (last == null ? "the changelog was recreated" : MIRRORED_REASON)
                    + ". Reseed the task from a disk, then resume it";
        } else if (progress.positions().values().stream().anyMatch(FormerPositions::isUndecided)) {
            reason = "an input position is of another or an unknown topic ID. Move the task's input, then resume it";
        } else if (progress.positions().values().stream().anyMatch(FormerPositions::isFormer)) {
            reason = "an input was recreated and will be read from its start. Resume the task, or move its input first";
        } else if (last == null
                && (log.getControl().getTask(partition).halt() != null
                        // The new identity record would bypass the workers' checks of a first start and of lost
                        // commits.
                        || LostCommits.mayHaveLaterResults(log, partition)
                        || formerIds.isEmpty())) {
            reason = "the changelog has lost every commit. Reseed the task from a disk, then resume it";
        } else {
            reason = TaskImports.describeStaleHandover(log, partition, progress, formerIds);
        }
        if (reason == null) {
            return false;
        }
        // The task has not run since an earlier repin's halt, so its disks still have the IDs of that one.
        var ids = log.getRecovery(partition).formerTopicIds().orElse(new TreeMap<>(formerIds));
        Set<HaltNote> notes = isRecreated
                ? EnumSet.of(HaltNote.DIVERGED, HaltNote.IMPORT_ON_DISK)
                : EnumSet.of(
                        HaltNote.DIVERGED,
                        HaltNote.UNVERIFIED,
                        HaltNote.UNTRUNCATED,
                        HaltNote.IMPORT_ON_DISK,
                        HaltNote.UNORDERED);
        notes.addAll(EnumSet.of(HaltNote.REPLACED, HaltNote.OTHER_OUTPUT, HaltNote.IMPORTS_RESET));
        notes.removeIf(note -> !log.hasNote(partition, note));
        RecoveryState earlier = log.getRecovery(partition);
        // The state source ends with its changelog.
        var state = new RecoveryState(
                List.copyOf(notes),
                earlier.stateSource().filter(source -> !isRecreated),
                Optional.empty(),
                earlier.lostImports(),
                Optional.of(ids),
                Stream.concat(earlier.lostResults().stream(), ResultRewrite.streamCause(log, partition))
                        .distinct()
                        .toList(),
                earlier.rewind().filter(commit -> !isRecreated),
                Optional.empty(),
                earlier.ledger());
        ControlRecord halt = new ControlRecord.Halt(partition, reason, cause, state);
        log.addAppend("halt task " + partition + ": " + reason, halt);
        return true;
    }

    /** An old position means nothing in a new topic, even if it is inside its range. A mirrored changelog has them too. */
    private static void invalidatePositions(
            DamagedLog log, int partition, Map<String, UUID> formerIds, boolean isSameCluster) {
        CommitHeader parent = log.findFinalCommit(partition);
        // A commit with a schema has topic IDs, by which the reseed marks its positions.
        if (parent != null && log.describeMissingSchema(partition) == null) {
            MoveInput.commitProgress(
                    log, partition, parent, markPositions(log, parent, formerIds, isSameCluster), () -> {});
        }
    }

    /** Without an identity record, a current topic ID shows the cluster, because none occurs on two. */
    private static InputProgress markPositions(
            DamagedLog log, CommitHeader commit, Map<String, UUID> formerIds, boolean isSameCluster) {
        return FormerPositions.markPositions(
                log,
                commit.progress(),
                formerIds::get,
                isSameCluster || (formerIds.isEmpty() && hasCurrentId(log, commit)));
    }

    static boolean hasCurrentId(DamagedLog log, CommitHeader commit) {
        return commit.progress().topicIds().entrySet().stream()
                .anyMatch(entry -> !log.isDeleted(entry.getKey())
                        && log.getTopicId(entry.getKey()).equals(entry.getValue()));
    }

    /** Recognises a mirrored changelog without an identity record. A wrong verdict of true only costs a reseed. */
    private static boolean isMirrored(DamagedLog log, int partition, CommitHeader last) {
        if (!last.progress().topicIds().isEmpty()) {
            return !hasCurrentId(log, last);
        }
        // Format version 1 has no topic IDs. An original's last commit is followed by its transaction marker, which is
        // no record.
        long offset = Objects.requireNonNull(
                        log.getSource().findLastCommit(partition, 0, ChangelogSource.UnreadableRecords.SKIP))
                .offset();
        long endOffset = log.getSource().getOffsets(partition).end();
        return SummaryReader.countRecords(
                                log,
                                new TopicPartition(log.getTopics().getChangelog(), partition),
                                offset,
                                endOffset,
                                Integer.MAX_VALUE)
                        == endOffset - offset
                || !log.canRebuild(partition);
    }

    /** Returns whether the task's commits are mirrored ones, which can name offsets of the former changelog. */
    static boolean needsReseed(DamagedLog log, int partition) {
        return isHaltedAsMirror(log, partition)
                || log.getControl().getIdentities().stream()
                        .noneMatch(identity -> Objects.equals(
                                identity.topics().get(log.getTopics().getChangelog()),
                                log.getActualIdentity()
                                        .topics()
                                        .get(log.getTopics().getChangelog())));
    }

    private static boolean isHaltedAsMirror(DamagedLog log, int partition) {
        return hasMirrorHalt(log, partition) && !log.hasNote(partition, HaltNote.RESEEDED);
    }

    /** Returns whether a repin has found mirrored commits, even if a reseed has followed. */
    static boolean hasMirrorHalt(DamagedLog log, int partition) {
        return log.findCause(partition) instanceof HaltCause.MirroredChangelog;
    }

    /** A mirrored commit names offsets of the former changelog, at which an owner would truncate this one. */
    static void requireOwnOffsets(DamagedLog log, int partition) {
        if (needsReseed(log, partition)) {
            throw new RefusalException(
                    "the commits of task " + partition + " can name offsets of the former changelog. Reseed it first");
        }
    }
}
