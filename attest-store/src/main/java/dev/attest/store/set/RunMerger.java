package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the entries of some cursors that are at or above an expiry floor to one run. */
final class RunMerger {
    private static final int UNASSIGNED = -2;
    private static final long EXHAUSTED = Long.MAX_VALUE;
    /** Short calls let the JIT compiler replace the loop sooner than on-stack replacement would. */
    private static final int ENTRIES_PER_CALL = 1024;

    private final EntryCursor[] inputs;
    private final RunWriter writer;
    private final long expiryFloor;
    /** For each input, the output code of each of its key codes. */
    private final int[][] keyCodes;
    /** A tournament tree from index 1. Each value is a hash prefix and then an input index. */
    private final long[] tree;

    private RunMerger(List<EntryCursor> cursors, RunWriter writer, long expiryFloor) {
        this.inputs = cursors.toArray(EntryCursor[]::new);
        this.writer = writer;
        this.expiryFloor = expiryFloor;
        keyCodes = new int[inputs.length][];
        tree = new long[2 * inputs.length];
        for (int input = 0; input < inputs.length; input++) {
            keyCodes[input] = new int[inputs[input].keys.getKeyCount()];
            Arrays.fill(keyCodes[input], UNASSIGNED);
            tree[inputs.length + input] = advanceInput(input);
        }
        for (int node = inputs.length - 1; node > 0; node--) {
            tree[node] = Math.min(tree[2 * node], tree[2 * node + 1]);
        }
    }

    /** {@code log} must have a stamp of at least {@code expiryFloor}. */
    static Run flushLog(EntryLog log, long expiryFloor, JobContext context) {
        RunWriter writer = new RunWriter(
                context.createFile(),
                Math.max(expiryFloor, log.getMinStamp()),
                log.getMaxStamp(),
                log.getEntryCount(),
                log.getKeys().getKeyCount());
        SortedLogCursor cursor = new SortedLogCursor(log);
        Run run = new RunMerger(List.of(cursor), writer, expiryFloor).writeRun();
        cursor.releaseArray();
        return run;
    }

    /** {@code runs} must have a stamp of at least {@code expiryFloor}. */
    static Run mergeRuns(List<Run> runs, PairHasher hasher, long expiryFloor, JobContext context) {
        List<EntryCursor> cursors = new ArrayList<>();
        long minStamp = SetState.MAX_STAMP;
        long maxStamp = 0;
        long entryCount = 0;
        for (Run run : runs) {
            cursors.add(new RunCursor(run, hasher));
            minStamp = Math.min(minStamp, run.getLayout().minStamp());
            maxStamp = Math.max(maxStamp, run.getLayout().maxStamp());
            entryCount += run.getEntryCount();
        }
        RunWriter writer = new RunWriter(
                context.createFile(), Math.max(expiryFloor, minStamp), maxStamp, entryCount, countKeys(cursors));
        return new RunMerger(cursors, writer, expiryFloor).writeRun();
    }

    /** Counts the distinct dictionary keys, up to the limit of a run. */
    private static int countKeys(List<EntryCursor> cursors) {
        KeyDictionary union = new KeyDictionary();
        for (EntryCursor cursor : cursors) {
            KeyDictionary keys = cursor.keys;
            for (int code = 0;
                    code < keys.getKeyCount() && union.getKeyCount() < 1 << EntryFormat.MAX_KEY_BITS;
                    code++) {
                union.findOrAddKey(keys.getHash(code), keys.getArray(), keys.getOffset(code), keys.getLength(code));
            }
        }
        return union.getKeyCount();
    }

    private Run writeRun() {
        while (tree[1] != EXHAUSTED) {
            if (inputs.length == 1) {
                copyEntries();
            } else {
                mergeEntries();
            }
        }
        return writer.finishRun();
    }

    /** Without the tree, no entry's loads wait for the previous entry's hash. */
    private void copyEntries() {
        for (int count = 0; count < ENTRIES_PER_CALL; count++) {
            writeEntry(0);
            if (!inputs[0].advance()) {
                tree[1] = EXHAUSTED;
                return;
            }
        }
    }

    private void mergeEntries() {
        for (int count = 0; count < ENTRIES_PER_CALL && tree[1] != EXHAUSTED; count++) {
            int input = (int) tree[1];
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

    private void writeEntry(int input) {
        EntryCursor entry = inputs[input];
        if (entry.stamp >= expiryFloor) {
            writer.writeEntry(entry, mapKeyCode(entry, keyCodes[input]));
        }
    }

    private int mapKeyCode(EntryCursor entry, int[] outputCodes) {
        if (entry.keyCode == EntryCursor.INLINE_KEY) {
            return writer.assignKeyCode(entry);
        }
        if (outputCodes[entry.keyCode] == UNASSIGNED) {
            outputCodes[entry.keyCode] = writer.assignKeyCode(entry);
        }
        return outputCodes[entry.keyCode];
    }

    private long advanceInput(int input) {
        EntryCursor cursor = inputs[input];
        return cursor.advance() ? (long) PairHasher.getPrefix(cursor.hash) << 32 | input : EXHAUSTED;
    }
}
