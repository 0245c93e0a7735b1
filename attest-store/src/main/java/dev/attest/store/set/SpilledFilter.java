package dev.attest.store.set;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;

/** Builds the blocks of a {@link BloomFilter} in a temporary file, from hashes in ascending order of their prefix. */
final class SpilledFilter implements FilterBuilder {
    private final BlockFileWriter temporaryFile;
    private final int lineCount;
    private int writtenLineCount;
    /** Two blocks stay in memory, because the hashes of one prefix can select two adjacent lines. */
    private final BloomFilter[] blocks = {BloomFilter.forOneBlock(), BloomFilter.forOneBlock()};

    SpilledFilter(long entryCount, BlockFileWriter temporaryFile) {
        this.temporaryFile = temporaryFile;
        lineCount = BloomFilter.computeLineCount(entryCount);
    }

    @Override
    public int getLineCount() {
        return lineCount;
    }

    @Override
    public void addHash(long hash) {
        int line = BloomFilter.getLine(hash, lineCount);
        while (line >= writtenLineCount + blocks.length * BloomFilter.LINES_PER_BLOCK) {
            writeBlock();
        }
        blocks[(line - writtenLineCount) / BloomFilter.LINES_PER_BLOCK].addToLine(
                line % BloomFilter.LINES_PER_BLOCK, hash);
    }

    @Override
    public void writeTo(BlockFileWriter output) {
        while (writtenLineCount < lineCount) {
            writeBlock();
        }
        BlockFile file = temporaryFile.finish();
        byte[] block = new byte[BlockFile.BLOCK_BYTES];
        for (int blockIndex = 0; blockIndex < writtenLineCount / BloomFilter.LINES_PER_BLOCK; blockIndex++) {
            output.write(block, 0, file.readBlock(blockIndex, block));
        }
    }

    private void writeBlock() {
        blocks[0].writeTo(temporaryFile);
        blocks[0] = blocks[1];
        blocks[1] = BloomFilter.forOneBlock();
        writtenLineCount += BloomFilter.LINES_PER_BLOCK;
    }
}
