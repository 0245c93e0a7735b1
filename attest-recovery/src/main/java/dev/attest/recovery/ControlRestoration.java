package dev.attest.recovery;

import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.log.OffsetRange;
import dev.attest.recovery.CopySource.Copy;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives from the tasks' commits what a lost control topic has held. */
final class ControlRestoration {
    private ControlRestoration() {}

    static void restoreRecords(DamagedLog log) {
        ChangelogSource source = log.getSource();
        List<Copy> states = IntStream.range(0, source.getPartitionCount())
                .boxed()
                .flatMap(task -> Stream.ofNullable(log.findLastCommit(task))
                        .map(last -> new Copy(source.getIdentity(task), last, listCommittedStores(source, task))))
                .toList();
        restoreFeatureLevel(log, states.stream().map(Copy::commit).toList());
        if (states.isEmpty()) {
            return;
        }
        // An older release can have changed the definitions since.
        if (states.stream().map(Copy::commit).noneMatch(ControlAttributes::hasStaleDefinitions)) {
            var unused = new StateContext(log, states, ResultPolicy.EXACT).restoreHistory();
        }
        RecordedStores stores = new RecordedStores(log, states, ResultPolicy.EXACT);
        stores.addTombstones(states);
        ChangelogSuccession.restoreRecords(log, stores);
    }

    /** Restores the level of the state at {@code commit} if the changelog, from which a repin restores it, was lost too. */
    static void restoreFeatureLevel(DamagedLog log, int task, CommitHeader commit) {
        if (log.followsLostControlTopic(task)) {
            restoreFeatureLevel(log, List.of(commit));
        }
    }

    /** Restores the level of the last commits if the control topic has lost only its record of that level. */
    static void restoreLostLevel(DamagedLog log) {
        FeatureLevel level = log.getControl().getFeatureLevel();
        List<CommitHeader> later = IntStream.range(
                        0, level == FeatureLevel.LATEST ? 0 : log.getSource().getPartitionCount())
                .mapToObj(log::findLastCommit)
                .filter(last -> last != null && ControlAttributes.getLevelNumber(last) > level.getNumber())
                .toList();
        if (!later.isEmpty()) {
            restoreFeatureLevel(log, later);
        }
    }

    /** The level must never decrease. A leader heartbeat of version 2 would outrank every later one of version 1. */
    private static void restoreFeatureLevel(DamagedLog log, List<CommitHeader> lastCommits) {
        int number = IntStream.concat(
                        lastCommits.stream().mapToInt(ControlAttributes::getLevelNumber),
                        log.getControl().getRecentLeaderHeartbeats().stream()
                                .mapToInt(leaderHeartbeat ->
                                        leaderHeartbeat.value().payload()[0]))
                .max()
                .orElse(0);
        if (number < log.getControl().getFeatureLevel().getNumber()) {
            return;
        }
        // A hold of a lower level would refuse a worker that starts between the two steps.
        if (number > log.getControl().getFeatureLevel().getNumber()) {
            ControlRecord level = new ControlRecord.Level(FeatureLevel.fromNumber(number));
            log.addAppend("restore feature level " + number, level);
        }
        // The hold and the absent workers of older releases were lost, and a raised level cannot be lowered.
        // Below the minimum level, a starting worker looks for older ones itself.
        if (number >= FeatureLevel.MINIMUM.getNumber()
                && number < FeatureLevel.LATEST.getNumber()
                && !log.getControl().isLevelHeld()) {
            log.addAppend(
                    "hold the feature level. Run 'attest upgrade release' once all workers have this release",
                    new ControlRecord.LevelHold());
        }
    }

    /** Without these windows, the next worker could pin a shorter one. */
    static Stream<StoreDefinition> streamCommittedStores(DamagedLog log) {
        return IntStream.range(0, log.getSource().getPartitionCount())
                .boxed()
                .flatMap(partition -> listCommittedStores(log.getSource(), partition).stream());
    }

    static List<StoreDefinition> listCommittedStores(ChangelogSource source, int partition) {
        return listCommittedStores(source, partition, store -> !store.isInternal());
    }

    /** An operator's commits of positions name no store. */
    static List<StoreDefinition> listCommittedStores(
            ChangelogSource source, int partition, Predicate<StoreDefinition> isSelected) {
        OffsetRange range = source.getOffsets(partition);
        List<StoreDefinition> stores = new ArrayList<>();
        long startOffset = range.end();
        for (long span = 16; stores.isEmpty() && startOffset > range.start(); span *= 16) {
            startOffset = Math.max(range.start(), range.end() - span);
            source.readCommits(partition, startOffset, 0, ChangelogSource.UnreadableRecords.SKIP, commit -> {
                if (!commit.record().listStores().isEmpty()) {
                    stores.clear();
                    stores.addAll(commit.record().listStores());
                }
            });
        }
        return stores.stream().filter(isSelected).toList();
    }

    /** The claims were lost with the control topic, so no later owner would fence their sessions. */
    static void fenceAllSessions(DamagedLog log) {
        List<UUID> sessionIds = log.getEnvironment().listTransactionalIds().stream()
                .flatMap(id -> log.getTopics().findSessionId(id).stream())
                .toList();
        log.addStep(
                "fence " + sessionIds.size() + " session(s)",
                () -> sessionIds.stream()
                        .map(log.getWritingLog()::fence)
                        .toList()
                        .forEach(fence -> log.waitForResult("the fence of a session", fence)));
    }
}
