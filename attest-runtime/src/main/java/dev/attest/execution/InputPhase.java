package dev.attest.execution;

import dev.attest.api.Partitioner;
import dev.attest.program.ExecutionContext;
import dev.attest.store.CommitField;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed phase of one task in the cut-over or the recovery of an input. The {@link HandoverState} says which results
 * a replay suppresses, and a {@link ReplayExpectation} which digest they must have.
 *
 * @param planId identifies the plan that began the replay. It is empty without one, as in the state of release 0.3.0
 * @param endOffset the task is {@link Kind#REPLAYING} until it has taken over and has reached this offset
 * @param sets the windowed sets, with the windows that a planned replay keeps
 * @param partitioner the partitioner that a planned replay keeps
 */
public record InputPhase(
        Kind kind, String planId, long endOffset, List<StoreDefinition> sets, Partitioner partitioner) {
    /** The phases, in their order. */
    public enum Kind {
        /** The input has no position, and the task has read nothing. */
        HELD,
        /** The input has no position, and the task reads its other inputs. */
        LOADING,
        /** The task processes records that another system, or its own lost commits, can have processed. */
        REPLAYING,
        LIVE
    }

    private record Phases(SortedMap<String, InputPhase> byTopic) {}

    private static final CommitField<Phases> FIELD = new CommitField<>(7, Phases.class);

    public static InputPhase createReplaying(
            String planId, long endOffset, Collection<StoreDefinition> stores, Partitioner partitioner) {
        List<StoreDefinition> sets = new ArrayList<>();
        for (StoreDefinition store : stores) {
            if (store.kind() == StoreDefinition.Kind.WINDOWED_SET) {
                sets.add(store);
            }
        }
        return new InputPhase(Kind.REPLAYING, planId, endOffset, sets, partitioner);
    }

    /** Derives the phase from the {@link HandoverState} if no plan is committed, or if that state was removed with its topic. */
    public static InputPhase fromProgress(InputProgress progress, String topic) {
        HandoverState handover = HandoverState.fromProgress(progress, topic);
        InputPhase committed = readPhases(progress).get(topic);
        if (committed != null && handover.startOffset() >= 0) {
            return committed;
        }
        InputPosition position = progress.positions().get(topic);
        Kind kind;
        if (handover.equals(HandoverState.HELD)) {
            kind = progress.positions().values().stream().allMatch(other -> other.offset() <= 0)
                    ? Kind.HELD
                    : Kind.LOADING;
        } else {
            kind = handover.isFinal() && (position == null || position.offset() >= handover.endOffset())
                    ? Kind.LIVE
                    : Kind.REPLAYING;
        }
        return new InputPhase(kind, "", handover.endOffset(), List.of(), Partitioner.LEARNED);
    }

    /** Returns whether the task is {@link Kind#HELD} in some input, and so has no state. */
    public static boolean isAwaitingInput(InputProgress progress) {
        return HandoverState.listInputs(progress).stream()
                .anyMatch(name -> HandoverState.fromProgress(progress, name).equals(HandoverState.HELD)
                        && fromProgress(progress, name).kind == Kind.HELD);
    }

    /** Returns whether a cut-over has ever started {@code topic}, even if it was recreated since. */
    public static boolean hasPlan(InputProgress progress, String topic) {
        return readPhases(progress).containsKey(topic);
    }

    /** Returns {@code progress} with this phase for {@code topic}. Committing it requires feature level 4. */
    public InputProgress replaceField(InputProgress progress, String topic) {
        SortedMap<String, InputPhase> phases = new TreeMap<>(readPhases(progress));
        phases.put(topic, this);
        return progress.withField(FIELD, new Phases(phases));
    }

    public boolean isPlannedReplay() {
        return kind == Kind.REPLAYING && !planId.isEmpty();
    }

    /** Returns {@code stores} with the windows of the planned replay in {@code progress}, if there is one. */
    public static List<StoreDefinition> applyWindows(InputProgress progress, List<StoreDefinition> stores) {
        InputPhase replay = findPlannedReplay(progress);
        // The stored name of a store that was added again has a suffix after '#'.
        return replay == null
                ? stores
                : stores.stream()
                        .map(store -> replay.sets.stream()
                                .filter(set -> set.kind() == store.kind()
                                        && set.name().equals(store.name().split("#", -1)[0]))
                                .map(set -> new StoreDefinition(store.name(), set.kind(), set.windowSeconds()))
                                .findFirst()
                                .orElse(store))
                        .toList();
    }

    /**
     * Returns the partitioner of the planned replay in {@code context}, or else {@code configured}. One that is learned, or that
     * the state contradicts, halts at a record instead of deciding it, so the operator must be able to replace it.
     */
    static Partitioner selectPartitioner(ExecutionContext context, Partitioner configured) {
        InputPhase replay = findPlannedReplay(context.progress());
        if (replay == null || replay.partitioner == Partitioner.LEARNED) {
            return configured;
        }
        List<Partitioner> candidates =
                context.queries().getPartitionerCandidates().getHashes();
        return replay.partitioner == Partitioner.ANY || candidates.isEmpty() || candidates.contains(replay.partitioner)
                ? replay.partitioner
                : configured;
    }

    boolean hasSettingsOf(InputPhase other) {
        return sets.equals(other.sets) && partitioner == other.partitioner;
    }

    InputPhase withPlan(String id, long offset) {
        return new InputPhase(kind, id, offset, sets, partitioner);
    }

    InputPhase finishReplay() {
        return new InputPhase(Kind.LIVE, planId, endOffset, List.of(), Partitioner.LEARNED);
    }

    private static @Nullable InputPhase findPlannedReplay(InputProgress progress) {
        for (String topic : readPhases(progress).keySet()) {
            InputPhase phase = fromProgress(progress, topic);
            if (phase.isPlannedReplay()) {
                return phase;
            }
        }
        return null;
    }

    private static SortedMap<String, InputPhase> readPhases(InputProgress progress) {
        Phases phases = progress.findField(FIELD);
        return phases == null ? Collections.emptySortedMap() : phases.byTopic();
    }
}
