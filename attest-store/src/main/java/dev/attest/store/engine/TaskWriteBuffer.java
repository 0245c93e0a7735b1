package dev.attest.store.engine;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.SweepBudget;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import dev.attest.store.commit.CommitEncoder;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.table.SharedKeys;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The uncommitted layers of all tables of one task, and the commit record that seals them. */
final class TaskWriteBuffer implements WriteBuffer {
    private final TaskState state;
    private final Map<String, TaskState.Store> stores = new LinkedHashMap<>();
    private final CommitEncoder encoder;
    private final Supplier<FeatureLevel> featureLevel;
    private final int[] previousSectionBytes;
    private @Nullable CommitHash sealedHash;
    private SweepBudget sweepBudget = new SweepBudget();
    private long previousNewBytes;
    private boolean isDropped;

    TaskWriteBuffer(
            TaskState state,
            List<StoreDefinition> definitions,
            CommitEncoder encoder,
            Supplier<FeatureLevel> featureLevel) {
        state.verifyDigest();
        this.encoder = encoder;
        this.featureLevel = featureLevel;
        this.state = state;

        // Windowed sets are sealed first, because their rebuild start paces the sweeps.
        for (StoreDefinition definition : definitions.stream()
                .sorted(Comparator.comparing(StoreDefinition::kind).reversed())
                .toList()) {
            if (stores.put(definition.name(), new TaskState.Store(definition, state.getOrCreateTable(definition)))
                    != null) {
                throw new IllegalArgumentException("store '" + definition.name() + "' is defined twice");
            }
        }
        for (TaskState.Store store : state.getStores()) {
            if (store.definition().isInternal()) {
                stores.putIfAbsent(store.definition().name(), store);
            } else if (!stores.containsKey(store.definition().name())) {
                throw new UnsupportedFormatException("the state has the store '"
                        + store.definition().name() + "', which the application no longer defines");
            }
        }
        previousSectionBytes = new int[stores.size()];
        stores.values().forEach(store -> store.table().openBuffer(store.definition()));
    }

    Table getTable(String name) {
        TaskState.Store store = stores.get(name);
        if (store == null) {
            throw new IllegalArgumentException("store '" + name + "' is not defined");
        }
        return store.table();
    }

    /** Returns whether {@code header} is that of the sealed layer, which then counts as applied. */
    boolean consumeSealedLayer(CommitHeader header) {
        boolean isSealedLayer = header.hash().equals(sealedHash);
        sealedHash = null;
        return isSealedLayer;
    }

    void drop() {
        stores.values().forEach(store -> store.table().dropBuffer());
        stores.clear();
        isDropped = true;
    }

    @Override
    public KeyValueBuffer getKeyValueStore(String name) {
        return ((KeyValueTable) getTable(name)).getBuffer();
    }

    @Override
    public WindowedSetBuffer getWindowedSet(String name) {
        return ((WindowedSetTable) getTable(name)).getBuffer();
    }

    @Override
    public void setExpiryTimeMs(String name, long timeMs) {
        ((WindowedSetTable) getTable(name)).setExpiryTimeMs(timeMs);
    }

    @Override
    public void setSweepBudget(SweepBudget budget) {
        sweepBudget = budget;
    }

    @Override
    public @Nullable CompletableFuture<?> startLookups() {
        CompletableFuture<?> completion = null;
        for (TaskState.Store store : stores.values()) {
            BackgroundReads reads = store.table().startLookups();
            if (reads != null && !reads.getCompletion().isDone()) {
                completion = completion == null
                        ? reads.getCompletion()
                        : CompletableFuture.allOf(completion, reads.getCompletion());
            }
        }
        return completion;
    }

    @Override
    public long getOpenBytes() {
        long byteCount = 0;
        for (TaskState.Store store : stores.values()) {
            byteCount += store.table().getOpenBytes();
        }
        return byteCount;
    }

    @Override
    public boolean isPurging() {
        if (!isDropped && stores.containsKey(StoreDefinition.ERASURES.name())) {
            for (TaskState.Store store : stores.values()) {
                if (store.table() instanceof KeyValueTable table && table.isPurging()) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public void discardOpenLayer() {
        stores.values().forEach(store -> store.table().discardOpenLayer());
    }

    @Override
    public CommitRecord seal(UUID sessionId, long claimOffset, InputProgress progress) {
        if (isDropped || sealedHash != null) {
            throw new IllegalStateException(
                    isDropped ? "the write buffer was dropped" : "the previous sealed record was not applied");
        }
        CommitPoint parent = state.getLastCommit();
        FeatureLevel level = featureLevel.get();
        FormatVersion minVersion = FormatVersion.forFeatureLevel(level.getNumber());
        CommitChain chain = parent == null
                ? new CommitChain(null, 0, sessionId, claimOffset, minVersion)
                : new CommitChain(parent.header(), parent.offset() + 1, sessionId, claimOffset, minVersion);
        TableCommit commit = new TableCommit(
                chain.getNextPosition().sequence(),
                encoder.getStartOffset(chain),
                progress.streamTimeMs(),
                chain.getNextVersion(),
                level,
                new SharedKeys());
        // The new digest derives from those in memory, so damage to them would reach the changelog.
        state.verifyDigest();
        long stateDigest = 0;
        RebuildStart rebuildStart = commit.asRebuildStart();
        long windowStartSequence = commit.sequence();
        long sweptBytes = 0;
        KeyValueTable oldestSweep = findOldestSweep();
        TaskState.Store erasures = stores.get(StoreDefinition.ERASURES.name());
        boolean hasErasure =
                erasures != null && erasures.table() instanceof KeyValueTable tombstones && tombstones.hasOpenWrites();
        List<TableSection> sections = new ArrayList<>(stores.size());
        for (TaskState.Store store : stores.values()) {
            ByteWriter section = new ByteWriter(256 + previousSectionBytes[sections.size()] / 8 * 9);
            RebuildStart start;
            if (store.table() instanceof KeyValueTable table) {
                boolean maySweep = oldestSweep == null || table.equals(oldestSweep);
                table.planSweep(
                        previousNewBytes,
                        windowStartSequence,
                        maySweep ? sweepBudget.getRemainingBytes() : 0,
                        hasErasure);
                start = table.seal(commit, section);
                sweptBytes += table.getSweptBytes();
                sweepBudget.consumeBytes(table.getSweptBytes());
                oldestSweep = oldestSweep == null && table.isSweeping() ? table : oldestSweep;
            } else {
                start = store.table().seal(commit, section);
                windowStartSequence = Math.min(windowStartSequence, start.sequence());
            }
            if (start.sequence() < rebuildStart.sequence()) {
                rebuildStart = start;
            }
            stateDigest += TaskState.computeDigestTerm(
                    store.definition().name(), store.table().computeSealedDigest());
            previousSectionBytes[sections.size()] = section.getLength();
            sections.add(new TableSection(store.definition(), section.getArray(), 0, section.getLength()));
        }
        if (parent != null) {
            RebuildStart previous = parent.header().rebuildStart();
            rebuildStart = rebuildStart.sequence() <= previous.sequence()
                    ? previous
                    : new RebuildStart(rebuildStart.sequence(), Math.max(rebuildStart.offset(), previous.offset()));
        }
        EncodedCommitRecord record = encoder.encode(chain, progress, rebuildStart, 0, stateDigest, sections);
        if (hasErasure) {
            // This record's deletions have the subject's keys.
            encoder.requestSchema();
        }
        previousNewBytes = record.getByteCount() - sweptBytes;
        sealedHash = record.getHeader().hash();
        return record;
    }

    /** Running sweeps advance one at a time, first the one that holds the rebuild start back the most. */
    private @Nullable KeyValueTable findOldestSweep() {
        KeyValueTable oldest = null;
        for (TaskState.Store store : stores.values()) {
            if (store.table() instanceof KeyValueTable table
                    && table.isSweeping()
                    && (oldest == null || table.getLastSweepSequence() < oldest.getLastSweepSequence())) {
                oldest = table;
            }
        }
        return oldest;
    }
}
