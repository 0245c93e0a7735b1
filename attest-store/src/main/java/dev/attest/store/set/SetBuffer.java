package dev.attest.store.set;

import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.table.TableCommit;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Access to the uncommitted layers of a windowed set, and the batch of announced lookups. */
final class SetBuffer implements WindowedSetBuffer {
    /** Bound the memory of one group's hints. */
    private static final int MAX_BATCH_SIZE = 1 << 16;

    private static final int MAX_BATCH_BYTES = 8 << 20;

    /** Bounds the memory of hints that no lookup follows. The groups of two inputs can precede the first lookup. */
    private static final int MAX_GROUP_COUNT = 2;

    /** Bounds the memory of one probe, and the work that a flush in the middle of a batch discards. */
    private static final int MAX_PROBE_SIZE = 4096;

    /** Bounds the wait of the other tasks while each pair needs a read. */
    private static final int MAX_UNLOADED_PROBE_SIZE = 64;

    private static final int LOAD_CHUNK_SIZE = 128;

    /** Gives buckets of about an hour, so that an import of several years does not create millions of them. */
    private static final long MAX_UNFILLED_SPAN_SECONDS = 4 * 86_400;

    /** The probe of the first {@code pairCount} announced pairs. */
    private record BackgroundProbe(RunProbe probe, BackgroundReads reads, int pairCount) {}

    private final SetTable table;
    private final long windowSeconds;
    private final PairBatch unannounced;
    private Memtable memtable;
    /** The state after the sealed layer, or else the committed state. */
    private SetState state;

    private final PairBatch announced;
    /** The index after the last announced pair that was looked up. */
    private int cursor;
    /** Up to this index, announced pairs have their newest timestamp below the memtable. */
    private int probedCount;

    /** The calls of {@link #startLookups} that have followed new pairs of the batch, and its size at the last one. */
    private int groupCount;

    private int groupEnd;

    private OptionalLong expiryTimeMs = OptionalLong.empty();
    private @Nullable BackgroundProbe backgroundProbe;
    private boolean hasLookups;
    private boolean hasAdditions;
    private boolean isDropped;

    SetBuffer(SetTable table, Memtable memtable, PairHasher hasher, SetState state, long windowSeconds) {
        this.table = table;
        this.state = state;
        this.windowSeconds = windowSeconds;
        unannounced = new PairBatch(hasher);
        announced = new PairBatch(hasher);
        this.memtable = memtable;
    }

    @Override
    public void prefetch(byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength) {
        if (hasLookups
                || groupCount == MAX_GROUP_COUNT
                || announced.getSize() == MAX_BATCH_SIZE
                || announced.getKeyOffset(announced.getSize()) > MAX_BATCH_BYTES) {
            startBatch();
        }
        if (!PairBatch.isTooLong(keyLength, memberLength)) {
            announced.addPair(key, keyStart, keyLength, member, memberStart, memberLength);
        }
    }

    @Override
    public boolean contains(
            byte[] key,
            int keyStart,
            int keyLength,
            byte[] member,
            int memberStart,
            int memberLength,
            long streamTimeSeconds) {
        requireOpen();
        hasLookups = true;
        PairBatch pairs = announced;
        int index = findAnnouncedPair(key, keyStart, keyLength, member, memberStart, memberLength);
        if (index < 0) {
            pairs = unannounced;
            index = 0;
            table.findFrozenTimestamps(unannounced, 0, 1);
        } else {
            cursor = index + 1;
            if (index >= probedCount) {
                probePairs(index);
            }
            if (index % LOAD_CHUNK_SIZE == 0) {
                memtable.loadPairs(announced, index, Math.min(announced.getSize(), index + LOAD_CHUNK_SIZE));
            }
        }
        long minTimestamp = state.getMinLiveTimestamp(streamTimeSeconds, windowSeconds);
        return pairs.getTimestamp(index) >= minTimestamp || memtable.findTimestamp(pairs, index) >= minTimestamp;
    }

    @Override
    public void add(
            byte[] key,
            int keyStart,
            int keyLength,
            byte[] member,
            int memberStart,
            int memberLength,
            long timestampSeconds) {
        requireOpen();
        if (timestampSeconds < 0 || timestampSeconds > SetState.MAX_TIMESTAMP) {
            throw new IllegalArgumentException(
                    "timestampSeconds must be from 0 to " + SetState.MAX_TIMESTAMP + ", not " + timestampSeconds);
        }
        hasAdditions = true;
        if (cursor > 0 && announced.isPair(cursor - 1, key, keyStart, keyLength, member, memberStart, memberLength)) {
            memtable.addPair(announced, cursor - 1, timestampSeconds);
        } else {
            loadUnannouncedPair(key, keyStart, keyLength, member, memberStart, memberLength);
            memtable.addPair(unannounced, 0, timestampSeconds);
        }
    }

    @Override
    public Iterator<byte[]> iterateKeys() {
        return table.iterateKeys();
    }

    @Override
    public long getExpiryFloorSeconds() {
        return state.expiryFloor();
    }

    @Override
    public boolean isUnused() {
        return !hasAdditions && state.inserted().count() == 0 && state.expiryFloor() == 0;
    }

    /** See {@link dev.attest.store.WriteBuffer#startLookups}. Without {@code executor}, it probes at once. */
    @Nullable
    BackgroundReads startLookups(@Nullable Executor executor) {
        if (announced.getSize() > groupEnd) {
            groupEnd = announced.getSize();
            groupCount++;
        }
        if (hasLookups || probedCount > 0 || backgroundProbe != null || announced.getSize() == 0) {
            return null;
        }
        if (executor == null) {
            probePairs(0);
            return null;
        }
        int pairCount = Math.min(announced.getSize(), MAX_PROBE_SIZE);
        RunProbe probe = table.prepareProbe(announced, 0, pairCount);
        backgroundProbe = new BackgroundProbe(
                probe, new BackgroundReads(probe.getReadCount(), probe::runRead, executor), pairCount);
        return backgroundProbe.reads();
    }

    /** Makes {@link #probedCount} exceed {@code index}. */
    private void probePairs(int index) {
        BackgroundProbe background = backgroundProbe;
        backgroundProbe = null;
        if (background != null && background.reads().finishReads() && index < background.pairCount()) {
            background.probe().raiseTimestamps();
            probedCount = background.pairCount();
            return;
        }
        int probeSize = table.needsCombinedFilter() ? MAX_UNLOADED_PROBE_SIZE : MAX_PROBE_SIZE;
        int end = Math.min(announced.getSize(), index + probeSize);
        table.findFrozenTimestamps(announced, index, end);
        probedCount = end;
    }

    private void discardProbes() {
        probedCount = 0;
        if (backgroundProbe != null) {
            var unused = backgroundProbe.reads().finishReads();
            backgroundProbe = null;
        }
    }

    void setExpiryTimeMs(long timeMs) {
        expiryTimeMs = OptionalLong.of(timeMs);
    }

    /** Makes later reads and writes throw. */
    void drop() {
        isDropped = true;
        discardProbes();
    }

    void setMemtable(Memtable successor) {
        memtable = successor;
        // The timestamps of the batch lack the entries of the previous memtable.
        discardProbes();
    }

    /**
     * Returns the state after {@code commit}, which seals the open layer with the entries of {@code added}. {@code
     * minTimestamp} and {@code maxTimestamp} bound those and the committed entries.
     */
    SetState advanceState(
            TableCommit commit, DigestSummary added, long minTimestamp, LongSupplier maxTimestamp, boolean hasDigests) {
        // The first writer of a set can have an earlier time than the task, and the floor never decreases.
        long timeSeconds = expiryTimeMs.orElse(commit.streamTimeMs()) / 1000;
        long expiryFloor = state.inserted().count() + added.count() == 0
                ? state.expiryFloor()
                : state.getMinLiveTimestamp(timeSeconds, windowSeconds);
        // Buckets with entries never narrow, so a longer window widens them only as far as the set has filled it.
        long spanSeconds = Math.min(
                expiryFloor == 0 ? windowSeconds : Math.max(0, timeSeconds - expiryFloor),
                Math.max(MAX_UNFILLED_SPAN_SECONDS, timeSeconds - minTimestamp));
        BucketLayout buckets = commit.version() == FormatVersion.V1
                ? null
                : state.getOrCreateBuckets().advanceTo(expiryFloor, spanSeconds);
        if (buckets != null
                && commit.level().isAtLeast(FeatureLevel.LEVEL_4)
                && state.hasDigests()
                && buckets.canNarrow(windowSeconds)) {
            buckets = buckets.narrowAbove(maxTimestamp.getAsLong())
                    .advanceTo(expiryFloor, Math.min(windowSeconds, spanSeconds));
        }
        state = new SetState(
                state.inserted().plus(added), expiryFloor, windowSeconds, buckets, buckets != null && hasDigests);
        if (cursor == announced.getSize()) {
            announced.releaseArrays();
            startBatch();
        }
        return state;
    }

    /** Returns the index of the pair in the rest of the batch, or else -1 with the pair in {@link #unannounced}. */
    private int findAnnouncedPair(
            byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength) {
        if (cursor < announced.getSize()
                && announced.isPair(cursor, key, keyStart, keyLength, member, memberStart, memberLength)) {
            return cursor;
        }
        loadUnannouncedPair(key, keyStart, keyLength, member, memberStart, memberLength);
        long hash = unannounced.getHashes()[0];
        long[] hashes = announced.getHashes();
        for (int index = cursor + 1; index < Math.min(announced.getSize(), cursor + MAX_PROBE_SIZE); index++) {
            if (hashes[index] == hash
                    && announced.isPair(index, key, keyStart, keyLength, member, memberStart, memberLength)) {
                return index;
            }
        }
        return -1;
    }

    private void loadUnannouncedPair(
            byte[] key, int keyStart, int keyLength, byte[] member, int memberStart, int memberLength) {
        if (unannounced.getSize() == 0
                || !unannounced.isPair(0, key, keyStart, keyLength, member, memberStart, memberLength)) {
            unannounced.clear();
            unannounced.addPair(key, keyStart, keyLength, member, memberStart, memberLength);
        }
    }

    private void requireOpen() {
        if (isDropped) {
            throw new IllegalStateException("the write buffer was dropped");
        }
    }

    private void startBatch() {
        announced.clear();
        cursor = 0;
        groupCount = 0;
        groupEnd = 0;
        discardProbes();
        hasLookups = false;
    }
}
