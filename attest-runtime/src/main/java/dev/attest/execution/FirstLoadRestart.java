package dev.attest.execution;

import dev.attest.log.InputGaps;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Stall;
import dev.attest.store.CommitField;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import dev.attest.store.StoreDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns a task to its empty state if a table can have missed a tombstone while only the first loads of tables have run, and have
 * emitted nothing. Unlike a {@link TableReload}, it suits any processor ({@code journal/long-first-table-load.md}).
 */
final class FirstLoadRestart {
    private static final Logger LOGGER = LoggerFactory.getLogger(FirstLoadRestart.class);
    private static final int PAGE_SIZE = 256;
    private static final long REPEAT_DELAY_MS = 10_000;

    /**
     * Committed for as long as a restart changes no result.
     *
     * @param isClearing whether the stores are partly deleted
     * @param topic the table of the latest restart, or empty
     */
    private record Loads(int restartCount, boolean isClearing, String topic) {}

    private static final CommitField<Loads> FIELD = new CommitField<>(27, Loads.class);

    private final List<InputRunner<?, ?>> inputs;
    private final List<InputRunner<?, ?>> tables;
    private final List<String> setNames;
    private final TaskScope scope;
    private final ExecutionContext context;
    private final long startMs;
    private final Deque<String> unclearedStores = new ArrayDeque<>();
    private @Nullable Loads loads;
    private byte[] nextKey = Scans.FIRST_KEY;
    private long clearingStartMs = Long.MIN_VALUE;
    private boolean isCleared;
    private boolean hasWritten;

    /** {@code isOrdered} says that the task promises times to stages, which it cannot withdraw. */
    FirstLoadRestart(
            List<InputRunner<?, ?>> inputs,
            List<StoreDefinition> definitions,
            boolean isOrdered,
            TaskScope scope,
            ExecutionContext context) {
        this.inputs = inputs;
        this.scope = scope;
        this.context = context;
        startMs = context.clock().getMonotonicMs();
        tables = inputs.stream()
                .filter(input ->
                        input.getBinding().isTable() && !input.getQueue().isAbsent())
                .toList();
        InputProgress progress = context.progress();
        loads = progress.findField(FIELD);
        definitions.stream()
                .filter(store -> store.kind() == StoreDefinition.Kind.KEY_VALUE
                        && (!store.isInternal() || store.equals(RowHistory.STORE)))
                .forEach(store -> unclearedStores.add(store.name()));
        setNames = definitions.stream()
                .filter(store -> store.kind() != StoreDefinition.Kind.KEY_VALUE)
                .map(StoreDefinition::name)
                .toList();
        // A table that is read again would undo an erasure.
        boolean canRestart = !tables.isEmpty()
                && !isOrdered
                && scope.findTombstones() == null
                && context.queries().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
        if (!canRestart && !isClearing()) {
            loads = null;
        } else if (loads == null && progress.positions().isEmpty() && progress.streamTimeMs() == 0) {
            loads = new Loads(0, /* isClearing= */ false, "");
        }
    }

    /** Returns whether the state of {@code progress} is partly deleted. */
    static boolean isClearing(InputProgress progress) {
        Loads committed = progress.findField(FIELD);
        return committed != null && committed.isClearing;
    }

    /** Returns whether the next slice must be {@link #runSlice}. */
    boolean isClearing() {
        return loads != null && loads.isClearing;
    }

    /** Precedes the call of the first record of {@code input}, or of a handler if that is null. */
    void beginCall(@Nullable InputRunner<?, ?> input) {
        if (loads != null && (input == null || !input.getBinding().isTable())) {
            loads = null;
        }
    }

    /** Returns whether a restart replaces the halt at {@code cause}. */
    boolean tryRestart(PositionLostException cause) {
        InputRunner<?, ?> table = tables.stream()
                .filter(input -> input.getQueue().getFreshness().getLoad().hasFailedAtGap())
                .findFirst()
                .orElse(null);
        // A windowed set has no deletion.
        if (loads == null
                || table == null
                || scope.getOutputs().hasRecords()
                || !setNames.stream()
                        .allMatch(name -> context.state().getWindowedSet(name).isUnused())) {
            return false;
        }
        LOGGER.warn("Task {}: loading its tables again. {}", context.partition(), cause.getMessage());
        inputs.forEach(input -> input.getQueue().suspendFetches());
        clearingStartMs = context.clock().getMonotonicMs() + (loads.restartCount > 0 ? REPEAT_DELAY_MS : 0);
        loads = new Loads(loads.restartCount + 1, /* isClearing= */ true, table.getTopic());
        hasWritten = true;
        return true;
    }

    /** Deletes a page of entries, and returns whether it did any work. */
    boolean runSlice() {
        if (isCleared || context.clock().getMonotonicMs() < clearingStartMs) {
            return false;
        }
        hasWritten = true;
        if (unclearedStores.isEmpty()) {
            isCleared = true;
            return true;
        }
        KeyValueBuffer entries = context.state().getKeyValueStore(unclearedStores.element());
        ScanPage page = entries.scanPage(nextKey, null, PAGE_SIZE, 0);
        page.entries().forEach(entry -> entries.delete(entry.getKey()));
        nextKey = Objects.requireNonNullElse(page.nextKey(), Scans.FIRST_KEY);
        if (page.nextKey() == null) {
            unclearedStores.remove();
        }
        return true;
    }

    /** Returns whether anything is staged since the last {@link #saveProgress}. */
    boolean hasWritten() {
        return hasWritten;
    }

    /** Returns whether a new execution must begin the loads. */
    boolean isCleared() {
        return isCleared;
    }

    @Nullable
    Stall findStall(long nowMs) {
        return loads == null || loads.restartCount < 2
                ? null
                : new Stall(
                        Stall.Cause.RESTORING,
                        "the tables are being loaded again, because " + loads.restartCount
                                + " loads have outlasted delete.retention.ms. Raise that setting of topic "
                                + loads.topic,
                        nowMs - startMs);
    }

    /** Returns {@code progress}, which is about to be committed together with the staged outputs, with this state. */
    InputProgress saveProgress(InputProgress progress) {
        hasWritten = false;
        if (loads != null
                && !loads.isClearing
                && (scope.getOutputs().hasRecords()
                        || tables.stream()
                                .allMatch(input -> input.getQueue()
                                        .getFreshness()
                                        .getLoad()
                                        .hasCaughtUp()))) {
            loads = null;
        }
        if (loads == null) {
            return progress.fields().findField(FIELD.tag()) == null
                    ? progress
                    : progress.withFields(progress.fields().withoutField(FIELD.tag()));
        }
        return isCleared
                ? removeLoads(progress)
                        .withField(FIELD, new Loads(loads.restartCount, /* isClearing= */ false, loads.topic))
                : progress.withField(FIELD, loads);
    }

    private InputProgress removeLoads(InputProgress progress) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        tables.forEach(table -> positions.remove(table.getName()));
        attributes.keySet().removeIf(name -> name.startsWith(TableFreshness.ATTRIBUTE_PREFIX));
        InputProgress removed =
                TaskTime.removeTimes(progress.withPositions(positions).withAttributes(attributes));
        for (InputRunner<?, ?> table : tables) {
            removed = InputGaps.limitGaps(removed, table.getName(), 0);
        }
        return removed;
    }
}
