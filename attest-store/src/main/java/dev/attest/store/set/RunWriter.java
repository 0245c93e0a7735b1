package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.Arrays;

/** Writes the file that {@link RunLayout} describes, from entries in ascending order of their hash prefix. */
final class RunWriter {
    /** Bounds the memory of a merge. Further keys are stored in their entries. */
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    private final BlockFileWriter output;
    private final EntryFormat format;
    private final long maxStamp;
    private final BloomFilter filter;
    private final KeyDictionary keys = new KeyDictionary();
    private final ByteWriter index = new ByteWriter(64);
    private final byte[] block = new byte[BlockFile.PAYLOAD_BYTES + EntryFormat.PADDING_BYTES];
    /** The end of the entries in {@link #block}, or 0 if no block is started. */
    private int blockLength;

    /** The offset in {@link #block} of the last entry, or 0 if the block has none. */
    private int lastOffset;

    private long lastHash;
    private long entryCount;
    private long digest;

    RunWriter(BlockFileWriter output, long minStamp, long maxStamp, long maxEntryCount, int maxKeyCount) {
        int keyBits = Math.min(EntryFormat.MAX_KEY_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(maxKeyCount));
        this.output = output;
        this.format = EntryFormat.forRange(minStamp, maxStamp, keyBits);
        this.maxStamp = maxStamp;
        this.filter = BloomFilter.forEntryCount(maxEntryCount);
    }

    /**
     * Returns this run's code for the key of {@code entry}, or {@link EntryCursor#INLINE_KEY} if the dictionary is full.
     * Entries come in hash order, so frequent keys come first.
     */
    int assignKeyCode(EntryCursor entry) {
        long keyHash = entry.getKeyHash();
        int code = keys.findCode(keyHash, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        if (code != KeyDictionary.ABSENT) {
            return code;
        }
        if (keys.getKeyCount() + 1 >= 1 << format.keyBits() || keys.getKeyBytes() >= MAX_DICTIONARY_BYTES) {
            return EntryCursor.INLINE_KEY;
        }
        return keys.addKey(keyHash, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
    }

    /** @param keyCode the result of {@link #assignKeyCode} */
    void writeEntry(EntryCursor entry, int keyCode) {
        int shape = entry.shape;
        int entryBytes = format.headerBytes() + EntryFormat.getShapeBytes(shape) + Members.getLength(shape);
        if (keyCode == EntryCursor.INLINE_KEY) {
            entryBytes += EntryFormat.getLengthBytes(entry.getKeyLength()) + entry.getKeyLength();
        }
        if (blockLength == 0 || blockLength + entryBytes > BlockFile.PAYLOAD_BYTES) {
            endBlock();
            index.writeInt(PairHasher.getPrefix(entry.hash));
            blockLength = EntryFormat.BLOCK_HEADER_BYTES;
            lastOffset = 0;
        }
        Bytes.putLong(block, blockLength, format.encodeHeader(shape, keyCode, entry.stamp));
        int offset = blockLength + format.headerBytes();
        if (Members.getKind(shape) == Members.RAW) {
            offset = EntryFormat.writeLength(Members.getLength(shape), block, offset);
        }
        Members.copy(shape, entry.array, entry.memberOffset, block, offset);
        if (keyCode == EntryCursor.INLINE_KEY) {
            offset = EntryFormat.writeLength(entry.getKeyLength(), block, offset + Members.getLength(shape));
            System.arraycopy(entry.getKeyArray(), entry.getKeyOffset(), block, offset, entry.getKeyLength());
        }
        if (entry.hash == lastHash && isLastPair(entryBytes)) {
            keepNewerEntry(entry, entryBytes);
            return;
        }
        lastHash = entry.hash;
        lastOffset = blockLength;
        blockLength += entryBytes;
        filter.addHash(entry.hash);
        entryCount++;
        digest += PairHasher.getDigestTerm(entry.hash, entry.stamp);
    }

    /** Completes and syncs the file, which must have an entry. The result has its whole filter in memory. */
    Run finishRun() {
        endBlock();
        int dataBlockCount = index.getLength() / 4;
        filter.writeTo(output);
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
                new Tally(entryCount, digest),
                format.minStamp(),
                maxStamp,
                format.keyBits(),
                dataBlockCount,
                filter.getLineCount(),
                keys.getKeyCount(),
                dictionary.getLength());
        return new Run(output.finish(), layout, filter);
    }

    /** Returns whether the entry encoded at {@link #blockLength} differs from the last one only in its stamp. */
    private boolean isLastPair(int entryBytes) {
        if (lastOffset == 0 || blockLength - lastOffset != entryBytes) {
            return false;
        }
        int headerBytes = format.headerBytes();
        return format.clearStamp(format.readHeader(block, lastOffset))
                        == format.clearStamp(format.readHeader(block, blockLength))
                && Members.areEqual(
                        entryBytes - headerBytes, block, lastOffset + headerBytes, block, blockLength + headerBytes);
    }

    /** Keeps a pair that is added again and again from filling blocks, all of which its lookups would read. */
    private void keepNewerEntry(EntryCursor entry, int entryBytes) {
        long lastStamp = format.getStamp(format.readHeader(block, lastOffset));
        if (entry.stamp > lastStamp) {
            System.arraycopy(block, blockLength, block, lastOffset, entryBytes);
            digest += PairHasher.getDigestTerm(lastHash, entry.stamp) - PairHasher.getDigestTerm(lastHash, lastStamp);
        }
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
