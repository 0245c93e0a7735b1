package dev.attest.store.set;

import dev.attest.store.io.ByteWriter;
import java.util.function.Consumer;

/** Encodes existing entries as a series of commit sections that ends in a given state. */
final class SectionExporter {
    private final SetState finalState;
    private final int targetBytes;
    private final Consumer<byte[]> sections;
    private final BucketDigests digests;
    private Tally inserted;
    private EntryLog pending;

    /** @param exported the tally of all entries that {@link #exportEntries} will read */
    SectionExporter(
            SetState finalState, Tally exported, PairHasher hasher, int targetBytes, Consumer<byte[]> sections) {
        this.finalState = finalState;
        this.targetBytes = targetBytes;
        this.sections = sections;
        digests = new BucketDigests(finalState.getOrCreateBuckets());
        inserted = finalState.inserted().minus(exported);
        pending = new EntryLog(hasher);
    }

    void exportEntries(RunCursor entry) {
        while (entry.advance()) {
            int keyCode = pending.getKeys()
                    .findOrAddKey(entry.getKeyHash(), entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
            pending.appendEntry(entry.hash, entry.stamp, keyCode, entry.shape, entry.array, entry.memberOffset);
            emitSectionIfFull();
        }
    }

    void exportLog(EntryLog log) {
        Tally before = inserted.plus(pending.getTally());
        KeyDictionary keys = log.getKeys();
        for (int offset = 0; offset < log.getLength(); offset = log.getNextOffset(offset)) {
            int code = log.getKeyCode(offset);
            pending.appendEntry(
                    log.computeHash(offset),
                    log.getStamp(offset),
                    pending.getKeys()
                            .findOrAddKey(
                                    keys.getHash(code), keys.getArray(), keys.getOffset(code), keys.getLength(code)),
                    log.getShape(offset),
                    log.getArray(),
                    EntryLog.getMemberOffset(offset));
            emitSectionIfFull();
        }
        inserted.plus(pending.getTally()).minus(before).verifyEquals(log.getTally(), "the memtable");
    }

    private void emitSectionIfFull() {
        if (pending.getLength() + pending.getKeys().getKeyBytes() >= targetBytes) {
            emitSection();
        }
    }

    /** Emits the pending entries, even if there are none. */
    void emitSection() {
        inserted = inserted.plus(pending.getTally());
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
        sections.accept(section.toByteArray());
        pending = pending.createSuccessor();
    }

    /** Returns the combined buckets of the emitted entries. */
    Tally combineBuckets() {
        return digests.combineBuckets(digests.getLayout());
    }
}
