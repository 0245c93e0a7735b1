package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import dev.attest.store.table.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** Writes the entries of an {@link EntryLog} that are at or above an expiry floor to one run. */
final class LogFlusher {
    private final KeyDictionary keys;
    private final PairHasher hasher;
    private final RunWriter writer;
    private final long expiryFloor;
    private final int[] outputCodes;

    private LogFlusher(EntryLog log, RunWriter writer, int[] outputCodes, long expiryFloor) {
        this.expiryFloor = expiryFloor;
        this.writer = writer;
        keys = log.getKeys();
        hasher = log.getHasher();
        this.outputCodes = outputCodes;
    }

    /** {@code log} must have a timestamp of at least {@code expiryFloor}. */
    static Run flushLog(
            EntryLog log, long expiryFloor, @Nullable BucketDigests digests, MemoryAccount memory, JobContext context) {
        log.getKeys().verifyHashes(log.getHasher(), "the memtable");
        KeyDictionary outputKeys = RunWriter.createDictionary(log.getKeys().getKeyCount());
        int[] outputCodes = RunWriter.createCodeMap(log.getKeys(), log.getMinTimestamp() >= expiryFloor, outputKeys);
        RunWriter writer = new RunWriter(
                context.createFile(),
                Math.max(expiryFloor, log.getMinTimestamp()),
                log.getMaxTimestamp(),
                log.getDigestSummary(),
                outputKeys,
                log.getKeys().getKeyCount(),
                FilterBuilder.forUnsortedHashes(log.getEntryCount(), memory));
        LogFlusher flusher = new LogFlusher(log, writer, outputCodes, expiryFloor);
        LogSorter sorter = new LogSorter(log);
        while (sorter.sortNextPartition()) {
            writer.addHashes(sorter.getHashes(), sorter.getEntryCount());
            flusher.writeEntries(sorter.getArray(), sorter.getOrder(), sorter.getEntryCount());
        }
        sorter.releaseArray();
        return writer.finishRun(digests, memory);
    }

    private void writeEntries(byte[] entries, long[] order, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            int offset = (int) order[index];
            long timestamp = EntryLog.getTimestamp(entries, offset);
            if (timestamp >= expiryFloor) {
                writer.writeEntry(
                        (int) (order[index] >>> Integer.SIZE),
                        timestamp,
                        writer.mapKeyCode(keys, EntryLog.getKeyCode(entries, offset), outputCodes),
                        EntryLog.getShape(entries, offset),
                        entries,
                        EntryLog.getMemberOffset(offset));
            } else {
                writer.subtractEntry(EntryLog.computeHash(entries, offset, keys, hasher), timestamp);
            }
        }
    }
}
