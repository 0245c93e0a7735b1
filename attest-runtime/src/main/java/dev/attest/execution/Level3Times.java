package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.program.EventTimeState;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Derives the first {@link EventTimeState} of a task from its stream times. Feature level 3 has one for each <em>depth</em>: the
 * number of stages that the cause of a call has passed. A task without ordered stages has one for all depths.
 */
final class Level3Times {
    private static final String TIMES_ATTRIBUTE = "stage-time";
    private static final String DEPTHS_ATTRIBUTE = "stage-depths";
    private static final String TABLES_ATTRIBUTE = "stage-tables";
    private static final String QUERY_ATTRIBUTE = "query-times";
    private static final String TIE_ATTRIBUTE = "table-tie";
    private static final int HIGHEST_DEPTH = Integer.MAX_VALUE;

    private final InputProgress progress;

    private Level3Times(InputProgress progress) {
        this.progress = progress;
    }

    /** Returns the committed state, or the derived one if there is none. */
    static EventTimeState loadState(TaskParts parts) {
        InputProgress progress = parts.context().progress();
        return Objects.requireNonNullElseGet(
                EventTimeState.findInProgress(progress),
                () -> new Level3Times(progress)
                        .createState(
                                parts.application(),
                                parts.inputs().stream()
                                        .filter(input -> !input.isAdded())
                                        .toList()));
    }

    static boolean hasDepths(InputProgress progress) {
        return progress.attributes().containsKey(TIMES_ATTRIBUTE);
    }

    /** Returns whether the version that has committed {@code progress} did not order its stages. */
    static boolean isUnordered(InputProgress progress) {
        return !hasDepths(progress) && !progress.attributes().containsKey(EventTimeState.ATTRIBUTE_NAME);
    }

    static void removeAttributes(Map<String, String> attributes) {
        attributes
                .keySet()
                .removeIf(name ->
                        name.startsWith("stage-") || name.equals(QUERY_ATTRIBUTE) || name.equals(TIE_ATTRIBUTE));
    }

    /** Starts each caller and store at the time of its depth, or at the lowest time if that depth is unknown. */
    private EventTimeState createState(Application application, List<InputRunner<?, ?>> inputs) {
        Map<String, OrderKey> lastKeys = new HashMap<>();
        for (StoreSpec store : application.stores()) {
            long timeMs = findEntry(QUERY_ATTRIBUTE, 2, store.name())
                    .map(entry -> Long.parseLong(entry.get(2)))
                    .orElse(0L);
            lastKeys.put(
                    EventTimeState.nameStore(store.name()), createKey(Math.max(timeMs, progress.streamTimeMs()), 0));
        }
        StoreLayout.listNames(application)
                .forEach(name ->
                        lastKeys.computeIfAbsent(EventTimeState.nameStore(name), node -> createHandlerKey(name)));
        Map<String, EventTimeState.Stage> stages = new HashMap<>();
        for (int index = 0; index < inputs.size(); index++) {
            InputRunner<?, ?> input = Callers.sortInputs(inputs).get(index);
            // The rows of an added table are older than the task's time, and other tasks can be behind that.
            boolean isAddedTable =
                    input.getBinding().isTable() && !progress.positions().containsKey(input.getTopic());
            OrderKey key = isAddedTable ? OrderKey.MIN : createKey(getTimeMs(findDepth(input)), index);
            lastKeys.put(EventTimeState.nameTopic(input.getTopic()), key);
            KeyValueSpec<?, ?> table = input.getBinding().findMaterializedStore();
            if (input.getChecks().isRepartitionStage()
                    || StageOffsets.hasUnprocessedRecords(progress, input.getTopic())) {
                stages.put(input.getTopic(), new EventTimeState.Stage(LogicalTime.MIN, EventTimeState.ReadRange.EMPTY));
            } else if (table != null) {
                lastKeys.merge(EventTimeState.nameStore(table.name()), key, OrderKey::max);
            }
        }
        // As in a job that had ordered stages before, they start at the time of their operator's other callers.
        List.of(progress.attributes()
                        .getOrDefault(EventTimeState.ADDED_NODES_ATTRIBUTE, "")
                        .split(",", -1))
                .forEach(lastKeys::remove);
        long highestMs = Math.max(getTimeMs(0), TaskTime.parsePendingTimeMs(progress));
        return new EventTimeState(
                lastKeys, Map.of(), stages, createKey(highestMs, 0).time());
    }

    private int findDepth(InputRunner<?, ?> input) {
        if (input.getChecks().isRepartitionStage()) {
            return findEntry(DEPTHS_ATTRIBUTE, 4, input.getTopic())
                    .filter(entry -> entry.get(2).equals("1"))
                    .map(confirmed -> Integer.parseInt(confirmed.get(1)))
                    .orElse(HIGHEST_DEPTH);
        }
        if (input.getMode() == InputMode.UNTIMED) {
            return HIGHEST_DEPTH;
        }
        boolean hasDepth1 = !progress.attributes().containsKey(TABLES_ATTRIBUTE)
                && streamFields(DEPTHS_ATTRIBUTE, 3).limit(1).anyMatch(topics -> topics.contains(input.getTopic()));
        return hasDepth1 ? 1 : 0;
    }

    /** A commit can precede a due handler, which then sees the table rows of its time only up to the tie index. */
    private OrderKey createHandlerKey(String name) {
        long timeMs = findEntry(TIMES_ATTRIBUTE, 2, name)
                .map(entry -> {
                    int depth = Integer.parseInt(entry.get(1));
                    return Math.max(Long.parseLong(entry.get(2)), getTimeMs(depth < 0 ? HIGHEST_DEPTH : depth));
                })
                .orElse(progress.streamTimeMs());
        int tieIndex = Integer.parseInt(progress.attributes().getOrDefault(TIE_ATTRIBUTE, "0"));
        return tieIndex > 0
                ? createKey(timeMs, tieIndex - 1)
                : new OrderKey(new LogicalTime(timeMs, -1, 0), OrderKey.FIRST_HANDLER_INDEX);
    }

    private static OrderKey createKey(long timeMs, int callerIndex) {
        return timeMs == 0 ? OrderKey.MIN : new OrderKey(LogicalTime.fromTimestamp(timeMs), callerIndex);
    }

    /** No depth is behind a higher one. */
    private long getTimeMs(int depth) {
        return streamFields(TIMES_ATTRIBUTE, 1)
                .limit(1)
                .flatMap(List::stream)
                .skip(depth)
                .mapToLong(Long::parseLong)
                .reduce(progress.streamTimeMs(), Math::max);
    }

    private Optional<List<String>> findEntry(String attribute, int firstIndex, String name) {
        return streamFields(attribute, firstIndex)
                .filter(entry -> entry.get(0).equals(name))
                .findFirst();
    }

    /** Semicolons separate the fields of {@code attribute}, and commas their values. */
    private Stream<List<String>> streamFields(String attribute, int firstIndex) {
        return Stream.of(progress.attributes().getOrDefault(attribute, "").split(";", -1))
                .skip(firstIndex)
                .map(field -> List.of(field.split(",", -1)));
    }
}
