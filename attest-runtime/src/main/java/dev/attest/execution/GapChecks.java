package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.log.InputGaps;
import dev.attest.program.OrderKey;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the {@link GapCheck} of each table input of a task to the calls that use its stores. */
final class GapChecks implements AccessScope.StoreListener {
    private final List<GapCheck> checks = new ArrayList<>();
    private final List<GapCheck> customChecks = new ArrayList<>();

    /** The attributes of {@link TableFreshness#WRITER_ATTRIBUTE_PREFIX} that this execution has found due. */
    private final Map<String, String> writerAttributes = new TreeMap<>();

    private final TaskScope scope;
    private final boolean isOrdered;

    /** The input of the current call, or null for a handler. */
    private @Nullable InputRunner<?, ?> caller;

    GapChecks(List<InputRunner<?, ?>> inputs, boolean isOrdered, TaskScope scope) {
        this.scope = scope;
        this.isOrdered = isOrdered;
        for (InputRunner<?, ?> input : inputs) {
            if (!input.getBinding().isTable() || input.getQueue().isAbsent()) {
                continue;
            }
            GapCheck check = new GapCheck(input, scope);
            KeyValueSpec<?, ?> store = input.getBinding().findMaterializedStore();
            checks.add(check);
            if (isOrdered && input.getChecks().isRepartitionStage()) {
                // Compaction keeps a key's highest offset, which need not be its last call.
                check.getGaps()
                        .refuseGaps("It is an ordered stage, so one of them can be the last of its key in time order. "
                                + TableFreshness.INCOMPLETE_ADVICE);
            } else if (input.getBinding().isForwardedTable()) {
                check.getGaps()
                        .refuseGaps(
                                "A record of any task can need one of those rows. " + InputGaps.CUSTOM_TABLE_ADVICE);
            } else if (store == null) {
                customChecks.add(check);
                scope.getAccess().setStoreListener(this);
            } else {
                scope.getStores()
                        .addFilter(StoreLayout.getName(store), rows -> new CheckedRows(rows, check, store.name()));
            }
        }
    }

    /** Makes the check of {@code source} follow the times of its readers. */
    void setVersions(SourceCaller source, VersionedTable versions) {
        checks.stream()
                .filter(check -> source.listRunners().contains(check.getInput()))
                .forEach(check -> check.setVersions(versions, source));
    }

    /** Makes the check of a {@code declareTable} source cover the calls that it has overtaken as a {@code materialize} source. */
    void setOrder(SourceCaller source, Supplier<OrderKey> callKey) {
        customChecks.stream()
                .filter(check -> source.listRunners().contains(check.getInput()))
                .forEach(check -> check.setCallKey(callKey));
    }

    /** Precedes the call of the first record of {@code input}, or of a handler if that is null. */
    void beginCall(@Nullable InputRunner<?, ?> input) {
        for (int index = 0; index < checks.size(); index++) {
            GapCheck check = checks.get(index);
            caller = input;
            check.indexLookahead();
            if (check.getInput().equals(input)) {
                check.beginRow();
            }
        }
    }

    @Override
    public void onStoreUse(@Nullable String factoryNode, String storeNode) {
        for (int index = 0; index < customChecks.size(); index++) {
            GapCheck check = customChecks.get(index);
            if (factoryNode == null ? isTopicCalling(check) : factoryNode.equals(check.getNode())) {
                check.getGaps().addStore(storeNode);
            } else if (check.getGaps().mayWriteStore(storeNode)) {
                checkRead(check, null);
            }
        }
    }

    /** Like {@link #isCalling}, for any partition of the table. */
    private boolean isTopicCalling(GapCheck check) {
        return scope.getTransaction().isOpen()
                && caller != null
                && caller.getTopic().equals(check.getInput().getTopic());
    }

    private boolean isCalling(GapCheck check) {
        return scope.getTransaction().isOpen() && check.getInput().equals(caller);
    }

    private void checkRead(GapCheck check, byte @Nullable [] key) {
        if (check.getGaps().hasRange()
                && scope.getTransaction().isOpen()
                && check.ordersByTime(caller, isOrdered)
                && check.mayBeOutdated(key)) {
            throw scope.getTransaction().recordStoreFailure(check.createHalt(TableGate.describeCall(caller)));
        }
    }

    /** Returns {@code progress}, which is about to be committed, with each table's gaps. No further call is below {@code timeMs}. */
    InputProgress saveAttributes(InputProgress progress, long timeMs) {
        if (checks.isEmpty()) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.putAll(writerAttributes);
        for (GapCheck check : checks) {
            long position = check.getInput().getQueue().getPosition().offset();
            check.getGaps().endPassedRange(position, timeMs);
            check.getGaps().saveAttributes(position, attributes);
        }
        InputProgress saved = progress.withAttributes(attributes);
        for (GapCheck check : checks) {
            if (check.getInput().getBinding().findMaterializedStore() == null) {
                saved = TableLoad.setAccepted(saved, check.getInput().getName(), false);
            }
        }
        return saved;
    }

    /** The store of a {@code materialize} input. */
    private final class CheckedRows implements KeyValueBuffer {
        private final KeyValueBuffer rows;
        private final GapCheck check;
        private final String storeName;
        private boolean hasOtherWriter;

        CheckedRows(KeyValueBuffer rows, GapCheck check, String storeName) {
            this.storeName = storeName;
            this.rows = rows;
            this.check = check;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            checkRead(check, key);
            return rows.get(key);
        }

        @Override
        public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
            checkRead(check, null);
            return rows.scanPage(from, to, limit, maxValueBytes);
        }

        @Override
        public void prefetch(byte[] key) {
            rows.prefetch(key);
        }

        @Override
        public long estimateEntryCount() {
            return rows.estimateEntryCount();
        }

        @Override
        public void put(byte[] key, byte[] value) {
            rows.put(key, value);
            recordWrite(key);
            if (!hasOtherWriter && !isMaterializing()) {
                hasOtherWriter = true;
                writerAttributes.put(
                        TableFreshness.WRITER_ATTRIBUTE_PREFIX
                                + check.getInput().getName(),
                        storeName);
            }
        }

        private boolean isMaterializing() {
            return caller != null && caller.getBinding().findMaterializedStore() != null;
        }

        @Override
        public void delete(byte[] key) {
            rows.delete(key);
            recordWrite(key);
        }

        private void recordWrite(byte[] key) {
            if (isCalling(check)) {
                check.recordWrite(key);
            }
        }
    }
}
