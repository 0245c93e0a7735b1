package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;

/** Reads a run sequentially. */
final class RunCursor extends EntryCursor {
    private static final int BLOCKS_PER_READ = 16;

    private final Run run;
    private final EntryFormat format;
    private final PairHasher hasher;
    private final int blockCount;
    private int nextBlock;
    private int offset;
    private int blockEnd;

    RunCursor(Run run, PairHasher hasher) {
        super(
                readDictionary(run, hasher),
                new byte
                        [Math.min(BLOCKS_PER_READ, run.getLayout().dataBlockCount()) * BlockFile.BLOCK_BYTES
                                + EntryFormat.PADDING_BYTES],
                run.getLayout().tally(),
                run.getFile().getReference().getFileName());
        this.hasher = hasher;
        this.run = run;
        format = run.getLayout().getEntryFormat();
        blockCount = run.getLayout().dataBlockCount();
    }

    /** Returns the index of the data block of the current entry. */
    int getBlockIndex() {
        return nextBlock - 1;
    }

    @Override
    boolean readEntry() {
        if (offset >= blockEnd && !startBlock()) {
            return false;
        }
        long header = format.readHeader(array, offset);
        stamp = format.getStamp(header);
        keyCode = format.getKeyCode(header);
        shape = EntryFormat.readShape(header, array, offset + format.headerBytes());
        memberOffset = offset + format.headerBytes() + EntryFormat.getShapeBytes(shape);
        offset = memberOffset + Members.getLength(shape);
        if (offset > blockEnd || keyCode >= keys.getKeyCount()) {
            throw run.describeMalformedEntry();
        }
        if (keyCode == INLINE_KEY) {
            inlineKeyLength = EntryFormat.readLength(array, offset);
            inlineKeyOffset = offset + EntryFormat.getLengthBytes(inlineKeyLength);
            offset = inlineKeyOffset + inlineKeyLength;
            if (offset > blockEnd) {
                throw run.describeMalformedEntry();
            }
            inlineKeyHash = hasher.hashKey(array, inlineKeyOffset, inlineKeyLength);
        }
        hash = hasher.hashPair(getKeyHash(), shape, array, memberOffset);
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
        offset = blockOffset + EntryFormat.BLOCK_HEADER_BYTES;
        blockEnd = EntryFormat.readBlockEnd(array, blockOffset);
        return true;
    }

    private static KeyDictionary readDictionary(Run run, PairHasher hasher) {
        RunLayout layout = run.getLayout();
        ByteReader input = run.getFile().read(layout.getDictionaryStart(), layout.dictionaryBytes());
        KeyDictionary keys = new KeyDictionary();
        keys.readKeys(input, layout.keyCount(), hasher);
        input.requireEnd();
        return keys;
    }
}
