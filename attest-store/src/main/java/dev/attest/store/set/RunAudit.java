package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.BlockFile;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Checks that a run holds the entries that its digest names, and that a lookup can reach each of them. */
final class RunAudit {
    private RunAudit() {}

    static void verifyRun(Run run, PairHasher hasher, @Nullable CombinedFilter combined) {
        BloomFilter filter = BloomFilter.readFrom(
                run.getFile(), run.getLayout(), BloomFilter.WORDS_PER_LINE, run.getMemory(), () -> {});
        try {
            verifyEntries(run, hasher, includeCombinedFilter(filter, run, combined));
            filter.getWords().requireValid();
        } finally {
            filter.release();
        }
    }

    private static LongPredicate includeCombinedFilter(BloomFilter filter, Run run, @Nullable CombinedFilter combined) {
        if (combined == null || combined.getColumnMask(run) == 0) {
            return filter::mayContain;
        }
        int columnMask = combined.getColumnMask(run);
        byte[] block = new byte[BlockFile.BLOCK_BYTES];
        int[] blockIndex = {-1};
        return hash -> {
            if (blockIndex[0] != combined.getBlockIndex(hash)) {
                blockIndex[0] = combined.getBlockIndex(hash);
                combined.getFile().readBlock(blockIndex[0], block);
            }
            return filter.mayContain(hash) && combined.testColumns(hash, block, columnMask) != 0;
        };
    }

    private static void verifyEntries(Run run, PairHasher hasher, LongPredicate filters) {
        RunLayout layout = run.getLayout();
        String name = run.getFile().getReference().getFileName();
        RunIndex index = run.loadIndex();
        RunCursor entry = new RunCursor(run, hasher);
        KeyDictionary keys = entry.keys;
        for (int code = 0; code < keys.getKeyCount(); code += RunLayout.KEYS_PER_GROUP) {
            if (!index.isDictionaryKey(code, keys.copyKey(code))) {
                throw new CorruptionException("key " + code + " of " + name + " contradicts the index");
            }
        }
        BucketDigests stated = run.getDigests();
        if (stated != null) {
            BucketLayout buckets = stated.getLayout();
            run.scanDigests(buckets, hasher, () -> {})
                    .combineBuckets(buckets)
                    .verifyEquals(stated.combineBuckets(buckets), name);
        }
        for (int previousBlock = -1; entry.advance(); previousBlock = entry.getBlockIndex()) {
            int block = entry.getBlockIndex();
            if ((block != previousBlock && index.getFirstPrefix(block) != PairHasher.getPrefix(entry.hash))
                    || !filters.test(entry.hash)
                    || entry.stamp > layout.maxStamp()) {
                throw new CorruptionException(
                        "an entry in block %d of %s contradicts the index, filter or maxStamp".formatted(block, name));
            }
        }
    }
}
