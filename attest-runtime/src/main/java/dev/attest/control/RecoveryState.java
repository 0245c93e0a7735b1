package dev.attest.control;

import dev.attest.store.InputPosition;
import dev.attest.store.RebuildStart;
import dev.attest.store.Timeline;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What the recovery of a halted task has established so far. It is part of the halt, and ends with it.
 *
 * @param stateSource empty until a step has started to commit for the task
 * @param reseedStart the rebuild start of a reseed, by which a repeated command recognises that commit
 * @param lostImports the positions of the disks that have {@link HaltNote#IMPORT_ON_DISK}
 * @param formerTopicIds the topic IDs that a repin has replaced, as far as they are known. Empty without a repin
 * @param lostResults the findings of the audit whose evidence the changelog no longer has
 * @param moveParent the hash of the commit that the move of {@link HaltNote#MOVED} follows. While that is the last one, the
 *     move has not happened
 */
public record RecoveryState(
        List<HaltNote> notes,
        Optional<StateSource> stateSource,
        Optional<RebuildStart> reseedStart,
        List<InputPosition> lostImports,
        Optional<SortedMap<String, UUID>> formerTopicIds,
        List<HaltCause.LostResults> lostResults,
        Optional<RewindCommit> rewind,
        Optional<String> moveParent,
        Optional<LossLedger> ledger) {
    public static final RecoveryState EMPTY = new RecoveryState(
            List.of(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            Optional.empty(),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());

    /** The commit with the rebuild start {@code start} has the state that preceded the changelog offset {@code endOffset}. */
    public record RewindCommit(RebuildStart start, long endOffset) {}

    /**
     * The commit whose state the log has. An operator's commits add sequence numbers and replace positions and topic
     * IDs, but give no results.
     *
     * @param changelogId the topic in which {@code sequence} counts; a recreated changelog starts at 1 again
     * @param offsets the commit's positions, without those of former topics
     * @param topicIds the topic in which each of {@code offsets} counts, if known
     */
    public record StateSource(
            long sequence,
            String hash,
            UUID changelogId,
            long claimOffset,
            long rebuildSequence,
            SortedMap<String, Long> offsets,
            SortedMap<String, UUID> topicIds,
            Optional<Timeline> timeline,
            Optional<UUID> sessionId) {}

    public RecoveryState withNotes(Collection<HaltNote> added, Collection<HaltNote> removed) {
        List<HaltNote> next = Stream.of(HaltNote.values())
                .filter(note -> !removed.contains(note) && (added.contains(note) || notes.contains(note)))
                .toList();
        return new RecoveryState(
                next, stateSource, reseedStart, lostImports, formerTopicIds, lostResults, rewind, moveParent, ledger);
    }

    public RecoveryState withStateSource(StateSource source) {
        return new RecoveryState(
                notes,
                Optional.of(source),
                reseedStart,
                lostImports,
                formerTopicIds,
                lostResults,
                rewind,
                moveParent,
                ledger);
    }

    public RecoveryState withReseedStart(RebuildStart start) {
        return new RecoveryState(
                notes,
                stateSource,
                Optional.of(start),
                lostImports,
                formerTopicIds,
                lostResults,
                rewind,
                moveParent,
                ledger);
    }

    /** Also sets {@link HaltNote#IMPORT_ON_DISK}. */
    public RecoveryState withLostImport(InputPosition position) {
        List<InputPosition> positions = Stream.concat(lostImports.stream(), Stream.of(position))
                .distinct()
                .toList();
        return new RecoveryState(
                        notes,
                        stateSource,
                        reseedStart,
                        positions,
                        formerTopicIds,
                        lostResults,
                        rewind,
                        moveParent,
                        ledger)
                .withNotes(List.of(HaltNote.IMPORT_ON_DISK), List.of());
    }

    public RecoveryState withFormerTopicIds(Map<String, UUID> ids) {
        return new RecoveryState(
                notes,
                stateSource,
                reseedStart,
                lostImports,
                Optional.of(new TreeMap<>(ids)),
                lostResults,
                rewind,
                moveParent,
                ledger);
    }

    public RecoveryState withLostResults(List<HaltCause.LostResults> losses) {
        return new RecoveryState(
                notes, stateSource, reseedStart, lostImports, formerTopicIds, losses, rewind, moveParent, ledger);
    }

    public RecoveryState withRewind(RewindCommit commit) {
        return new RecoveryState(
                notes,
                stateSource,
                reseedStart,
                lostImports,
                formerTopicIds,
                lostResults,
                Optional.of(commit),
                moveParent,
                ledger);
    }

    /** Also sets {@link HaltNote#MOVED}. */
    public RecoveryState withMoveParent(String hash) {
        return new RecoveryState(
                        notes,
                        stateSource,
                        reseedStart,
                        lostImports,
                        formerTopicIds,
                        lostResults,
                        rewind,
                        Optional.of(hash),
                        ledger)
                .withNotes(List.of(HaltNote.MOVED), List.of());
    }

    public LossLedger getLedger() {
        return ledger.orElse(LossLedger.EMPTY);
    }

    public RecoveryState withLedger(LossLedger value) {
        return new RecoveryState(
                notes,
                stateSource,
                reseedStart,
                lostImports,
                formerTopicIds,
                lostResults,
                rewind,
                moveParent,
                Optional.of(value).filter(present -> !present.equals(LossLedger.EMPTY)));
    }
}
