package dev.attest.store.kv;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.RebuildStart;
import dev.attest.store.ScanPage;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open and the sealed layer of one store: the end of its {@link VersionLog}. The open layer has one version of each
 * key that it has changed or loaded, and overwrites it in place if the length allows.
 */
final class UncommittedLayers implements KeyValueBuffer {
    /** Above this size, the open layer caches only small values, so one call can read or delete any amount. */
    private static final int MAX_CACHING_LAYER_BYTES = 4 << 20;

    private static final int MAX_SMALL_VALUE_BYTES = 256;

    /** Fewer reads than this never overlap. */
    private static final int MIN_BATCH_SIZE = 4;

    /** Searches of the runs as of {@code flushedEnd}. */
    private record BackgroundLookups(List<KeyLookup> lookups, BackgroundReads reads, long flushedEnd) {}

    private final CommittedEntries committed;
    private final VersionLog log;
    private final KeyPrefetcher prefetcher;
    private long sealedEnd;
    private SweepState sealedState;

    /** The sealed state, without the entries that the open layer has replaced. */
    private SweepState openState;

    private boolean isDropped;
    private @Nullable BackgroundLookups background;

    /** The log's head at the last search for the announced keys. */
    private long searchedHead;

    /** The version of the last access: a put usually follows a get of the same key. */
    private long lastAddress = VersionLog.NONE;

    private long lastKeyHash;

    /** A range without live entries, so that repeated scans of a queue do not pass its tombstones again. */
    private byte[] emptyFrom = Bytes.EMPTY;

    private byte @Nullable [] emptyTo = Bytes.EMPTY;

    UncommittedLayers(CommittedEntries committed, SweepState state) {
        this.committed = committed;
        log = committed.log;
        prefetcher = new KeyPrefetcher(committed.index);
        sealedEnd = log.getTail();
        sealedState = state;
        openState = state.copy();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] uncached = loadVersion(key, 0, key.length, /* isAbsenceCached= */ true);
        return uncached != null ? uncached : log.copyValue(lastAddress);
    }

    @Override
    public boolean readValue(byte[] key, int start, int length, ByteWriter target) {
        byte[] uncached = loadVersion(key, start, length, /* isAbsenceCached= */ true);
        if (uncached != null) {
            target.writeBytes(uncached, 0, uncached.length);
            return true;
        }
        int valueLength = log.getValueLength(lastAddress);
        if (valueLength >= 0) {
            target.writeBytes(log.getSegment(lastAddress), VersionLog.getKeyStart(lastAddress) + length, valueLength);
        }
        return valueLength >= 0;
    }

    @Override
    public void prefetch(byte[] key) {
        prefetch(key, 0, key.length);
    }

    @Override
    public void prefetch(byte[] key, int start, int length) {
        prefetcher.announceKey(key, start, length);
    }

    @Override
    public long estimateEntryCount() {
        return openState.content.entryCount;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        put(key, 0, key.length, value, 0, value.length);
    }

    @Override
    public void put(byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength) {
        if (lastAddress < sealedEnd
                || !log.tryReplaceValue(lastAddress, key, keyStart, keyLength, value, valueStart, valueLength)) {
            writeValue(key, keyStart, keyLength, value, valueStart, valueLength);
        }
    }

    @Override
    public void delete(byte[] key) {
        writeValue(key, 0, key.length, Bytes.EMPTY, 0, -1);
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        requireOpen();
        boolean startsInEmptyRange = isInEmptyRange(from, 0, from.length);
        byte[] start = startsInEmptyRange ? emptyTo : from;
        if (limit <= 0 || start == null || (to != null && Arrays.compareUnsigned(start, to) >= 0)) {
            return ScanPage.EMPTY;
        }
        ScanPage page = committed.openLatestCursor(start, to).collectEntries(to, limit, maxValueBytes);
        if (!startsInEmptyRange) {
            emptyFrom = from.clone();
        }
        List<Map.Entry<byte[], byte[]>> entries = page.entries();
        emptyTo = !entries.isEmpty() ? entries.get(0).getKey().clone() : to == null ? null : to.clone();
        return page;
    }

    SweepState getSealedState() {
        return sealedState;
    }

    long getOpenBytes() {
        return log.getTail() - sealedEnd;
    }

    boolean hasOpenWrites() {
        long end = log.getTail();
        for (long address = log.findVersion(sealedEnd, end);
                address < end;
                address = log.findNextVersion(address, end)) {
            if ((log.getFlags(address) & (VersionLog.CLEAN | VersionLog.DEAD)) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Seals the open layer and encodes its changes. Returns the state after {@code sweep} has advanced it. */
    SweepState seal(ByteWriter delta, Consumer<SweepState> sweep) {
        finishCompletedLookups();
        long end = log.getTail();
        for (long address = log.findVersion(sealedEnd, end);
                address < end;
                address = log.findNextVersion(address, end)) {
            int valueLength = log.getValueLength(address);
            int flags = log.getFlags(address);
            if ((flags & (VersionLog.CLEAN | VersionLog.DEAD)) == 0 && (valueLength >= 0 || flags != VersionLog.NEW)) {
                Entries.writeLengths(delta, log.getKeyLength(address), valueLength);
                delta.writeBytes(
                        log.getSegment(address),
                        VersionLog.getKeyStart(address),
                        log.getKeyLength(address) + Math.max(0, valueLength));
                openState.addVersion(log, address, log.hashKey(address), 1);
            }
        }
        sweep.accept(openState);
        prefetcher.releaseArrays();
        sealedEnd = end;
        sealedState = openState;
        openState = sealedState.copy();
        return sealedState;
    }

    /** Returns the state of the layer, which is now committed. */
    SweepState commitSealedLayer() {
        committed.commitVersions(sealedEnd);
        return sealedState;
    }

    /** Replaces the sweep of both layers by a complete one that began at {@code start}. */
    void endSweep(RebuildStart start) {
        sealedState = new SweepState(sealedState.content, start);
        openState = new SweepState(openState.content, start);
    }

    void discardOpenLayer() {
        committed.discardVersions(sealedEnd);
        openState = sealedState.copy();
        lastAddress = VersionLog.NONE;
        emptyFrom = Bytes.EMPTY;
        emptyTo = Bytes.EMPTY;
    }

    /** Drops both layers. Later reads and writes throw. */
    void drop() {
        BackgroundLookups started = takeLookups();
        if (started != null) {
            var unused = started.reads().finishReads();
        }
        committed.discardVersions(committed.getCommittedEnd());
        lastAddress = VersionLog.NONE;
        isDropped = true;
    }

    private void writeValue(byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength) {
        if (lastAddress < log.getHead() || !log.hasVerifiedKey(lastAddress, key, keyStart, keyLength, lastKeyHash)) {
            byte[] uncached = loadVersion(key, keyStart, keyLength, /* isAbsenceCached= */ valueLength < 0);
            if (uncached != null) {
                byte[] keyCopy = Arrays.copyOfRange(key, keyStart, keyStart + keyLength);
                openState.removeEntry(keyCopy, lastKeyHash, uncached);
                lastAddress = appendFirstVersion(keyCopy, lastKeyHash, value, valueStart, valueLength, 0);
                return;
            }
        }
        long address = lastAddress;
        int oldLength = address == VersionLog.NONE ? -1 : log.getValueLength(address);
        if (oldLength < 0 && valueLength < 0) {
            return;
        }
        boolean isOpen = address >= sealedEnd;
        boolean isFirstChange = !isOpen || log.hasFlag(address, VersionLog.CLEAN);
        int flags = !isFirstChange ? log.getFlags(address) : oldLength < 0 ? VersionLog.NEW : 0;
        if (!isOpen || oldLength != valueLength) {
            lastAddress = log.appendVersion(
                    key, keyStart, keyLength, valueLength, flags, isOpen ? log.getPrevious(address) : address);
            committed.index.replaceVersion(lastKeyHash, address, lastAddress);
        }
        if (isOpen) {
            log.setFlags(address, lastAddress == address ? flags : VersionLog.DEAD);
        }
        if (isFirstChange && oldLength >= 0) {
            openState.addVersion(log, address, lastKeyHash, -1);
        }
        log.setValue(lastAddress, lastKeyHash, value, valueStart);
        if (oldLength < 0 && isInEmptyRange(key, keyStart, keyStart + keyLength)) {
            emptyTo = Arrays.copyOfRange(key, keyStart, keyStart + keyLength);
        }
    }

    /**
     * Sets {@code lastAddress} to the latest version of {@code key}, which is read from the runs if necessary, or to none.
     * Returns the value only if the runs have one that is not cached.
     */
    private byte @Nullable [] loadVersion(byte[] key, int start, int length, boolean isAbsenceCached) {
        requireOpen();
        int position = prefetcher.findKey(key, start, length);
        if (position < 0) {
            lastKeyHash = Entries.hashKey(key, start, length);
            lastAddress = committed.index.findVersion(key, start, length, lastKeyHash);
        } else {
            if (!prefetcher.isLoaded(position)) {
                loadChunk(position);
            }
            lastKeyHash = prefetcher.getKeyHash(position);
            lastAddress = committed.index.findVersion(key, start, length, lastKeyHash, prefetcher.getSlot(position));
            if (lastAddress == VersionLog.NONE && log.getHead() != searchedHead) {
                // An eviction has removed keys that the search found, and each would need a read of its own.
                prefetcher.forgetSearch(position);
                loadChunk(position);
                lastAddress = committed.index.findVersion(key, start, length, lastKeyHash);
            }
        }
        return lastAddress == VersionLog.NONE
                ? loadFromRuns(Arrays.copyOfRange(key, start, start + length), isAbsenceCached)
                : null;
    }

    private byte @Nullable [] loadFromRuns(byte[] key, boolean isAbsenceCached) {
        if (lastKeyHash != Entries.hashKey(key)) {
            throw new CorruptionException("the hash of an announced key is damaged in memory");
        }
        byte[] value = committed.runs.findValue(key, lastKeyHash);
        if (value == null ? !isAbsenceCached : !isCacheable(value)) {
            return value;
        }
        lastAddress = cacheValue(key, lastKeyHash, value);
        return null;
    }

    private boolean isCacheable(byte[] value) {
        return value.length <= MAX_SMALL_VALUE_BYTES || getOpenBytes() + value.length <= MAX_CACHING_LAYER_BYTES;
    }

    /** See {@link dev.attest.store.WriteBuffer#startLookups}. */
    @Nullable
    BackgroundReads startLookups() {
        if (!prefetcher.hasNewKeys()) {
            return null;
        }
        finishLookups();
        Executor executor = committed.runs.findLookupExecutor();
        if (executor == null) {
            loadMissingKeys();
            return null;
        }
        List<KeyLookup> lookups = committed.runs.prepareLookups(listMissingKeys(), this::offerValue);
        if (!committed.runs.getLookupPermits().tryAcquire(lookups.size())) {
            // The disk has enough reads to do, and their results wait on the heap until their tasks run.
            readValues(lookups);
            return null;
        }
        var reads =
                new BackgroundReads(lookups.size(), index -> lookups.get(index).searchRuns(), executor);
        background = new BackgroundLookups(lookups, reads, committed.getFlushedEnd());
        return reads;
    }

    private void finishLookups() {
        BackgroundLookups started = takeLookups();
        if (started != null && !tryCacheResults(started)) {
            readValues(started.lookups());
        }
    }

    /** Frees the results that no lookup has taken, without a read. */
    private void finishCompletedLookups() {
        BackgroundLookups started =
                background != null && background.reads().getCompletion().isDone() ? takeLookups() : null;
        if (started != null && !tryCacheResults(started)) {
            prefetcher.forgetSearch(0);
        }
    }

    private @Nullable BackgroundLookups takeLookups() {
        BackgroundLookups started = background;
        background = null;
        if (started != null) {
            committed.runs.getLookupPermits().release(started.lookups().size());
        }
        return started;
    }

    private boolean tryCacheResults(BackgroundLookups started) {
        // After a flush, a newer version than that of the searched runs can have left the memory.
        boolean isValid = started.reads().finishReads() && started.flushedEnd() == committed.getFlushedEnd();
        if (isValid) {
            committed.runs.finishLookups(started.lookups(), this::offerValue);
        }
        return isValid;
    }

    private void readValues(List<KeyLookup> lookups) {
        committed.runs.findValues(lookups.stream().map(lookup -> lookup.key).toList(), this::offerValue);
    }

    private void loadChunk(int position) {
        finishLookups();
        if (!prefetcher.isSearched(position)) {
            loadMissingKeys();
        }
        prefetcher.loadChunk(position);
    }

    private void loadMissingKeys() {
        List<byte[]> keys = listMissingKeys();
        if (keys.size() >= MIN_BATCH_SIZE) {
            committed.runs.findValues(keys, this::offerValue);
        }
    }

    private List<byte[]> listMissingKeys() {
        searchedHead = log.getHead();
        return prefetcher.listMissingKeys();
    }

    private void offerValue(byte[] key, byte @Nullable [] value) {
        long keyHash = Entries.hashKey(key);
        // A version in memory is at least as new as that of the runs.
        if (committed.index.findVersion(key, 0, key.length, keyHash) == VersionLog.NONE) {
            cacheValue(key, keyHash, value);
        }
    }

    /** Adds what the runs hold for {@code key}, which has no version in memory, and returns its address. */
    private long cacheValue(byte[] key, long keyHash, byte @Nullable [] value) {
        return value == null
                ? appendFirstVersion(key, keyHash, Bytes.EMPTY, 0, -1, VersionLog.CLEAN | VersionLog.NEW)
                : appendFirstVersion(key, keyHash, value, 0, value.length, VersionLog.CLEAN);
    }

    private long appendFirstVersion(byte[] key, long keyHash, byte[] value, int start, int length, int flags) {
        long address = log.appendVersion(key, 0, key.length, length, flags, VersionLog.NONE);
        log.setValue(address, keyHash, value, start);
        committed.index.replaceVersion(keyHash, VersionLog.NONE, address);
        return address;
    }

    private boolean isInEmptyRange(byte[] key, int start, int end) {
        return (emptyTo == null || Arrays.compareUnsigned(key, start, end, emptyTo, 0, emptyTo.length) < 0)
                && Arrays.compareUnsigned(key, start, end, emptyFrom, 0, emptyFrom.length) >= 0;
    }

    private void requireOpen() {
        if (isDropped) {
            throw new IllegalStateException("the write buffer was dropped");
        }
    }
}
