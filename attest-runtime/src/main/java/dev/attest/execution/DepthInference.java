package dev.attest.execution;

import static dev.attest.execution.LookupGraph.UNKNOWN_DEPTH;

import dev.attest.api.Application;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves each stage, and each store of timers or windows, whose depth no record has confirmed to the depth that the
 * {@link LookupGraph} gives it. It first calls the factories for their lookups. A later call whose lookup changes such a
 * depth is discarded and repeated, so that the timers, windows and records that move precede it.
 */
final class DepthInference {
    private final PendingAnswerException repetition = new PendingAnswerException("a change of depth", () -> true);
    private final TaskScope scope;
    private final LookupGraph lookups;
    private final StreamClocks clocks;
    private final StageDepths depths;
    private final ToIntFunction<String> sourceDepths;
    private final List<String> windowStoreNames;
    private final List<String> handlerStoreNames;
    private final Deque<InputRunner<?, ?>> unprobedInputs;
    private @Nullable Scheduler scheduler;
    private boolean hasNewEvidence = true;
    private boolean needsMergeDepths;

    /** {@code sourceDepths} gives {@link LookupGraph#UNKNOWN_DEPTH} for the topic of a stage. */
    DepthInference(
            Application application,
            List<InputRunner<?, ?>> inputs,
            ToIntFunction<String> sourceDepths,
            StageDepths depths,
            TaskScope scope) {
        this.scope = scope;
        this.depths = depths;
        this.sourceDepths = sourceDepths;
        lookups = scope.getLookups();
        clocks = scope.getTime().getClocks();
        unprobedInputs = new ArrayDeque<>(inputs);
        windowStoreNames = application.windows().stream()
                .map(binding -> binding.spec().name())
                .toList();
        handlerStoreNames = Stream.concat(
                        windowStoreNames.stream(),
                        application.timers().stream()
                                .map(binding -> binding.spec().name()))
                .toList();
        needsMergeDepths = clocks.getMaxDepth() > 1;
        lookups.setListener(this::checkCurrentCall);
        depths.setListener(this::invalidateDepths);
    }

    /** Makes the next {@link #runStep} infer the depths again. */
    void invalidateDepths() {
        hasNewEvidence = true;
    }

    /** Does one step that must precede all other work, and returns whether there was one. */
    boolean runStep(Scheduler dueWork) {
        scheduler = dueWork;
        hasNewEvidence = hasNewEvidence && (needsMergeDepths || hasUnconfirmedDepth(dueWork));
        if (!hasNewEvidence) {
            return false;
        }
        dueWork.createHandlers();
        if (!unprobedInputs.isEmpty()) {
            scope.beginRecord(unprobedInputs.getFirst().getChecks());
            unprobedInputs.getFirst().probeFactory();
            unprobedInputs.removeFirst();
            return true;
        }
        if (needsMergeDepths) {
            // Only factories have run so far, so all tasks and executions get the same result.
            lookups.raiseSharingStages(this::findStaticSourceDepth);
            depths.setMergeDepths(
                    topic -> lookups.inferMergeDepth(lookups.getProcessor(topic), this::findStaticSourceDepth));
            needsMergeDepths = false;
        }
        List<Runnable> moves = listMoves(dueWork);
        moves.forEach(Runnable::run);
        depths.completeLayoutChange();
        hasNewEvidence = false;
        return !moves.isEmpty();
    }

    private void checkCurrentCall() {
        hasNewEvidence = true;
        if (scheduler != null
                && unprobedInputs.isEmpty()
                && !listMoves(scheduler).isEmpty()) {
            // The call runs to its end, which shows its other lookups.
            var unused = scope.getTransaction().interruptCall(repetition);
        }
    }

    private boolean hasUnconfirmedDepth(Scheduler dueWork) {
        return !depths.listProvisionalStages().isEmpty()
                || !listUnconfirmedStores(dueWork).isEmpty();
    }

    private List<String> listUnconfirmedStores(Scheduler dueWork) {
        return handlerStoreNames.stream()
                .filter(name -> !clocks.getHandlerClock(name).hasWriters())
                .filter(name -> dueWork.hasEntries(clocks.getHandlerClock(name)))
                .toList();
    }

    private List<Runnable> listMoves(Scheduler dueWork) {
        List<Runnable> moves = new ArrayList<>();
        for (String topic : depths.listProvisionalStages()) {
            int depth = findInputDepth(topic);
            if (depth != depths.findProvisionalDepth(topic)) {
                moves.add(() -> depths.moveToInferredDepth(topic, depth));
            }
        }
        for (String storeName : listUnconfirmedStores(dueWork)) {
            StreamClocks.HandlerClock clock = clocks.getHandlerClock(storeName);
            int depth = inferHandlerDepth(storeName);
            if (depth != clock.getInferredDepth()) {
                moves.add(() -> clock.setInferredDepth(depth));
            }
        }
        return moves;
    }

    private int inferHandlerDepth(String storeName) {
        LookupGraph.Caller handler = lookups.getHandler(storeName);
        int depth = lookups.inferDepth(handler, this::findInputDepth);
        // The highest depth is never early, and a call that such a handler must precede looks up one of its stores.
        boolean canWait = lookups.hasOnlyFinalOutputs(handler)
                && !clocks.getHandlerClock(storeName).hasRunAtDepth0()
                && (windowStoreNames.contains(storeName)
                        || handler.getStoreNames().size() > 1);
        return depth == UNKNOWN_DEPTH && canWait ? clocks.getMaxDepth() : Math.min(depth, clocks.getMaxDepth());
    }

    /** Returns the known, inferred or provisional depth of the input {@code topic}, in that order of precedence. */
    private int findInputDepth(String topic) {
        int depth = lookups.inferDepth(lookups.getProcessor(topic), this::findKnownDepth);
        return depth == UNKNOWN_DEPTH && depths.findProvisionalDepth(topic) > 0
                ? depths.findProvisionalDepth(topic)
                : Math.min(depth, clocks.getMaxDepth());
    }

    /** Like {@link #sourceDepths}, but without the pin of a {@link TableDepth}, which differs between executions. */
    private int findStaticSourceDepth(String topic) {
        boolean mayWait = lookups.isDeclaredTable(topic)
                && !lookups.sharesStore(
                        topic, other -> !lookups.isDeclaredTable(other) && sourceDepths.applyAsInt(other) == 0);
        return mayWait ? 1 : sourceDepths.applyAsInt(topic);
    }

    private int findKnownDepth(String topic) {
        int depth = sourceDepths.applyAsInt(topic);
        return depth == UNKNOWN_DEPTH ? depths.findConfirmedDepth(topic) : depth;
    }
}
