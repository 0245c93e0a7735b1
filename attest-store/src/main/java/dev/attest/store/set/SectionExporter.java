package dev.attest.store.set;

import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.SectionCursor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes existing entries as a series of commit sections that ends in a given state. */
final class SectionExporter implements SectionCursor {
    private final SetState finalState;
    private final int targetBytes;
    private final PairHasher hasher;
    private final Deque<Run> remainingRuns;
    private final Deque<EntryLog> remainingLogs;
    private final BucketDigests digests;
    private DigestSummary inserted;
    private EntryLog pending;
    private @Nullable RunCursor entry;
    private int logOffset;
    private DigestSummary beforeLog = DigestSummary.ZERO;
    private boolean hasEnded;

    /** @param exported the digest summary of all entries of {@code runs} and {@code logs} */
    SectionExporter(
            SetState finalState,
            DigestSummary exported,
            List<Run> runs,
            List<EntryLog> logs,
            PairHasher hasher,
            int targetBytes) {
        this.finalState = finalState;
        this.targetBytes = targetBytes;
        this.hasher = hasher;
        remainingRuns = new ArrayDeque<>(runs);
        remainingLogs = new ArrayDeque<>(logs);
        remainingLogs.removeIf(log -> log.getLength() == 0);
        digests = new BucketDigests(finalState.getOrCreateBuckets());
        inserted = finalState.inserted().minus(exported);
        pending = new EntryLog(hasher);
    }

    @Override
    public byte @Nullable [] readSection() {
        if (hasEnded) {
            return null;
        }
        while (!hasEnded && pending.getLength() + pending.getKeys().getKeyBytes() < targetBytes) {
            hasEnded = !appendRunEntry() && !appendLogEntry();
        }
        return encodeSection();
    }

    private boolean appendRunEntry() {
        while (entry == null || !entry.advance()) {
            if (remainingRuns.isEmpty()) {
                entry = null;
                return false;
            }
            entry = new RunCursor(remainingRuns.removeFirst(), hasher);
        }
        int keyCode = pending.getKeys()
                .findOrAddKey(entry.getKeyHash(), entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        pending.appendEntry(entry.hash, entry.timestamp, keyCode, entry.shape, entry.array, entry.memberOffset);
        return true;
    }

    private boolean appendLogEntry() {
        if (remainingLogs.isEmpty()) {
            return false;
        }
        EntryLog log = remainingLogs.getFirst();
        if (logOffset == 0) {
            beforeLog = inserted.plus(pending.getDigestSummary());
        }
        KeyDictionary keys = log.getKeys();
        int code = log.getKeyCode(logOffset);
        pending.appendEntry(
                log.computeHash(logOffset),
                log.getTimestamp(logOffset),
                pending.getKeys()
                        .findOrAddKey(keys.getHash(code), keys.getArray(), keys.getOffset(code), keys.getLength(code)),
                log.getShape(logOffset),
                log.getArray(),
                EntryLog.getMemberOffset(logOffset));
        logOffset = log.getNextOffset(logOffset);
        if (logOffset >= log.getLength()) {
            inserted.plus(pending.getDigestSummary())
                    .minus(beforeLog)
                    .verifyEquals(log.getDigestSummary(), "the memtable");
            remainingLogs.removeFirst();
            logOffset = 0;
        }
        return true;
    }

    /** Encodes the pending entries, even if there are none. */
    private byte[] encodeSection() {
        inserted = inserted.plus(pending.getDigestSummary());
        ByteWriter section = new ByteWriter(pending.getLength());
        SectionCodec.writeSection(
                new SetState(
                        inserted,
                        finalState.expiryFloor(),
                        finalState.windowSeconds(),
                        finalState.buckets(),
                        finalState.hasDigests()),
                pending,
                digests,
                section);
        pending = pending.createSuccessor();
        return section.toByteArray();
    }

    @Override
    public long computeDigest() {
        return finalState.computeDigest(() -> digests.combineBuckets(digests.getLayout()));
    }
}
