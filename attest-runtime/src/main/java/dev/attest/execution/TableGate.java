package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.log.InputGaps;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reloads of a task's materialized tables, and keeps every other processor and handler from a table with stale or
 * missing rows ({@code journal/table-catch-up.md}).
 */
final class TableGate implements AutoCloseable {
    private static final long MIN_RELOAD_INTERVAL_MS = 10_000;

    private final List<Table> tables = new ArrayList<>();
    private final TaskScope scope;
    private final ExecutionContext context;
    private final GapChecks gapChecks;
    private final FirstLoadRestart restart;
    private final boolean isOrdered;
    private boolean isStarted;
    private boolean hasWritten;

    /** {@code isOrdered} says that each reader of a table waits for it by logical time. */
    TableGate(
            List<InputRunner<?, ?>> inputs,
            List<StoreDefinition> definitions,
            boolean isOrdered,
            TaskScope scope,
            ExecutionContext context) {
        restart = new FirstLoadRestart(inputs, definitions, isOrdered, scope, context);
        this.scope = scope;
        this.context = context;
        this.isOrdered = isOrdered;
        gapChecks = new GapChecks(inputs, isOrdered, scope);
        SortedMap<String, Table> tablesByName = new TreeMap<>();
        for (InputRunner<?, ?> input : inputs) {
            KeyValueSpec<?, ?> store = input.getBinding().findMaterializedStore();
            if (store != null) {
                tablesByName
                        .computeIfAbsent(store.name(), name -> new Table(store))
                        .inputs
                        .add(input);
            }
        }
        tables.addAll(tablesByName.values());
        for (Table table : tables) {
            if (table.inputs.stream().anyMatch(input -> TableReload.isPending(context.progress(), input.getName()))) {
                table.startReload();
            }
        }
    }

    GapChecks getGapChecks() {
        return gapChecks;
    }

    FirstLoadRestart getRestart() {
        return restart;
    }

    /** Returns whether the next slice must be {@link #runSlice}. It precedes each slice of input. */
    boolean pollReload() {
        if (restart.isClearing()) {
            return true;
        }
        boolean isReloading = false;
        for (Table table : tables) {
            if (!isStarted) {
                table.detectFirstLoad();
            }
            if (table.getPrimaryLoad().hasReachedEnd()) {
                table.startReload();
            }
            isReloading |= table.reload != null;
        }
        isStarted = true;
        return isReloading;
    }

    /** Returns whether it did any work. */
    boolean runSlice() {
        if (restart.isClearing()) {
            return restart.runSlice();
        }
        Table table = Objects.requireNonNull(findReloadingTable());
        TableReload reload = Objects.requireNonNull(table.reload);
        if (context.clock().getMonotonicMs() < table.nextReloadMs) {
            return false;
        }
        boolean hasWorked = reload.runSlice();
        hasWritten |= reload.hasWritten();
        if (reload.isComplete()) {
            table.reload = null;
            table.nextReloadMs = context.clock().getMonotonicMs() + MIN_RELOAD_INTERVAL_MS;
            table.reloadCount++;
        }
        return hasWorked;
    }

    /** Returns whether a reload has staged anything since the last {@link #saveAttributes}. */
    boolean hasWritten() {
        return hasWritten || restart.hasWritten();
    }

    /**
     * Precedes the first record of {@code input}.
     *
     * @throws PendingAnswerException if the record must wait for a table
     * @throws PositionLostException if the record is due before a table is complete
     */
    void admitRecord(InputRunner<?, ?> input) {
        gapChecks.beginCall(input);
        restart.beginCall(input);
        if (tables.isEmpty()) {
            return;
        }
        InputQueue queue = input.getQueue();
        if (input.getBinding().findMaterializedStore() == null) {
            admitCall(input, Math.max(scope.getTime().getVisibleTimeMs(), queue.getFirstTimestampMs()));
        } else if (isOrdered
                && input.getMode() != InputMode.PRIORITY
                && !input.getChecks().isRepartitionStage()) {
            // A stage's store has no versions, because it shares the operator of its readers.
            getLoad(input)
                    .recordRow(queue.getPosition().offset(), input.getChecks().getMergeTimeMs());
        }
    }

    /** Like {@link #admitRecord}, for a handler of timers or windows whose stream time is {@code timeMs}. */
    void admitHandler(long timeMs) {
        gapChecks.beginCall(null);
        restart.beginCall(null);
        admitCall(null, timeMs);
    }

    private void admitCall(@Nullable InputRunner<?, ?> input, long timeMs) {
        for (Table table : tables) {
            if (table.getPrimaryLoad().isReloadDue()) {
                table.startReload();
                context.wakeup().run();
                throw new PendingAnswerException(
                        "the reload of store " + table.store.name(), () -> table.reload == null, Stall.Cause.RESTORING);
            }
            for (InputRunner<?, ?> tableInput : table.inputs) {
                if (!isComplete(tableInput, timeMs)) {
                    admitEarlyCall(input, table, tableInput);
                }
            }
        }
        for (Table table : tables) {
            table.getPrimaryLoad().setFirstLoad(false);
        }
    }

    private void admitEarlyCall(@Nullable InputRunner<?, ?> input, Table table, InputRunner<?, ?> tableInput) {
        if (input != null && areIndependent(input, tableInput)) {
            throw new PendingAnswerException(
                    "the rows of topic " + tableInput.getTopic(),
                    () -> isComplete(tableInput, Long.MAX_VALUE),
                    Stall.Cause.RESTORING);
        }
        for (InputRunner<?, ?> other : table.inputs) {
            if (getLoad(other).isAccepted()) {
                return;
            }
        }
        throw new PositionLostException(
                        InputGaps.describeGap(tableInput.getQueue().getPartition())
                                + "before its reload, and " + describeCall(input)
                                + " is due before the table has all its rows again. "
                                + TableFreshness.INCOMPLETE_ADVICE)
                .setInputTopic(tableInput.getTopic());
    }

    /** Names the call of the first record of {@code input}, or of a handler if that is null. */
    static String describeCall(@Nullable InputRunner<?, ?> input) {
        return input == null
                ? "a timer or window"
                : "offset " + input.getQueue().getFirstOffset() + " of "
                        + input.getQueue().getPartition();
    }

    /** Returns whether {@code tableInput} never waits for a record of {@code input}. */
    private boolean areIndependent(InputRunner<?, ?> input, InputRunner<?, ?> tableInput) {
        return !isOrdered
                && input.getMode() != InputMode.PRIORITY
                && (input.getMode() != InputMode.MERGED || tableInput.getMode() != InputMode.MERGED);
    }

    private static boolean isComplete(InputRunner<?, ?> input, long timeMs) {
        return getLoad(input).isComplete(input.getQueue().getPosition().offset(), timeMs);
    }

    private static TableLoad getLoad(InputRunner<?, ?> input) {
        return input.getQueue().getFreshness().getLoad();
    }

    private @Nullable Table findReloadingTable() {
        return tables.stream().filter(table -> table.reload != null).findFirst().orElse(null);
    }

    @Nullable
    Stall findStall(long nowMs) {
        Table table = findReloadingTable();
        if (table == null) {
            return restart.findStall(nowMs);
        }
        return table.reloadCount == 0
                ? new Stall(Stall.Cause.RESTORING, "a table is being compared with its topics", 0)
                : new Stall(
                        Stall.Cause.RESTORING,
                        "a table is being compared with its topic again, because the last comparison has outlasted"
                                + " delete.retention.ms. Raise that setting of topic "
                                + table.inputs.get(0).getTopic(),
                        nowMs - table.firstReloadMs);
    }

    /** Returns {@code progress}, which is about to be committed, with the state of each table. No further call is below {@code timeMs}. */
    InputProgress saveAttributes(InputProgress progress, long timeMs) {
        hasWritten = false;
        InputProgress saved = gapChecks.saveAttributes(progress, timeMs);
        for (Table table : tables) {
            boolean isComplete =
                    table.reload == null && table.inputs.stream().allMatch(input -> isComplete(input, timeMs));
            for (InputRunner<?, ?> input : table.inputs) {
                if (table.reloadCount > 0) {
                    saved = InputGaps.limitGaps(saved, input.getName(), 0);
                }
                if (isComplete) {
                    saved = TableLoad.setAccepted(saved, input.getName(), false);
                }
                saved = getLoad(input).saveAttributes(saved, timeMs);
            }
        }
        return saved;
    }

    @Override
    public void close() {
        for (Table table : tables) {
            if (table.reload != null) {
                table.reload.close();
            }
        }
    }

    /** A store and the inputs that are materialized into it. */
    private final class Table {
        final KeyValueSpec<?, ?> store;
        final List<InputRunner<?, ?>> inputs = new ArrayList<>();

        @Nullable
        TableReload reload;

        int reloadCount;
        long firstReloadMs;
        long nextReloadMs = Long.MIN_VALUE;

        Table(KeyValueSpec<?, ?> store) {
            this.store = store;
        }

        /** Only a store with one input has a {@linkplain TableLoad#isFirstLoad first load}. */
        TableLoad getPrimaryLoad() {
            return getLoad(inputs.get(0));
        }

        /** With several inputs, a reload differs from a later load, which would restore another topic's older value. */
        void detectFirstLoad() {
            InputRunner<?, ?> input = inputs.get(0);
            if (inputs.size() > 1) {
                inputs.forEach(each -> getLoad(each).setFirstLoad(false));
            } else if (!context.progress().positions().containsKey(input.getTopic())
                    && input.getQueue().getFreshness().needsCheck()) {
                var page = scope.getMigrations()
                        .getStore(StoreLayout.getName(store))
                        .scanPage(Scans.FIRST_KEY, null, 1, 0);
                getLoad(input).setFirstLoad(page.entries().isEmpty() && page.nextKey() == null);
            }
        }

        void startReload() {
            if (reload == null) {
                reload = new TableReload(store, inputs, scope, context);
                firstReloadMs = reloadCount == 0 ? context.clock().getMonotonicMs() : firstReloadMs;
            }
        }
    }
}
