package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.JobContext;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * A file in which one block answers for several runs, so that a lookup needs one read while their filters are not in memory
 * (journal/combined-filter.md). A block covers a range of hashes, and holds the filter lines of that range from each
 * <em>column</em>, which is one run's filter.
 *
 * <p>A run is <em>covered</em> by the columns whose digest summaries sum to its own, so a merge of covered runs is covered unless it
 * drops an entry. Only the store's thread changes the coverage, and never during a lookup.
 */
final class CombinedFilter {
    /** Each column wastes up to two lines of a block. */
    static final int MAX_COLUMN_COUNT = 24;

    /** Leaves 0.5% of false positives for each column. */
    private static final int WORDS_PER_LINE = 6;

    private static final int LINE_BYTES = 8 * WORDS_PER_LINE;
    private static final int LINES_PER_BLOCK = BlockFile.PAYLOAD_BYTES / LINE_BYTES;

    /** Starts the manifest's entry, where that of a run has its count of entries. */
    private static final byte ENTRY_MARKER = 0;

    private record Column(DigestSummary digestSummary, int lineCount) {
        int getFirstLine(int blockIndex, int blockCount) {
            return (int) ((long) blockIndex * lineCount / blockCount);
        }

        int getLinesPerBlock(int blockCount) {
            return lineCount / blockCount + 2;
        }
    }

    private final BlockFile file;
    private final List<Column> columns;
    private final int blockCount;
    private final int[] columnOffsets;

    /** For each covered run, one bit for each of its columns. */
    private final IdentityHashMap<Run, Integer> columnMasks = new IdentityHashMap<>();

    private CombinedFilter(BlockFile file, List<Column> columns) {
        this.file = file;
        this.columns = columns;
        blockCount = computeBlockCount(columns);
        columnOffsets = new int[columns.size()];
        for (int index = 1; index < columnOffsets.length; index++) {
            columnOffsets[index] =
                    columnOffsets[index - 1] + columns.get(index - 1).getLinesPerBlock(blockCount) * LINE_BYTES;
        }
    }

    /** Writes the file for {@code runs}, from their filters on disk. */
    static CombinedFilter combineFilters(List<Run> runs, JobContext context) {
        List<Column> columns = runs.stream()
                .map(run -> new Column(
                        run.getLayout().digestSummary(), run.getLayout().filterLineCount()))
                .toList();
        List<LineReader> readers = runs.stream().map(LineReader::new).toList();
        int blockCount = computeBlockCount(columns);
        BlockFileWriter output = context.createFile();
        byte[] block = new byte[BlockFile.PAYLOAD_BYTES];
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            for (int index = 0, offset = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                int firstLine = column.getFirstLine(blockIndex, blockCount);
                int lineCount = column.getLinesPerBlock(blockCount);
                readers.get(index)
                        .copyLines(firstLine, Math.min(column.lineCount(), firstLine + lineCount), block, offset);
                offset += lineCount * LINE_BYTES;
            }
            output.write(block, 0, block.length);
        }
        CombinedFilter filter = new CombinedFilter(output.finish(label -> writeColumns(columns, label)), columns);
        for (int index = 0; index < runs.size(); index++) {
            filter.columnMasks.put(runs.get(index), 1 << index);
        }
        return filter;
    }

    /** Returns whether the next entry of a manifest section is that of a combined filter. */
    static boolean isNextEntry(ByteReader input) {
        return input.getRemaining() > 0 && input.getArray()[input.getPosition()] == ENTRY_MARKER;
    }

    static CombinedFilter readFrom(ByteReader input, BlockFile file, List<Run> runs) {
        input.skip(1);
        List<Column> columns = new ArrayList<>();
        for (int count = input.readVarIntAtMost(MAX_COLUMN_COUNT); count > 0; count--) {
            columns.add(new Column(
                    DigestSummary.readFrom(input), input.readVarIntAtMost(Integer.MAX_VALUE / BloomFilter.LINE_BYTES)));
        }
        file.verifyLabel(label -> writeColumns(columns, label));
        CombinedFilter filter = new CombinedFilter(file, columns);
        String name = file.getReference().getFileName();
        if (!file.hasLabel() || file.getLength() != (long) filter.blockCount * BlockFile.PAYLOAD_BYTES) {
            throw new CorruptionException(name + " is not the combined filter of " + columns);
        }
        for (Run run : runs) {
            int mask = input.readVarIntAtMost((1 << columns.size()) - 1);
            if (mask != 0) {
                filter.sumDigestSummaries(mask)
                        .verifyEquals(run.getLayout().digestSummary(), "combined filter " + name);
                filter.columnMasks.put(run, mask);
            }
        }
        return filter;
    }

    void writeTo(ByteWriter output, List<Run> runs) {
        output.writeByte(ENTRY_MARKER);
        writeColumns(columns, output);
        runs.forEach(run -> output.writeVarLong(getColumnMask(run)));
    }

    BlockFile getFile() {
        return file;
    }

    /** Returns the entries of all columns, including those that cover no run any more. */
    long getEntryCount() {
        return sumDigestSummaries(-1).count();
    }

    /** Returns 0 if {@code run} is not covered. */
    int getColumnMask(Run run) {
        return columnMasks.getOrDefault(run, 0);
    }

    /** Returns the columns that covered {@code runs}. */
    int removeRuns(List<Run> runs) {
        int mask = 0;
        for (Run run : runs) {
            mask |= getColumnMask(run);
            columnMasks.remove(run);
        }
        return mask;
    }

    /** Covers {@code run} if it has exactly the entries of the columns in {@code mask}. */
    void offerRun(Run run, int mask) {
        if (sumDigestSummaries(mask).equals(run.getLayout().digestSummary())) {
            columnMasks.put(run, mask);
        }
    }

    /** Ascends with the hash prefix. */
    int getBlockIndex(long hash) {
        return BloomFilter.getLine(hash, blockCount);
    }

    /** Returns those columns of {@code columnMask} that may contain {@code hash}, given the block at {@link #getBlockIndex}. */
    int testColumns(long hash, byte[] block, int columnMask) {
        int mask = 0;
        for (int remaining = columnMask; remaining != 0; remaining &= remaining - 1) {
            int index = Integer.numberOfTrailingZeros(remaining);
            Column column = columns.get(index);
            int line = BloomFilter.getLine(hash, column.lineCount())
                    - column.getFirstLine(getBlockIndex(hash), blockCount);
            mask |= BloomFilter.testLine(block, columnOffsets[index] + line * LINE_BYTES, WORDS_PER_LINE, hash)
                    ? 1 << index
                    : 0;
        }
        return mask;
    }

    private DigestSummary sumDigestSummaries(int mask) {
        DigestSummary sum = DigestSummary.ZERO;
        for (int index = 0; index < columns.size(); index++) {
            sum = (mask & (1 << index)) == 0 ? sum : sum.plus(columns.get(index).digestSummary());
        }
        return sum;
    }

    private static void writeColumns(List<Column> columns, ByteWriter output) {
        output.writeVarLong(columns.size());
        for (Column column : columns) {
            column.digestSummary().writeTo(output);
            output.writeVarLong(column.lineCount());
        }
    }

    /** Returns the lowest count at which the lines of all columns fit a block. */
    private static int computeBlockCount(List<Column> columns) {
        int low = 1;
        for (int high = Integer.MAX_VALUE; low < high; ) {
            int middle = (low + high) >>> 1;
            if (columns.stream()
                            .mapToLong(column -> column.getLinesPerBlock(middle))
                            .sum()
                    <= LINES_PER_BLOCK) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Reads ascending ranges of a run's filter lines. */
    private static final class LineReader {
        private static final int BLOCKS_PER_READ = 16;

        private final Run run;
        private final byte[] payloads = new byte[BLOCKS_PER_READ * BlockFile.BLOCK_BYTES];
        private int firstBlock;
        private int endBlock;

        LineReader(Run run) {
            this.run = run;
        }

        void copyLines(int firstLine, int endLine, byte[] target, int offset) {
            if (endLine > endBlock * BloomFilter.LINES_PER_BLOCK) {
                firstBlock = firstLine / BloomFilter.LINES_PER_BLOCK;
                endBlock = Math.min(run.getLayout().getFilterBlockCount(), firstBlock + BLOCKS_PER_READ);
                run.getFile()
                        .readBlocks(
                                (long) run.getLayout().dataBlockCount() + firstBlock,
                                endBlock - firstBlock,
                                payloads,
                                0);
            }
            for (int line = firstLine; line < endLine; line++, offset += LINE_BYTES) {
                int source = (line / BloomFilter.LINES_PER_BLOCK - firstBlock) * BlockFile.PAYLOAD_BYTES
                        + line % BloomFilter.LINES_PER_BLOCK * BloomFilter.LINE_BYTES;
                System.arraycopy(payloads, source, target, offset, LINE_BYTES);
            }
        }
    }
}
