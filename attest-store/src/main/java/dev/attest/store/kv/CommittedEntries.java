package dev.attest.store.kv;

import dev.attest.store.FormatVersion;
import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries of one store. Addresses divide its {@link VersionLog} into layers:
 *
 * <pre>
 * head | cache | flushedEnd | frozen memtable | frozenEnd | memtable | committedEnd | uncommitted layers | tail
 * </pre>
 *
 * A flush reads only below {@code committedEnd}, which only the application of a commit advances.
 */
final class CommittedEntries implements KeyValueReader {
    /** Keeps all addresses in memory within the 32 bits of the index. */
    private static final long MAX_CACHE_BYTES = 1 << 30;

    /** Limits the cache of a small store, which would otherwise fill with replaced versions. */
    private static final int MAX_CACHE_BYTES_PER_LIVE_BYTE = 16;

    /** A smaller cache would be dropped after its first chunk. */
    private static final long MIN_CHUNK_CACHE_BYTES = 64 << 10;

    /** The number of applied entries whose cache misses overlap. */
    private static final int APPLY_CHUNK_SIZE = 64;

    final VersionLog log = new VersionLog();
    final VersionIndex index;
    final RunList runs;
    private final MemoryAccount memory;
    private long flushedEnd = log.getTail();
    private long frozenEnd = flushedEnd;
    private long committedEnd = flushedEnd;
    private KeyOrder order;
    private long accountedBytes;
    private boolean hasRangeScans;

    CommittedEntries(TableContext context, FileSystem fileSystem, long seed) {
        index = new VersionIndex(log, seed);
        order = new KeyOrder(log, index, flushedEnd);
        runs = new RunList(context, fileSystem);
        memory = context.cacheMemory();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        long address = selectCommittedVersion(findLatestVersion(key));
        return address >= log.getHead() ? log.copyValue(address) : runs.findValue(key, Entries.hashKey(key));
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        return openCursor(from, to, this::selectCommittedVersion).collectEntries(to, limit, maxValueBytes);
    }

    /** Returns all committed entries. Other reads do not move the cursor; it is valid until the entries or runs change. */
    EntryCursor openIndependentCursor() {
        return new MergingCursor(List.of(
                new KeyOrder(log, index, flushedEnd)
                        .openCursor(Bytes.EMPTY, null, committedEnd, this::selectCommittedVersion),
                RunList.mergeRuns(runs.copyRuns())));
    }

    /** Returns the committed entries from {@code from} on. Valid until the next read of this store. */
    EntryCursor openCursor(byte[] from) {
        return openCursor(from, null, this::selectCommittedVersion);
    }

    /** Returns the entries from {@code from} on, seen through the uncommitted layers. Those from {@code to} on are undefined. */
    EntryCursor openLatestCursor(byte[] from, byte @Nullable [] to) {
        return openCursor(from, to, LongUnaryOperator.identity());
    }

    /** Like {@link #openLatestCursor}, with {@code runEntries} in place of the runs. */
    EntryCursor overlayLatestEntries(byte[] from, EntryCursor runEntries) {
        return new MergingCursor(
                List.of(order.openCursor(from, null, committedEnd, LongUnaryOperator.identity()), runEntries));
    }

    private EntryCursor openCursor(byte[] from, byte @Nullable [] to, LongUnaryOperator versionSelector) {
        hasRangeScans |= to != null;
        // Sweeps and queues have no upper bound, and read each chunk once.
        return runs.openCursor(order.openCursor(from, to, committedEnd, versionSelector), from, to != null);
    }

    /** Applies encoded entries. No uncommitted layer is open. */
    void applyEntries(ByteReader input) {
        // An entry has at least 2 bytes.
        int chunkSize = Math.min(APPLY_CHUNK_SIZE, input.getRemaining() / 2 + 1);
        long[] keyHashes = new long[chunkSize];
        long[] addresses = new long[chunkSize];
        int[] hintIndexes = new int[chunkSize];
        while (input.getRemaining() > 0) {
            int start = input.getPosition();
            int count = hashKeys(input, keyHashes);
            index.loadVersions(keyHashes, count, addresses, hintIndexes);
            input.setRange(start, input.getPosition() + input.getRemaining());
            for (int position = 0; position < count; position++) {
                applyEntry(input, keyHashes[position], hintIndexes[position]);
            }
        }
        committedEnd = log.getTail();
    }

    /** Reads entries until {@code keyHashes} is full, and returns their number. */
    private static int hashKeys(ByteReader input, long[] keyHashes) {
        int count = 0;
        while (count < keyHashes.length && input.getRemaining() > 0) {
            int keyLength = input.readVarInt();
            int valueLength = input.readVarInt() - 1;
            keyHashes[count++] = Entries.hashKey(input.getArray(), input.skip(keyLength), keyLength);
            input.skip(Math.max(0, valueLength));
        }
        return count;
    }

    private void applyEntry(ByteReader input, long keyHash, int hintIndex) {
        byte[] array = input.getArray();
        int keyLength = input.readVarInt();
        int valueLength = input.readVarInt() - 1;
        int keyStart = input.skip(keyLength);
        int valueStart = input.skip(Math.max(0, valueLength));
        long address = index.findVersion(array, keyStart, keyLength, keyHash, hintIndex);
        if (address < frozenEnd
                || log.getValueLength(address) != valueLength
                || log.hasFlag(address, VersionLog.CLEAN)) {
            long previous = address;
            address = log.appendVersion(array, keyStart, keyLength, valueLength, 0, previous);
            index.replaceVersion(keyHash, previous, address);
        }
        log.setValue(address, keyHash, array, valueStart);
    }

    /** Applies the sealed layer, which ends at {@code sealedEnd}. */
    void commitVersions(long sealedEnd) {
        committedEnd = sealedEnd;
    }

    /** Changes only when a flush is installed, so the runs' values for keys that are not in memory hold until then. */
    long getFlushedEnd() {
        return flushedEnd;
    }

    long getCommittedEnd() {
        return committedEnd;
    }

    /** Removes the uncommitted versions from {@code start} on. */
    void discardVersions(long start) {
        long end = log.getTail();
        if (start == end) {
            return;
        }
        for (long address = log.findVersion(start, end); address < end; address = log.findNextVersion(address, end)) {
            // The first version of a key undoes the later ones too.
            if (log.getPrevious(address) < start && !log.hasFlag(address, VersionLog.DEAD)) {
                index.replaceVersion(
                        log.hashKey(address), findLatestVersion(log.copyKey(address)), log.getPrevious(address));
            }
        }
        log.truncate(start);
        order = new KeyOrder(log, index, flushedEnd);
    }

    long getMemtableBytes() {
        return committedEnd - frozenEnd;
    }

    /** Writes one entry again, if there is any, so that the next flush has a run to record its transition in. */
    void rewriteFirstEntry() {
        EntryCursor cursor = openCursor(Bytes.EMPTY);
        if (cursor.advance()) {
            ByteWriter entry = new ByteWriter(64);
            cursor.writeEntry(entry);
            applyEntries(new ByteReader(entry.toByteArray()));
        }
    }

    /** Freezes the memtable, after which the store has {@code digest}. The job calls {@code onInstall} last. */
    TableJob prepareFlush(long digest, FormatVersion version, Runnable onInstall) {
        StateTransition transition = new StateTransition(runs.getLastDigest(), digest);
        FrozenMemtable frozen = new FrozenMemtable(log.createRewrite(), frozenEnd, committedEnd);
        boolean hasOlderRuns = !runs.copyRuns().isEmpty();
        frozenEnd = committedEnd;
        return new TableJob() {
            private @Nullable Run output;

            @Override
            public long getCostBytes() {
                return frozen.end() - frozen.start();
            }

            @Override
            public void run(JobContext context) {
                output = RunWriter.writeRun(
                        context, frozen.openCursor(), hasOlderRuns, transition, version != FormatVersion.V1);
            }

            @Override
            public void install() {
                if (output != null) {
                    runs.insertRun(0, output);
                }
                flushedEnd = frozenEnd;
                order = new KeyOrder(log, index, flushedEnd);
                onInstall.run();
            }
        };
    }

    /** Evicts the oldest flushed versions while this task is above its share. */
    void trimCache(long liveBytes) {
        updateAccount();
        long cacheBytes = flushedEnd - log.getHead();
        long maxCacheBytes = Math.min(MAX_CACHE_BYTES, MAX_CACHE_BYTES_PER_LIVE_BYTE * Math.max(0, liveBytes));
        long evictedBytes = Math.min(cacheBytes, Math.max(memory.getExcessBytes(), cacheBytes - maxCacheBytes));
        if (evictedBytes > 0) {
            log.dropBelow(log.getHead() + evictedBytes);
            if (index.getMemoryBytes() > 4 * (log.getTail() - log.getHead())) {
                index.rebuildSlots();
            }
            updateAccount();
        }
        runs.trimPages();
        // Versions are evicted first. An excess that remains is that of the chunks of several stores.
        long chunkBytes = hasRangeScans ? memory.getFairShareBytes() / 2 - 2 * memory.getExcessBytes() : 0;
        runs.limitChunks(chunkBytes < MIN_CHUNK_CACHE_BYTES ? 0 : chunkBytes);
    }

    private long findLatestVersion(byte[] key) {
        return index.findVersion(key, 0, key.length, Entries.hashKey(key));
    }

    /** Returns an address below the head if only the runs have the committed version. */
    private long selectCommittedVersion(long latest) {
        long address = latest;
        while (address >= committedEnd && !log.hasFlag(address, VersionLog.CLEAN)) {
            address = log.getPrevious(address);
        }
        return address;
    }

    private void updateAccount() {
        long byteCount = flushedEnd - log.getHead() + index.getMemoryBytes() + runs.getChunkBytes();
        if (byteCount != accountedBytes) {
            memory.reserve(byteCount - accountedBytes);
            accountedBytes = byteCount;
        }
    }
}
