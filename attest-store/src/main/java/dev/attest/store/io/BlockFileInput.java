package dev.attest.store.io;

/** Reads a range of a {@link BlockFile} sequentially. Read-ahead starts at one block and doubles. */
public final class BlockFileInput {
    private final BlockFile file;
    private final long end;
    private final int maxReadAheadBlocks;
    private int readAheadBlocks = 1;
    private long bufferedEnd;
    private ByteReader buffer = new ByteReader(Bytes.EMPTY);

    BlockFileInput(BlockFile file, long start, long end, int maxReadAheadBlocks) {
        this.file = file;
        this.end = end;
        this.maxReadAheadBlocks = maxReadAheadBlocks;
        bufferedEnd = start;
    }

    /** Returns the file position of the next unread byte. */
    public long getPosition() {
        return bufferedEnd - buffer.getRemaining();
    }

    public long getRemaining() {
        return end - getPosition();
    }

    /**
     * Returns the buffer, with at least {@code byteCount} unread bytes, or all that remain in the range. Reading from it
     * advances this input. The next call can move its bytes or return another buffer.
     */
    public ByteReader require(int byteCount) {
        while (buffer.getRemaining() < byteCount && bufferedEnd < end) {
            fillBuffer();
        }
        return buffer;
    }

    private void fillBuffer() {
        long firstBlockIndex = bufferedEnd / BlockFile.PAYLOAD_BYTES;
        int blockCount = (int) Math.min(readAheadBlocks, (end - 1) / BlockFile.PAYLOAD_BYTES - firstBlockIndex + 1);
        readAheadBlocks = Math.min(2 * readAheadBlocks, maxReadAheadBlocks);
        int keptCount = buffer.getRemaining();
        int capacity = keptCount + blockCount * BlockFile.BLOCK_BYTES;
        ByteReader previous = buffer;
        if (buffer.getArray().length < capacity) {
            buffer = new ByteReader(new byte[capacity + keptCount]);
        }
        System.arraycopy(previous.getArray(), previous.getPosition(), buffer.getArray(), 0, keptCount);
        long blockStart = firstBlockIndex * BlockFile.PAYLOAD_BYTES;
        long newEnd =
                Math.min(end, blockStart + file.readBlocks(firstBlockIndex, blockCount, buffer.getArray(), keptCount));
        // Only the first read starts inside a block, and it keeps no bytes.
        buffer.setRange((int) (bufferedEnd - blockStart), keptCount + (int) (newEnd - blockStart));
        bufferedEnd = newEnd;
    }
}
