package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.StateLifecycle;
import dev.attest.program.Erasure;
import dev.attest.program.ErasureQueue;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The {@link ErasureQueue} of one execution. All deletions of an erasure are staged in one step, and so commit together. */
final class ErasureRunner implements ErasureQueue {
    /** An erasure, and the offset of each input that it follows. */
    private record Pending(Erasure erasure, Map<InputQueue, Request<Long>> endOffsets) {
        boolean hasPositions() {
            return endOffsets.isEmpty();
        }
    }

    private final TaskScope scope;
    private final ExecutionContext context;
    private final String applicationId;
    private final List<StateLifecycle.Erasure<?>> stores;
    private final List<InputRunner<?, ?>> inputs;
    private final List<Pending> pending = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private List<Pending> due = List.of();
    private @Nullable ErasureScan scan;
    private boolean needsTombstoneStore;

    /** The timestamp of the last record that {@link #admitInput} has judged. */
    private long nextTimeMs = Long.MIN_VALUE;

    ErasureRunner(
            Application application,
            String applicationId,
            TaskScope scope,
            List<InputRunner<?, ?>> inputs,
            ExecutionContext context) {
        this.scope = scope;
        this.context = context;
        this.applicationId = applicationId;
        this.inputs = inputs;
        stores = application.lifecycle().erasures();
    }

    @Override
    public void addErasure(Erasure erasure) {
        if (scope.hasTombstone(erasure)) {
            return;
        }
        boolean hasPositions = !erasure.positions().isEmpty()
                && inputs.stream().allMatch(input -> {
                    Erasure.Position position = erasure.positions().get(input.getName());
                    return position == null || position.topicId().equals(getTopicId(input));
                });
        Map<InputQueue, Request<Long>> endOffsets = new LinkedHashMap<>();
        if (!hasPositions) {
            inputs.forEach(
                    input -> endOffsets.put(input.getQueue(), input.getQueue().requestEndOffset(null)));
        }
        pending.add(new Pending(erasure, endOffsets));
    }

    @Override
    public List<Outcome> drainOutcomes() {
        List<Outcome> drained = List.copyOf(outcomes);
        outcomes.clear();
        return drained;
    }

    boolean isActive() {
        return !pending.isEmpty();
    }

    /** Returns whether a new execution must repeat an erasure, because this one has no store for its tombstone. */
    boolean needsRestart() {
        return needsTombstoneStore;
    }

    /** Returns the units of work, which are 0 unless an erasure is due. It precedes every other step of an active runner. */
    long runStep() {
        if (scan == null) {
            due = pending.stream().filter(this::isDue).toList();
            if (due.isEmpty()) {
                return 0;
            }
            scan = new ErasureScan(
                    scope,
                    applicationId,
                    stores,
                    due.stream().map(Pending::erasure).toList());
        }
        if (!scan.isComplete()) {
            return scan.scanPage();
        }
        for (Pending next : due) {
            applyErasure(next, scan.getMatches(next.erasure));
        }
        pending.removeAll(due);
        scan = null;
        return 1;
    }

    private boolean isDue(Pending next) {
        return next.hasPositions()
                ? inputs.stream().allMatch(input -> hasReached(input, next.erasure))
                : nextTimeMs > next.erasure.streamTimeMs()
                        || next.endOffsets.entrySet().stream()
                                .allMatch(end -> end.getValue().poll()
                                        && end.getKey()
                                                .hasReached(end.getValue().getResult()));
    }

    /** An input that has lost its tail ends below the position. */
    private static boolean hasReached(InputRunner<?, ?> input, Erasure tombstone) {
        InputQueue queue = input.getQueue();
        return queue.hasReached(queue.isCaughtUp() ? 0 : getOffset(input, tombstone));
    }

    private static long getOffset(InputRunner<?, ?> input, Erasure tombstone) {
        Erasure.Position position = tombstone.positions().get(input.getName());
        return position == null ? 0 : position.offset();
    }

    /** Returns {@code selected} unless its first record follows a pending tombstone. Otherwise returns an input whose first record does not, or null. */
    @Nullable
    InputRunner<?, ?> admitInput(InputRunner<?, ?> selected) {
        if (selected.getMode() == InputMode.PRIORITY) {
            return selected;
        }
        if (precedesTombstones(selected)) {
            nextTimeMs = selected.getMode() == InputMode.UNTIMED
                    ? Long.MIN_VALUE
                    : selected.getChecks().getMergeTimeMs();
            return pending.stream().anyMatch(next -> !next.hasPositions() && nextTimeMs > next.erasure.streamTimeMs())
                    ? null
                    : selected;
        }
        for (InputRunner<?, ?> other : inputs) {
            if (other.getMode() != InputMode.PRIORITY && other.getQueue().fill() && precedesTombstones(other)) {
                return other;
            }
        }
        return null;
    }

    private boolean precedesTombstones(InputRunner<?, ?> input) {
        return pending.stream()
                .noneMatch(next ->
                        next.hasPositions() && input.getQueue().getFirstOffset() >= getOffset(input, next.erasure));
    }

    private void applyErasure(Pending next, List<ErasureScan.Match> matches) {
        Erasure erasure = next.erasure;
        if (matches.isEmpty() && erasure.positions().isEmpty()) {
            outcomes.add(new Outcome(erasure.id(), Optional.empty()));
            return;
        }
        ErasureTombstones tombstones = scope.findTombstones();
        if (tombstones == null) {
            needsTombstoneStore = true;
            return;
        }
        Erasure tombstone = next.hasPositions()
                ? erasure
                : new Erasure(
                        erasure.id(),
                        erasure.subjectHash(),
                        getPositions(),
                        scope.getTime().getStreamTimeMs());
        matches.forEach(match -> runTransaction(() -> match.store().delete(match.key())));
        runTransaction(() -> tombstones.addTombstone(tombstone));
        outcomes.add(new Outcome(erasure.id(), next.hasPositions() ? Optional.empty() : Optional.of(tombstone)));
    }

    /** One transaction for all entries of a subject could exceed its limit. */
    private void runTransaction(Runnable write) {
        scope.getTransaction().begin();
        write.run();
        scope.getTransaction().commit();
    }

    /** A priority input has no index in the order of a replay. Its processor can ask whether a subject is erased. */
    private SortedMap<String, Erasure.Position> getPositions() {
        SortedMap<String, Erasure.Position> positions = new TreeMap<>();
        for (InputRunner<?, ?> input : inputs) {
            if (input.getMode() != InputMode.PRIORITY) {
                positions.put(
                        input.getName(),
                        new Erasure.Position(
                                getTopicId(input),
                                Math.max(0, input.getQueue().getPosition().offset())));
            }
        }
        return positions;
    }

    private UUID getTopicId(InputRunner<?, ?> input) {
        return Destination.describeTopic(context, input.getTopic()).id();
    }
}
