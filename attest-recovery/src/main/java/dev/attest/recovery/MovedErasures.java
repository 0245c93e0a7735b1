package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.RecoveryState.StateSource;
import dev.attest.log.InputNames;
import dev.attest.program.Erasure;
import dev.attest.snapshot.RecordTail;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Gives the tombstones that one task's state lacks their positions in the topics to which a {@link PositionPlan} moves its inputs. */
final class MovedErasures {
    /** How a topic relates to the one that it replaces. */
    private enum Successor {
        SAME_OFFSETS,
        MIRROR,
        NEW_TOPIC
    }

    private final DamagedLog log;
    private final int task;
    private final ResultPolicy policy;
    private final Map<String, Successor> moves = new TreeMap<>();
    private final Map<UUID, Erasure> moved = new LinkedHashMap<>();

    private @Nullable Map<UUID, List<StoredErasure>> stored;

    MovedErasures(DamagedLog log, int task, ResultPolicy policy) {
        this.log = log;
        this.task = task;
        this.policy = policy;
    }

    /** Ignores a move within one topic. */
    void recordMove(String name, InputPosition position, InputPosition target, boolean keepsOffsets) {
        if (FormerPositions.isFormer(position)) {
            boolean isAtStart = target.offset()
                    <= InputProbe.getOffsets(log, InputNames.parseName(name, task))
                            .start();
            moves.put(
                    name,
                    keepsOffsets
                            ? Successor.SAME_OFFSETS
                            : isAtStart && !FormerPositions.isUndecided(position)
                                    ? Successor.NEW_TOPIC
                                    : Successor.MIRROR);
        }
    }

    /**
     * Adds the step that replaces the tombstones. Blocks.
     *
     * @param source the state's progress in the former topics
     * @param target its progress in the current ones
     */
    void addStep(InputProgress source, InputProgress target) {
        moves.forEach((name, successor) -> moveTombstones(name, successor, source, target));
        if (!moved.isEmpty()) {
            log.addStep(
                    "give " + moved.size() + " erasure(s) of task " + task + " their positions in the current topics",
                    () -> moved.values().stream()
                            .map(tombstone ->
                                    log.getControlWriter().append(new ControlRecord.CommittedErasure(task, tombstone)))
                            .toList()
                            .forEach(log::readBack));
        }
    }

    private void moveTombstones(String name, Successor successor, InputProgress source, InputProgress target) {
        TopicPartition input = InputNames.parseName(name, task);
        UUID sourceId = findSourceId(input.topic(), source);
        Erasure.Position state = null;
        ErasureSearch search = null;
        for (Erasure tombstone : listFormerTombstones(name, target.streamTimeMs())) {
            Erasure.Position position = getPosition(tombstone, name);
            if (state == null) {
                state = new Erasure.Position(
                        sourceId == null ? position.topicId() : sourceId, FormerPositions.getOffset(source, name));
            }
            boolean isComparable = position.topicId().equals(state.topicId());
            if (isComparable && position.offset() < state.offset()) {
                continue;
            }
            long offset = position.offset();
            if (successor != Successor.SAME_OFFSETS || !isComparable) {
                search = search == null ? createSearch(input, successor, target) : search;
                offset = search.findOffset(
                        isComparable ? position.offset() - state.offset() : ErasureSearch.UNKNOWN,
                        tombstone,
                        findTail(tombstone, input));
            }
            state = position;
            SortedMap<String, Erasure.Position> positions =
                    new TreeMap<>(moved.getOrDefault(tombstone.id(), tombstone).positions());
            positions.put(name, new Erasure.Position(log.getTopicId(name), offset));
            moved.put(tombstone.id(), tombstone.withPositions(positions));
        }
        if (search != null) {
            search.findLoss().ifPresent(loss -> log.addLoss(loss, policy.mayRepeat() || policy.maySkip()));
        }
    }

    /** A commit that marks a position as former gives it the current ID. */
    private @Nullable UUID findSourceId(String topic, InputProgress source) {
        StateSource state = log.findStateSource(task);
        return Stream.concat(
                        Stream.of(source.topicIds()), Stream.ofNullable(state).map(StateSource::topicIds))
                .flatMap(ids -> Stream.ofNullable(ids.get(topic)))
                .filter(id -> !id.equals(log.getTopicId(topic)))
                .findFirst()
                .orElse(null);
    }

    private List<Erasure> listFormerTombstones(String name, long stateTimeMs) {
        return log.getControl().getErasures().getTombstones(task).values().stream()
                .filter(tombstone -> tombstone.streamTimeMs() >= stateTimeMs
                        && tombstone.positions().containsKey(name)
                        && !getPosition(tombstone, name).topicId().equals(log.getTopicId(name)))
                .sorted(Comparator.comparingLong(Erasure::streamTimeMs)
                        .thenComparingLong(
                                tombstone -> getPosition(tombstone, name).offset()))
                .toList();
    }

    private static Erasure.Position getPosition(Erasure tombstone, String name) {
        return Objects.requireNonNull(tombstone.positions().get(name));
    }

    private ErasureSearch createSearch(TopicPartition input, Successor successor, InputProgress target) {
        long offset = FormerPositions.getOffset(target, log.getName(input));
        Set<Long> mirrorIds = successor == Successor.NEW_TOPIC
                ? Set.of()
                : Set.of(
                        offset > InputProbe.getOffsets(log, input).start()
                                ? new ProducerIds(log, input).findProducerId(offset - 1)
                                : ErasureSearch.UNKNOWN);
        return new ErasureSearch(log, input, offset, target.streamTimeMs(), mirrorIds, List.of());
    }

    private Optional<RecordTail> findTail(Erasure tombstone, TopicPartition input) {
        if (stored == null) {
            stored = new RecordedStores(log, List.of(), policy)
                    .listErasures(task).stream()
                            .collect(Collectors.groupingBy(
                                    erasure -> erasure.tombstone().id()));
        }
        return stored.getOrDefault(tombstone.id(), List.of()).stream()
                .flatMap(erasure -> erasure.findTail(input).stream())
                .findFirst();
    }
}
