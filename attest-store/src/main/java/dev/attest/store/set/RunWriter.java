package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the file that {@link RunLayout} describes, from entries in ascending order of their hash prefix. */
final class RunWriter {
    /** Bounds the memory of a merge. Further keys are stored in their entries. */
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    private static final int MAX_KEY_COUNT = (1 << EntryFormat.MAX_KEY_BITS) - 1;
    private static final int UNASSIGNED = -2;

    private final BlockFileWriter output;
    private final EntryFormat format;
    private final long maxTimestamp;
    private final FilterBuilder filter;
    private final KeyDictionary keys;
    private final ByteWriter index = new ByteWriter(64);
    private final byte[] block = new byte[BlockFile.PAYLOAD_BYTES + EntryFormat.PADDING_BYTES];
    /** The end of the entries in {@link #block}, or 0 if no block is started. */
    private int blockLength;

    private long entryCount;
    private long digest;

    private byte[] inlineKeyArray = Bytes.EMPTY;
    private int inlineKeyOffset;
    private int inlineKeyLength;

    /** The caller writes or subtracts each entry of {@code input}, and adds the hashes of those that it writes. The writer adds to {@code keys}, which has at most {@code maxKeyCount} keys. */
    RunWriter(
            BlockFileWriter output,
            long minTimestamp,
            long maxTimestamp,
            DigestSummary input,
            KeyDictionary keys,
            long maxKeyCount,
            FilterBuilder filter) {
        int keyBits = Math.min(EntryFormat.MAX_KEY_BITS, Long.SIZE - Long.numberOfLeadingZeros(maxKeyCount));
        this.output = output;
        this.keys = keys;
        this.format = EntryFormat.forRange(minTimestamp, maxTimestamp, keyBits);
        this.maxTimestamp = maxTimestamp;
        this.filter = filter;
        entryCount = input.count();
        digest = input.digest();
    }

    /** Returns an empty dictionary for a run whose inputs have {@code inputKeyCount} keys together. */
    static KeyDictionary createDictionary(long inputKeyCount) {
        return new KeyDictionary((int) Math.min(inputKeyCount, MAX_KEY_COUNT));
    }

    /**
     * Returns the array in which {@link #mapKeyCode} has its results for {@code source}. If all its entries are written, its keys
     * are added to {@code target} now, in sequence, instead of with a cache miss at each first use.
     */
    static int[] createCodeMap(KeyDictionary source, boolean areAllWritten, KeyDictionary target) {
        if (areAllWritten) {
            return target.importKeys(source, MAX_KEY_COUNT, MAX_DICTIONARY_BYTES);
        }
        int[] codeMap = new int[source.getKeyCount()];
        Arrays.fill(codeMap, UNASSIGNED);
        return codeMap;
    }

    /** Like {@link #assignKeyCode}, for the key with {@code sourceCode} in {@code source}. */
    int mapKeyCode(KeyDictionary source, int sourceCode, int[] codeMap) {
        int code = codeMap[sourceCode];
        return code >= 0 ? code : mapUncodedKey(source, sourceCode, codeMap);
    }

    private int mapUncodedKey(KeyDictionary source, int sourceCode, int[] codeMap) {
        int offset = source.getOffset(sourceCode);
        int length = source.getLength(sourceCode);
        codeMap[sourceCode] = codeMap[sourceCode] == UNASSIGNED
                ? assignKeyCode(source.getHash(sourceCode), source.getArray(), offset, length)
                : setInlineKey(source.getArray(), offset, length);
        return codeMap[sourceCode];
    }

    /**
     * Returns this run's code for the next entry's key, or {@link RunCursor#INLINE_KEY} if the dictionary is full.
     * Entries come in hash order, so frequent keys come first.
     */
    int assignKeyCode(long keyHash, byte[] array, int offset, int length) {
        int code = keys.findCode(keyHash, array, offset, length);
        if (code != KeyDictionary.ABSENT) {
            return code;
        }
        if (isDictionaryFull(keys, format.keyBits())) {
            return setInlineKey(array, offset, length);
        }
        return keys.addKey(keyHash, array, offset, length);
    }

    static boolean isDictionaryFull(KeyDictionary keys, int keyBits) {
        return keys.getKeyCount() + 1 >= 1 << keyBits || keys.getKeyBytes() >= MAX_DICTIONARY_BYTES;
    }

    private int setInlineKey(byte[] array, int offset, int length) {
        inlineKeyArray = array;
        inlineKeyOffset = offset;
        inlineKeyLength = length;
        return RunCursor.INLINE_KEY;
    }

    /** {@code keyCode} is the latest result of {@link #mapKeyCode} or {@link #assignKeyCode}. */
    void writeEntry(int prefix, long timestamp, int keyCode, int shape, byte[] array, int memberOffset) {
        int entryBytes = format.headerBytes() + EntryFormat.getShapeBytes(shape) + Members.getLength(shape);
        if (keyCode == RunCursor.INLINE_KEY) {
            entryBytes += EntryFormat.getLengthBytes(inlineKeyLength) + inlineKeyLength;
        }
        if (blockLength == 0 || blockLength + entryBytes > BlockFile.PAYLOAD_BYTES) {
            startBlock(prefix);
        }
        int start = blockLength;
        Bytes.putLong(block, start, format.encodeHeader(shape, keyCode, timestamp));
        int offset = start + format.headerBytes();
        if (Members.getKind(shape) == Members.RAW) {
            offset = EntryFormat.writeLength(Members.getLength(shape), block, offset);
        }
        Members.copy(shape, array, memberOffset, block, offset);
        if (keyCode == RunCursor.INLINE_KEY) {
            offset = EntryFormat.writeLength(inlineKeyLength, block, offset + Members.getLength(shape));
            System.arraycopy(inlineKeyArray, inlineKeyOffset, block, offset, inlineKeyLength);
        }

        blockLength = start + entryBytes;
    }

    /** Takes an entry that has expired out of the run's digest summary. */
    void subtractEntry(long hash, long timestamp) {
        entryCount--;
        digest -= PairHasher.getDigestTerm(hash, timestamp);
    }

    void addHashes(long[] hashes, int hashCount) {
        filter.addHashes(hashes, hashCount);
    }

    /** Completes and syncs the file, which must have an entry. The result keeps a filter that was built in memory. */
    Run finishRun(@Nullable BucketDigests digests, MemoryAccount memory) {
        endBlock();
        int dataBlockCount = index.getLength() / 4;
        BloomFilter resident = filter.finishFilter(output);
        ByteWriter dictionary = new ByteWriter(keys.getKeyBytes() + keys.getKeyCount());
        for (int code = 0; code < keys.getKeyCount(); code++) {
            if (code % RunLayout.KEYS_PER_GROUP == 0) {
                index.writeInt(dictionary.getLength());
            }
            keys.writeKey(code, dictionary);
        }
        output.write(dictionary);
        output.write(index);
        RunLayout layout = new RunLayout(
                new DigestSummary(entryCount, digest),
                format.minTimestamp(),
                maxTimestamp,
                format.keyBits(),
                dataBlockCount,
                filter.getLineCount(),
                keys.getKeyCount(),
                dictionary.getLength());

        return new Run(
                output.finish(digests == null ? null : label -> layout.writeWithDigests(label, digests)),
                layout,
                digests,
                resident,
                memory);
    }

    private void startBlock(int firstPrefix) {
        endBlock();
        index.writeInt(firstPrefix);
        blockLength = EntryFormat.BLOCK_HEADER_BYTES;
    }

    private void endBlock() {
        if (blockLength > 0) {
            block[0] = (byte) blockLength;
            block[1] = (byte) (blockLength >>> 8);
            Arrays.fill(block, blockLength, BlockFile.PAYLOAD_BYTES, (byte) 0);
            output.write(block, 0, BlockFile.PAYLOAD_BYTES);
        }
    }
}
