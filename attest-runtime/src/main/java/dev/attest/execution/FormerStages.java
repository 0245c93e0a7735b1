package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Processes the records that wait in ordered stages when a version of the application starts that does not order them. */
final class FormerStages {
    private final TaskParts parts;
    private final EventTimeState committed;
    private final StageReader reader;
    private final Level3Buffer formerBuffer;
    private final MergeGroup waits = new MergeGroup(List.of(), List.of());

    /** The inputs and stores of this version that follow the task's one stream time. */
    private final List<String> timedNodes;

    private boolean isComplete;

    FormerStages(TaskParts parts) {
        this.parts = parts;
        committed = Level3Times.loadState(parts);
        reader = new StageReader(
                parts.inputs().stream()
                        .filter(input -> committed.stages().containsKey(input.getTopic()))
                        .map(input -> new StageInput(input, parts.application(), committed, parts.context()))
                        .toList(),
                parts.context().clock());
        formerBuffer = new Level3Buffer(parts, reader.listInputs(), /* versions= */ null);
        TaskTime time = parts.scope().getTime();
        timedNodes = Stream.concat(
                        parts.inputs().stream()
                                .filter(input -> input.getMode() != InputMode.UNTIMED)
                                .map(input -> EventTimeState.nameTopic(input.getTopic())),
                        StoreLayout.listNames(parts.application()).stream()
                                .filter(name -> !time.getStoreTime(name).isOwn())
                                .map(EventTimeState::nameStore))
                .toList();
        // The committed stream time is the highest of any operator, also of one that this version lacks.
        long retainedTimeMs = timedNodes.stream()
                .mapToLong(node ->
                        committed.lastKeys().getOrDefault(node, OrderKey.MIN).getStreamTimeMs())
                .reduce(0, Math::max);
        time.setStreamTimeMs(Math.min(time.getStreamTimeMs(), retainedTimeMs));
    }

    boolean isComplete() {
        return isComplete;
    }

    List<StageInput> listInputs() {
        return reader.listInputs();
    }

    /** A worker of an earlier release could not read the converted records. */
    private boolean isAwaitingLevel() {
        return !parts.context().queries().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
    }

    List<Stall> listWaits(long nowMs) {
        if (isAwaitingLevel()) {
            return List.of(LogicalTimeOrder.UPGRADE_PENDING);
        }
        return Stream.of(reader.findStall(nowMs), waits.findStall(nowMs))
                .filter(Objects::nonNull)
                .toList();
    }

    /** {@code processRecord} processes an input's first record, or first what that makes due. */
    boolean runSlice(ToLongFunction<InputRunner<?, ?>> processRecord) {
        return !isAwaitingLevel()
                && waits.pollWait(parts.scope())
                && parts.slices().runSlice(() -> runStep(processRecord));
    }

    private long runStep(ToLongFunction<InputRunner<?, ?>> processRecord) {
        if (!formerBuffer.isConverted()) {
            return formerBuffer.convertEntries();
        }
        if (listInputs().stream().anyMatch(StageInput::isRereading)) {
            return reader.runStep(parts.context().queries().getStageBufferBytes(), /* maySpill= */ true);
        }
        StageInput first = listInputs().stream()
                .min(Comparator.comparing(StageInput::getFirstTime))
                .orElse(null);
        if (first == null || first.isEmpty()) {
            boolean wasComplete = isComplete;
            isComplete = true;
            return wasComplete ? 0 : 1;
        }
        try {
            first.presentFirst();
            long processedCount = parts.calls().getProcessedCount();
            long units = processRecord.applyAsLong(first.getRunner());
            if (parts.calls().getProcessedCount() > processedCount) {
                first.removeFirst();
            }
            return units;
        } catch (PendingAnswerException e) {
            waits.beginWait(e, parts.context().clock().getMonotonicMs());
            return 0;
        } finally {
            parts.scope().endStep();
        }
    }

    void saveAttributes(Map<String, String> attributes) {
        if (!formerBuffer.isConverted()) {
            return;
        }
        Level3Times.removeAttributes(attributes);
        Map<String, EventTimeState.Stage> stages = new HashMap<>(committed.stages());
        for (StageInput input : listInputs()) {
            input.saveAttribute(attributes);
            stages.computeIfPresent(
                    input.getRunner().getTopic(),
                    (topic, stage) -> new EventTimeState.Stage(stage.promise(), input.getReadRange()));
        }
        if (isComplete) {
            attributes.remove(EventTimeState.ATTRIBUTE_NAME);
        } else {
            Map<String, OrderKey> lastKeys = new HashMap<>(committed.lastKeys());
            OrderKey key = new OrderKey(
                    LogicalTime.fromTimestamp(parts.scope().getTime().getStreamTimeMs()), 0);
            timedNodes.forEach(node -> lastKeys.merge(node, key, OrderKey::max));
            new EventTimeState(lastKeys, committed.sources(), stages, committed.highestTime())
                    .saveAttribute(attributes);
        }
    }
}
