package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a run holds the entries that its digests name, and that a lookup can reach each of them. Filter blocks
 * ascend with the entries' hashes, so one pass with one block of each filter in memory suffices.
 */
final class RunAudit {
    private final Run run;
    private final RunLayout layout;
    private final RunCursor entry;
    private final @Nullable BucketDigests digests;
    private final @Nullable CombinedFilter combined;
    private final int columnMask;
    private final CachedBlock filterBlock = new CachedBlock();
    private final CachedBlock combinedBlock = new CachedBlock();
    private final long[] lineWords = new long[BloomFilter.WORDS_PER_LINE];
    private int lineIndex = -1;

    private RunAudit(Run run, PairHasher hasher, @Nullable CombinedFilter combined) {
        this.run = run;
        layout = run.getLayout();
        entry = new RunCursor(run, hasher);
        BucketDigests stated = run.getDigests();
        digests = stated == null ? null : new BucketDigests(stated.getLayout());
        columnMask = combined == null ? 0 : combined.getColumnMask(run);
        this.combined = columnMask == 0 ? null : combined;
    }

    static void verifyRun(Run run, PairHasher hasher, @Nullable CombinedFilter combined) {
        new RunAudit(run, hasher, combined).verifyEntries();
    }

    private void verifyEntries() {
        String name = run.getFile().getReference().getFileName();
        RunIndex index = run.loadIndex();
        KeyDictionary keys = entry.keys;
        for (int code = 0; code < keys.getKeyCount(); code += RunLayout.KEYS_PER_GROUP) {
            if (!index.isDictionaryKey(code, keys.copyKey(code))) {
                throw new CorruptionException("key " + code + " of " + name + " contradicts the index");
            }
        }
        boolean hasEntry = entry.advance();
        while (hasEntry) {
            if (index.getFirstPrefix(entry.getBlockIndex()) != PairHasher.getPrefix(entry.hash)) {
                throw describeContradiction();
            }
            hasEntry = verifyBlock();
        }
        BucketDigests stated = run.getDigests();
        if (stated != null && digests != null) {
            BucketLayout buckets = stated.getLayout();
            digests.combineBuckets(buckets).verifyEquals(stated.combineBuckets(buckets), name);
        }
    }

    /** Checks the entries of the current data block, and returns whether another block follows. */
    private boolean verifyBlock() {
        int blockIndex = entry.getBlockIndex();
        while (entry.getBlockIndex() == blockIndex) {
            if (!passesFilters(entry.hash) || entry.timestamp > layout.maxTimestamp()) {
                throw describeContradiction();
            }
            if (digests != null) {
                digests.addTerm(entry.digestTerm, entry.timestamp);
            }
            if (!entry.advance()) {
                return false;
            }
        }
        return true;
    }

    private boolean passesFilters(long hash) {
        int line = BloomFilter.getLine(hash, layout.filterLineCount());
        if (line != lineIndex) {
            readLine(line);
        }
        if (!BloomFilter.testWords(lineWords, hash)) {
            return false;
        }
        return combined == null
                || combined.testColumns(
                                hash,
                                combinedBlock.readBlock(combined.getFile(), combined.getBlockIndex(hash)),
                                columnMask)
                        != 0;
    }

    private void readLine(int line) {
        long blockIndex = (long) layout.dataBlockCount() + line / BloomFilter.LINES_PER_BLOCK;
        byte[] block = filterBlock.readBlock(run.getFile(), blockIndex);
        int offset = line % BloomFilter.LINES_PER_BLOCK * BloomFilter.LINE_BYTES;
        for (int word = 0; word < lineWords.length; word++) {
            lineWords[word] = Bytes.getLong(block, offset + Long.BYTES * word);
        }
        lineIndex = line;
    }

    private CorruptionException describeContradiction() {
        return new CorruptionException("an entry in block %d of %s contradicts the index, filter or maxTimestamp"
                .formatted(entry.getBlockIndex(), run.getFile().getReference().getFileName()));
    }

    /** The last block that was read from one file. */
    private static final class CachedBlock {
        private final byte[] content = new byte[BlockFile.BLOCK_BYTES];
        private long index = -1;

        byte[] readBlock(BlockFile file, long blockIndex) {
            if (blockIndex != index) {
                file.readBlock(blockIndex, content);
                index = blockIndex;
            }
            return content;
        }
    }
}
