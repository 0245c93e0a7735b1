package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.Arrays;

/**
 * Reads a run's entries in ascending order of their hash prefix. Every hash is computed from the bytes read, and the end is reached
 * only if the count and digest are the expected ones. The fields describe the current entry.
 */
final class RunCursor {
    private static final int BLOCKS_PER_READ = 16;

    /** The key code of an entry whose key is at {@link #inlineKeyOffset} in {@link #array}. */
    static final int INLINE_KEY = -1;

    final KeyDictionary keys;
    final byte[] array;
    long hash;
    long timestamp;
    long digestTerm;
    int shape;
    int memberOffset;
    int keyCode;
    int inlineKeyOffset;
    int inlineKeyLength;
    long inlineKeyHash;

    private final Run run;
    private final EntryFormat format;
    private final PairHasher hasher;
    private final int blockCount;
    private int nextBlock;

    // The entries of the current block.
    private long[] headers = {};
    private int[] shapes = {};
    private int[] memberOffsets = {};
    private long[] hashes = {};
    private int blockEntryCount;
    private int nextIndex;

    private long entryCount;
    private long digest;

    RunCursor(Run run, PairHasher hasher) {
        this.hasher = hasher;
        this.run = run;
        format = run.getLayout().getEntryFormat();
        blockCount = run.getLayout().dataBlockCount();
        keys = readDictionary(run, hasher);
        array = new byte[Math.min(BLOCKS_PER_READ, blockCount) * BlockFile.BLOCK_BYTES + EntryFormat.PADDING_BYTES];
    }

    /** Returns the index of the data block of the current entry. */
    int getBlockIndex() {
        return nextBlock - 1;
    }

    /** Moves to the next entry, and returns false at the end. */
    boolean advance() {
        int previousPrefix = PairHasher.getPrefix(hash);
        if (!readEntry()) {
            new DigestSummary(entryCount, digest).verifyEquals(run.getLayout().digestSummary(), getFileName());
            return false;
        }
        if (PairHasher.getPrefix(hash) < previousPrefix) {
            throw new CorruptionException("entry " + entryCount + " of " + getFileName() + " is out of hash order");
        }
        entryCount++;
        digestTerm = PairHasher.getDigestTerm(hash, timestamp);
        digest += digestTerm;
        return true;
    }

    /** The result is valid until the next {@link #advance}. */
    PackedPair getPair() {
        return new PackedPair(
                shape,
                array,
                memberOffset,
                () -> Arrays.copyOfRange(getKeyArray(), getKeyOffset(), getKeyOffset() + getKeyLength()));
    }

    byte[] getKeyArray() {
        return keyCode == INLINE_KEY ? array : keys.getArray();
    }

    int getKeyOffset() {
        return keyCode == INLINE_KEY ? inlineKeyOffset : keys.getOffset(keyCode);
    }

    int getKeyLength() {
        return keyCode == INLINE_KEY ? inlineKeyLength : keys.getLength(keyCode);
    }

    long getKeyHash() {
        return keyCode == INLINE_KEY ? inlineKeyHash : keys.getHash(keyCode);
    }

    private String getFileName() {
        return run.getFile().getReference().getFileName();
    }

    private boolean readEntry() {
        if (nextIndex == blockEntryCount && !startBlock()) {
            return false;
        }
        int index = nextIndex++;
        timestamp = format.getTimestamp(headers[index]);
        keyCode = format.getKeyCode(headers[index]);
        shape = shapes[index];
        memberOffset = memberOffsets[index];
        hash = hashes[index];
        if (keyCode == INLINE_KEY) {
            readInlineKey(index);
        }
        return true;
    }

    private boolean startBlock() {
        if (nextBlock == blockCount) {
            return false;
        }
        if (nextBlock % BLOCKS_PER_READ == 0) {
            run.getFile().readBlocks(nextBlock, Math.min(BLOCKS_PER_READ, blockCount - nextBlock), array, 0);
        }
        int blockOffset = nextBlock++ % BLOCKS_PER_READ * BlockFile.PAYLOAD_BYTES;
        parseEntries(blockOffset + EntryFormat.BLOCK_HEADER_BYTES, EntryFormat.readBlockEnd(array, blockOffset));
        hashEntries();
        nextIndex = 0;
        return true;
    }

    private void parseEntries(int start, int end) {
        int count = 0;
        for (int offset = start; offset < end; count++) {
            if (count == headers.length) {
                growArrays();
            }
            long header = format.readHeader(array, offset);
            int entryShape = EntryFormat.readShape(header, array, offset + format.headerBytes());
            offset += format.headerBytes() + EntryFormat.getShapeBytes(entryShape);
            headers[count] = header;
            shapes[count] = entryShape;
            memberOffsets[count] = offset;
            offset += Members.getLength(entryShape);
            if (offset <= end && format.getKeyCode(header) == INLINE_KEY) {
                int keyLength = EntryFormat.readLength(array, offset);
                offset += EntryFormat.getLengthBytes(keyLength) + keyLength;
            }
            if (offset > end || format.getKeyCode(header) >= keys.getKeyCount()) {
                throw run.describeMalformedEntry();
            }
        }
        blockEntryCount = count;
    }

    private void growArrays() {
        int capacity = Math.max(16, 2 * headers.length);
        headers = Arrays.copyOf(headers, capacity);
        shapes = Arrays.copyOf(shapes, capacity);
        memberOffsets = Arrays.copyOf(memberOffsets, capacity);
        hashes = new long[capacity];
    }

    /** The keys' hashes are loaded in a loop of their own, so that their cache misses overlap. */
    private void hashEntries() {
        for (int index = 0; index < blockEntryCount; index++) {
            hashes[index] = keys.getHash(Math.max(0, format.getKeyCode(headers[index])));
        }
        for (int index = 0; index < blockEntryCount; index++) {
            long keyHash = hashes[index];
            if (format.getKeyCode(headers[index]) == INLINE_KEY) {
                readInlineKey(index);
                keyHash = inlineKeyHash;
            }
            hashes[index] = hasher.hashPair(keyHash, shapes[index], array, memberOffsets[index]);
        }
    }

    private void readInlineKey(int index) {
        int offset = memberOffsets[index] + Members.getLength(shapes[index]);
        inlineKeyLength = EntryFormat.readLength(array, offset);
        inlineKeyOffset = offset + EntryFormat.getLengthBytes(inlineKeyLength);
        inlineKeyHash = hasher.hashKey(array, inlineKeyOffset, inlineKeyLength);
    }

    private static KeyDictionary readDictionary(Run run, PairHasher hasher) {
        RunLayout layout = run.getLayout();
        ByteReader input = run.getFile().read(layout.getDictionaryStart(), layout.dictionaryBytes());
        KeyDictionary keys = KeyDictionary.readDistinctKeys(input, layout.keyCount(), hasher);
        input.requireEnd();
        return keys;
    }
}
