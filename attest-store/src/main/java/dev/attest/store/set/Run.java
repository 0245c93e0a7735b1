package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.MemoryAccount;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** An immutable file of entries, with the parts of it that are in memory. Creating it reads nothing. Thread-safe. */
final class Run {
    /** With this many words in memory, too few candidates fail the filter on disk to repay reading it. */
    private static final int SUFFICIENT_WORD_COUNT = BloomFilter.WORDS_PER_LINE - 1;

    private static final ThreadLocal<byte[]> BLOCK =
            ThreadLocal.withInitial(() -> new byte[BlockFile.PAYLOAD_BYTES + EntryFormat.PADDING_BYTES]);

    /**
     * A filter exists twice while its size changes, and all tasks follow the same share. So that this cannot exhaust the
     * memory, only one filter above this word count grows at a time, and one shrinks.
     */
    private static final int LARGE_FILTER_LENGTH = (4 << 20) / Long.BYTES;

    private static final Lock GROWTH_LOCK = new ReentrantLock();

    private static final long GROWTH_POLL_NANOS = 1_000_000;
    private static final Object TRUNCATION_LOCK = new Object();

    private final BlockFile file;
    private final RunLayout layout;
    private final EntryFormat format;
    private final MemoryAccount memory;
    private final Object filterLock = new Object();
    private @Nullable CollisionSearch collisionSearch;
    private boolean isReleased;
    private volatile @Nullable RunIndex index;
    private final AtomicReference<@Nullable BloomFilter> filter;

    /** Null for a run of format version 1, until it has been scanned. */
    private volatile @Nullable BucketDigests digests;

    /** False while only the manifest says what the file holds: it has no label, and has not been scanned. */
    private volatile boolean isVerified = true;

    Run(
            BlockFile file,
            RunLayout layout,
            @Nullable BucketDigests digests,
            @Nullable BloomFilter filter,
            MemoryAccount memory) {
        this.memory = memory;
        this.digests = digests;
        this.file = file;
        this.layout = layout;
        this.format = layout.getEntryFormat();
        this.filter = new AtomicReference<>(filter);
    }

    static Run readFrom(ByteReader input, BlockFile file, FormatVersion version, MemoryAccount memory) {
        RunLayout layout = RunLayout.readFrom(input, file);
        BucketDigests digests =
                version != FormatVersion.V1 && input.readVarIntAtMost(1) == 1 ? BucketDigests.readFrom(input) : null;
        file.verifyLabel(output -> layout.writeWithDigests(output, digests));
        Run run = new Run(file, layout, digests, null, memory);
        run.isVerified = file.hasLabel();
        return run;
    }

    void writeTo(ByteWriter output, FormatVersion version) {
        if (version == FormatVersion.V1) {
            layout.writeTo(output);
        } else {
            layout.writeWithDigests(output, digests);
        }
    }

    @Nullable
    BucketDigests getDigests() {
        return digests;
    }

    void setDigests(BucketDigests scanned) {
        digests = scanned;
    }

    boolean isVerified() {
        return isVerified;
    }

    /** Throws {@link CorruptionException} unless the entries are those that the manifest describes. */
    void verifyEntries(PairHasher hasher, Runnable cancellationCheck) {
        BucketDigests stated = digests;
        BucketLayout buckets = stated == null ? new BucketLayout(BucketLayout.MAX_WIDTH_BITS, 0) : stated.getLayout();
        BucketDigests scanned = scanDigests(buckets, hasher, cancellationCheck);
        if (stated != null) {
            scanned.combineBuckets(buckets)
                    .verifyEquals(
                            stated.combineBuckets(buckets), file.getReference().getFileName());
        }
        isVerified = true;
    }

    /** Computes the digests from the entries, and compares those with the layout. */
    BucketDigests scanDigests(BucketLayout buckets, PairHasher hasher, Runnable cancellationCheck) {
        BucketDigests scanned = new BucketDigests(buckets);
        for (RunCursor entry = new RunCursor(this, hasher); entry.advance(); ) {
            cancellationCheck.run();
            if (entry.timestamp > layout.maxTimestamp()) {
                throw new CorruptionException(file.getReference().getFileName()
                        + " has an entry above its maxTimestamp " + layout.maxTimestamp());
            }
            scanned.addEntry(entry.hash, entry.timestamp);
        }
        return scanned;
    }

    MemoryAccount getMemory() {
        return memory;
    }

    BlockFile getFile() {
        return file;
    }

    RunLayout getLayout() {
        return layout;
    }

    long getEntryCount() {
        return layout.digestSummary().count();
    }

    @Nullable
    BloomFilter getFilter() {
        return filter.get();
    }

    double getFilterWordCount() {
        BloomFilter current = filter.get();
        return current == null ? 0 : current.getWordCount();
    }

    /** Keeps at least {@code wordCount} words of each filter line in memory. Waits for another thread's load. */
    void loadFilter(double wordCount, Runnable afterRead) {
        BloomFilter current = filter.get();
        if (current != null && isLarge(current)) {
            // afterRead throws if this load is cancelled, so closing a store never waits for another task's load.
            while (!GROWTH_LOCK.tryLock()) {
                afterRead.run();
                LockSupport.parkNanos(GROWTH_POLL_NANOS);
            }
            try {
                readFilter(wordCount, afterRead);
            } finally {
                GROWTH_LOCK.unlock();
            }
        } else {
            readFilter(wordCount, afterRead);
        }
    }

    private static boolean isLarge(BloomFilter filter) {
        return filter.getLineCount() * filter.getWordCount() > LARGE_FILTER_LENGTH;
    }

    private void readFilter(double wordCount, Runnable afterRead) {
        synchronized (filterLock) {
            if (getFilterWordCount() < wordCount) {
                replaceFilter(BloomFilter.readFrom(file, layout, wordCount, memory, afterRead));
            }
        }
    }

    /** Keeps at most {@code wordCount} words of each filter line in memory. */
    void truncateFilter(double wordCount) {
        BloomFilter current = filter.get();
        if (current != null && current.getWordCount() > wordCount) {
            synchronized (isLarge(current) ? TRUNCATION_LOCK : current) {
                BloomFilter truncated = wordCount == 0 ? null : current.truncateLines(wordCount, memory);
                if (current.isValid()) {
                    replaceFilter(truncated);
                } else if (truncated != null) {
                    truncated.release();
                }
            }
        }
    }

    private void replaceFilter(@Nullable BloomFilter next) {
        BloomFilter previous = filter.getAndSet(next);
        if (previous != null) {
            previous.release();
        }
    }

    /** Frees the filter and the index. */
    synchronized void releaseMemory() {
        isReleased = true;
        replaceFilter(null);
        RunIndex current = index;
        index = null;
        if (current != null) {
            current.release();
        }
    }

    /** Returns the newest timestamp of a pair, or {@link SetState#NO_TIMESTAMP}, by reading the file. */
    long findTimestamp(PairBatch pairs, int pairIndex) {
        byte[] block = BLOCK.get();
        long hash = pairs.getHashes()[pairIndex];
        if (getFilterWordCount() < SUFFICIENT_WORD_COUNT && !BloomFilter.mayContain(file, layout, hash, block)) {
            return SetState.NO_TIMESTAMP;
        }
        return searchEntries(pairs, pairIndex);
    }

    /** Like {@link #findTimestamp}, for a pair that has passed a filter. */
    long searchEntries(PairBatch pairs, int pairIndex) {
        byte[] block = BLOCK.get();
        long hash = pairs.getHashes()[pairIndex];
        RunIndex blocks = loadIndex();
        int prefix = PairHasher.getPrefix(hash);
        int lastBlock = blocks.findLastBlock(prefix);
        if (lastBlock >= CollisionSearch.MIN_BLOCK_COUNT
                && blocks.getFirstPrefix(lastBlock - CollisionSearch.MIN_BLOCK_COUNT) == prefix) {
            return getCollisionSearch()
                    .selectBlocks(prefix, pairs.getPair(pairIndex))
                    .mapToLong(blockIndex -> searchBlock(blockIndex, block, pairs, pairIndex))
                    .max()
                    .orElseThrow();
        }
        long timestamp = SetState.NO_TIMESTAMP;
        for (int blockIndex = lastBlock; blockIndex >= 0; blockIndex--) {
            timestamp = Math.max(timestamp, searchBlock(blockIndex, block, pairs, pairIndex));
            // Entries with one prefix can span several blocks.
            if (blocks.getFirstPrefix(blockIndex) != prefix) {
                break;
            }
        }
        return timestamp;
    }

    /** Reads the index at the first call. */
    RunIndex loadIndex() {
        RunIndex current = index;
        return current != null ? current : readIndex();
    }

    private synchronized RunIndex readIndex() {
        RunIndex current = index;
        if (current == null) {
            if (isReleased) {
                throw new IllegalStateException(file.getReference().getFileName() + " was replaced during a lookup");
            }
            current = new RunIndex(file, layout, memory);
            index = current;
        }
        return current;
    }

    private synchronized CollisionSearch getCollisionSearch() {
        if (collisionSearch == null) {
            collisionSearch = new CollisionSearch(this);
        }
        return collisionSearch;
    }

    private long searchBlock(int blockIndex, byte[] block, PairBatch pairs, int pairIndex) {
        file.readBlock(blockIndex, block);
        int expectedShape = pairs.getShape(pairIndex);
        // Most entries differ in the first byte of the member.
        boolean isEmpty = Members.getLength(expectedShape) == 0;
        byte firstByte = isEmpty ? 0 : pairs.getArray()[pairs.getMemberOffset(pairIndex)];
        long timestamp = SetState.NO_TIMESTAMP;
        int end = EntryFormat.readBlockEnd(block, 0);
        // Any word is right for a shorter member, which is no UUID.
        long firstWord = Members.getLength(expectedShape) < Long.BYTES
                ? 0
                : Bytes.getLong(pairs.getArray(), pairs.getMemberOffset(pairIndex));
        for (int offset = format.skipOtherUuids(block, EntryFormat.BLOCK_HEADER_BYTES, end, firstWord);
                offset < end;
                offset = format.skipOtherUuids(block, offset, end, firstWord)) {
            long header = format.readHeader(block, offset);
            int shape = EntryFormat.readShape(header, block, offset + format.headerBytes());
            offset += format.headerBytes() + EntryFormat.getShapeBytes(shape);
            int keyCode = format.getKeyCode(header);
            if (offset + Members.getLength(shape) > end || keyCode >= layout.keyCount()) {
                throw describeMalformedEntry();
            }
            boolean isMatch =
                    (block[offset] == firstByte || isEmpty) && pairs.isMember(pairIndex, shape, block, offset);
            offset += Members.getLength(shape);
            if (keyCode == RunCursor.INLINE_KEY) {
                int keyLength = EntryFormat.readLength(block, offset);
                offset += EntryFormat.getLengthBytes(keyLength) + keyLength;
                if (offset > end) {
                    throw describeMalformedEntry();
                }
                isMatch = isMatch && pairs.isKey(pairIndex, block, offset - keyLength, keyLength);
            } else {
                isMatch = isMatch && loadIndex().isDictionaryKey(keyCode, pairs.copyKey(pairIndex));
            }
            if (isMatch) {
                timestamp = Math.max(timestamp, format.getTimestamp(header));
            }
        }
        return timestamp;
    }

    CorruptionException describeMalformedEntry() {
        return new CorruptionException(
                file.getReference().getFileName() + " has an entry that exceeds its block or its dictionary");
    }
}
