package dev.attest.execution;

import dev.attest.api.StateLifecycle;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowSpec;
import dev.attest.program.Retirements;
import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The migrations of one task's stores, for an execution or for a read of committed state ({@code journal/job-changes.md}). */
final class StoreMigrations {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigrations.class);

    /**
     * @param timesMs by the name of a former store, its time after the last call that used it
     * @param closedEndsMs by the name of some windows, the latest end of those that a former grace period has closed
     */
    private record Switches(SortedMap<String, Long> timesMs, SortedMap<String, Long> closedEndsMs) {}

    private static final CommitField<Switches> FIELD = new CommitField<>(18, Switches.class);

    interface SwitchListener {
        /** Returns the time of the switch, given the store's time at the last commit before it. */
        long onSwitch(StateLifecycle.Migration migration, long storeTimeMs);
    }

    private record Move(String formerName, MigratingEntries entries) {}

    private final Function<String, KeyValueBuffer> stores;
    private final Map<String, KeyValueBuffer> migratingStores = new HashMap<>();
    private final Deque<Move> moves = new ArrayDeque<>();
    private final Switches switches = new Switches(new TreeMap<>(), new TreeMap<>());
    private boolean hasSavedField;
    private long movedCount;

    /**
     * @param hasStore says whether {@code stores} has a name
     * @param listener receives each migration whose switch {@code progress} precedes
     */
    StoreMigrations(
            String applicationId,
            List<StateLifecycle.Migration> migrations,
            InputProgress progress,
            Function<String, KeyValueBuffer> stores,
            Predicate<String> hasStore,
            SwitchListener listener) {
        this.stores = stores;
        Switches committed = progress.findField(FIELD);
        if (committed != null) {
            switches.timesMs.putAll(committed.timesMs);
            switches.timesMs.keySet().removeIf(name -> !hasStore.test(Retirements.formatFormerName(name)));
            switches.closedEndsMs.putAll(committed.closedEndsMs);
        }
        for (StateLifecycle.Migration migration : migrations) {
            String formerName = StoreLayout.getName(migration.former());
            if (hasStore.test(Retirements.formatFormerName(formerName))) {
                long timeMs = switches.timesMs.computeIfAbsent(
                        formerName, absent -> listener.onSwitch(migration, recordSwitch(migration.former(), progress)));
                String name = StoreLayout.getName(migration.current());
                var entries = new MigratingEntries(
                        getStore(name),
                        stores.apply(Retirements.formatFormerName(formerName)),
                        new EntryConversion(migration, applicationId, timeMs));
                migratingStores.put(name, entries);
                moves.add(new Move(formerName, entries));
            }
        }
        hasSavedField = committed == null && moves.isEmpty();
    }

    /** Every commit after the switch has its time, so {@code progress} is that of the last commit before it. */
    private long recordSwitch(StoreSpec former, InputProgress progress) {
        TaskTime time = TaskTime.readCommitted(progress);
        long timeMs = time.getStoreTime(former.name()).getTimeMs();
        if (former instanceof WindowSpec<?, ?> windows) {
            long graceMs = windows.grace().toMillis();
            switches.closedEndsMs.merge(
                    former.name(), time.getStoreTime(former.name()).getHandlerTimeMs() - graceMs, Math::max);
        }
        return timeMs;
    }

    /** Returns the key-value store {@code name}, with the entries that have not moved to it yet. */
    KeyValueBuffer getStore(String name) {
        KeyValueBuffer migrating = migratingStores.get(name);
        return migrating == null ? stores.apply(name) : migrating;
    }

    /** Returns the end up to which the windows of {@code spec} stay closed, whatever their grace period is now. */
    long getClosedEndMs(WindowSpec<?, ?> spec) {
        return switches.closedEndsMs.getOrDefault(spec.name(), Long.MIN_VALUE);
    }

    boolean isComplete() {
        return moves.isEmpty();
    }

    /** Moves a page of entries, and returns whether it had any. */
    boolean movePage(TaskScope scope) {
        Move move = moves.element();
        int entryCount = move.entries.movePage(scope);
        movedCount += entryCount;
        if (move.entries.isComplete()) {
            if (movedCount > 0) {
                LOGGER.info(
                        "Task {}: moved the last {} entries of the former store '{}'",
                        scope.getPartition(),
                        movedCount,
                        move.formerName);
            }
            movedCount = 0;
            moves.remove();
        }
        return entryCount > 0;
    }

    /** Returns {@code progress}, which descends from that of the constructor, with the field of the next commit. */
    InputProgress saveField(InputProgress progress) {
        boolean needsSave = !hasSavedField;
        hasSavedField = true;
        return needsSave ? progress.withField(FIELD, switches) : progress;
    }
}
