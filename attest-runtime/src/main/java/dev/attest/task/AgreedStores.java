package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.KeyValueReader;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.SweepBudget;
import dev.attest.store.TaskStore;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.WriteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives an application its stores under their declared names, which an {@link Agreement} maps to the stored ones. */
final class AgreedStores {
    private AgreedStores() {}

    static WriteBuffer mapNames(WriteBuffer stored, Agreement agreement) {
        return new Buffer(stored, agreement::getStoredName);
    }

    /** Opens the stores of the state and those of this worker's definition, which need not be the agreed one. */
    static WriteBuffer openForDryRun(TaskStore store, WorkerContext context) {
        Agreement agreement = context.ownership().control().getAgreement();
        if (agreement == null) {
            return store.openWriteBuffer(context.program().getStores());
        }
        SortedMap<String, StoreDefinition> stores = new TreeMap<>();
        agreement.listStoredStores().forEach(stored -> stores.put(stored.name(), stored));
        Map<String, String> storedNames = new HashMap<>();
        for (StoreDefinition own : context.program().getStores()) {
            StoreDefinition agreed = agreement.getDefinition().stores().get(own.name());
            String name = agreed != null && agreed.kind() == own.kind()
                    ? agreement.getStoredName(own.name())
                    : own.name() + "#dry-run";
            storedNames.put(own.name(), name);
            stores.putIfAbsent(name, new StoreDefinition(name, own.kind(), own.windowSeconds()));
        }
        return new Buffer(
                store.openWriteBuffer(List.copyOf(stores.values())), name -> storedNames.getOrDefault(name, name));
    }

    static StateReader readCommitted(TaskStore store, Agreement agreement) {
        return new Reader(store.readCommitted(), agreement);
    }

    private record Reader(StateReader stored, Agreement agreement) implements StateReader {
        @Override
        public KeyValueReader getKeyValueStore(String name) {
            return stored.getKeyValueStore(agreement.getStoredName(name));
        }

        @Override
        public WindowedSetReader getWindowedSet(String name) {
            return stored.getWindowedSet(agreement.getStoredName(name));
        }
    }

    private record Buffer(WriteBuffer stored, UnaryOperator<String> storedNames) implements WriteBuffer {
        @Override
        public KeyValueBuffer getKeyValueStore(String name) {
            return stored.getKeyValueStore(storedNames.apply(name));
        }

        @Override
        public WindowedSetBuffer getWindowedSet(String name) {
            return stored.getWindowedSet(storedNames.apply(name));
        }

        @Override
        public void setExpiryTimeMs(String name, long timeMs) {
            stored.setExpiryTimeMs(storedNames.apply(name), timeMs);
        }

        @Override
        public void setSweepBudget(SweepBudget budget) {
            stored.setSweepBudget(budget);
        }

        @Override
        public @Nullable CompletableFuture<?> startLookups() {
            return stored.startLookups();
        }

        @Override
        public long getOpenBytes() {
            return stored.getOpenBytes();
        }

        @Override
        public boolean isPurging() {
            return stored.isPurging();
        }

        @Override
        public void discardOpenLayer() {
            stored.discardOpenLayer();
        }

        @Override
        public CommitRecord seal(UUID sessionId, long claimOffset, InputProgress progress) {
            return stored.seal(sessionId, claimOffset, progress);
        }
    }
}
