package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the entries of some runs that are at or above an expiry floor to one run. */
final class RunMerger {
    private static final long EXHAUSTED = Long.MAX_VALUE;
    /** Short calls let the JIT compiler replace the loop sooner than on-stack replacement would. */
    private static final int ENTRIES_PER_CALL = 1024;

    private final RunCursor[] inputs;
    private final RunWriter writer;
    private final long expiryFloor;
    /** For each input, the output code of each of its key codes. */
    private final int[][] keyCodes;
    /** A tournament tree from index 1. Each value is a hash prefix and then an input index. */
    private final long[] tree;

    private final long[] hashes = new long[ENTRIES_PER_CALL];
    private int hashCount;

    private RunMerger(List<RunCursor> cursors, int[][] keyCodes, RunWriter writer, long expiryFloor) {
        this.inputs = cursors.toArray(RunCursor[]::new);
        this.writer = writer;
        this.expiryFloor = expiryFloor;
        this.keyCodes = keyCodes;
        tree = new long[2 * inputs.length];
        for (int input = 0; input < inputs.length; input++) {
            tree[inputs.length + input] = advanceInput(input);
        }
        for (int node = inputs.length - 1; node > 0; node--) {
            tree[node] = Math.min(tree[2 * node], tree[2 * node + 1]);
        }
    }

    /**
     * {@code runs} must have a timestamp of at least the retention floor of {@code state}, and digests if it has buckets.
     *
     * @param maxResidentEntryCount above this, the filter is built on disk, and the result has none in memory
     */
    static Run mergeRuns(
            List<Run> runs, PairHasher hasher, SetState state, long maxResidentEntryCount, JobContext context) {
        long expiryFloor = state.getRetentionFloor();
        BucketDigests digests = state.buckets() == null ? null : new BucketDigests(state.buckets());
        List<RunCursor> cursors = new ArrayList<>();
        long minTimestamp = SetState.MAX_TIMESTAMP;
        long maxTimestamp = 0;
        for (Run run : runs) {
            cursors.add(new RunCursor(run, hasher));
            if (digests != null) {
                digests.addAll(Objects.requireNonNull(run.getDigests()));
            }
            minTimestamp = Math.min(minTimestamp, run.getLayout().minTimestamp());
            maxTimestamp = Math.max(maxTimestamp, run.getLayout().maxTimestamp());
        }
        KeyDictionary keys = RunWriter.createDictionary(
                runs.stream().mapToLong(run -> run.getLayout().keyCount()).sum());
        int[][] keyCodes = new int[runs.size()][];
        long unassignedCount = 0;
        // The largest input is usually the last, and the first import is only a copy.
        for (int input = runs.size() - 1; input >= 0; input--) {
            boolean areAllWritten = runs.get(input).getLayout().minTimestamp() >= expiryFloor;
            keyCodes[input] = RunWriter.createCodeMap(cursors.get(input).keys, areAllWritten, keys);
            unassignedCount += areAllWritten ? 0 : keyCodes[input].length;
        }
        DigestSummary digestSummary = RunSet.sumDigestSummaries(runs);
        MemoryAccount memory = runs.get(0).getMemory();
        RunWriter writer = new RunWriter(
                context.createFile(),
                Math.max(expiryFloor, minTimestamp),
                maxTimestamp,
                digestSummary,
                keys,
                keys.getKeyCount() + unassignedCount,
                FilterBuilder.forSortedHashes(
                        digestSummary.count(),
                        memory,
                        digestSummary.count() <= maxResidentEntryCount ? null : context.createFile()));
        return new RunMerger(cursors, keyCodes, writer, expiryFloor).writeRun(digests, memory);
    }

    private Run writeRun(@Nullable BucketDigests digests, MemoryAccount memory) {
        while (tree[1] != EXHAUSTED) {
            hashCount = 0;
            mergeEntries();
            writer.addHashes(hashes, hashCount);
        }
        return writer.finishRun(digests, memory);
    }

    private void mergeEntries() {
        for (int count = 0; count < ENTRIES_PER_CALL && tree[1] != EXHAUSTED; count++) {
            int input = isMinimumTied() ? selectTiedInput() : (int) tree[1];
            writeEntry(input);
            long value = advanceInput(input);
            for (int node = inputs.length + input; node > 1; node >>= 1) {
                tree[node] = value;
                // The minimum without a branch, which would be unpredictable.
                long difference = tree[node ^ 1] - value;
                value += difference & difference >> 63;
            }
            tree[1] = value;
        }
    }

    /** Returns whether several inputs are at the lowest prefix. */
    private boolean isMinimumTied() {
        long nextPrefixValue = (tree[1] | 0xFFFF_FFFFL) + 1;
        long signs = 0;
        for (int node = inputs.length + (int) tree[1]; node > 1; node >>= 1) {
            signs |= tree[node ^ 1] - nextPrefixValue;
        }
        return signs < 0;
    }

    /** Returns the input with the lowest pair among those at the lowest prefix, for {@link CollisionSearch}. */
    private int selectTiedInput() {
        int selected = (int) tree[1];
        for (int input = selected + 1; input < inputs.length; input++) {
            if (tree[inputs.length + input] == (tree[1] >>> 32 << 32 | input)
                    && inputs[input].getPair().compareTo(inputs[selected].getPair()) < 0) {
                selected = input;
            }
        }
        return selected;
    }

    private void writeEntry(int input) {
        RunCursor entry = inputs[input];

        if (entry.timestamp >= expiryFloor) {
            hashes[hashCount++] = entry.hash;
            int keyCode = entry.keyCode == RunCursor.INLINE_KEY
                    ? writer.assignKeyCode(
                            entry.inlineKeyHash, entry.array, entry.inlineKeyOffset, entry.inlineKeyLength)
                    : writer.mapKeyCode(entry.keys, entry.keyCode, keyCodes[input]);
            writer.writeEntry(
                    PairHasher.getPrefix(entry.hash),
                    entry.timestamp,
                    keyCode,
                    entry.shape,
                    entry.array,
                    entry.memberOffset);
        } else {
            writer.subtractEntry(entry.hash, entry.timestamp);
        }
    }

    private long advanceInput(int input) {
        RunCursor cursor = inputs[input];
        return cursor.advance() ? (long) PairHasher.getPrefix(cursor.hash) << 32 | input : EXHAUSTED;
    }
}
