package dev.attest.store.set;

import dev.attest.store.io.ByteWriter;
import java.util.function.Consumer;

/** Encodes existing entries as a series of commit sections that ends in a given state. */
final class SectionExporter {
    private final SetState finalState;
    private final int targetBytes;
    private final Consumer<byte[]> sections;
    private Tally inserted;
    private EntryLog pending;

    /** @param exported the tally of all entries that {@link #exportEntries} will read */
    SectionExporter(
            SetState finalState, Tally exported, PairHasher hasher, int targetBytes, Consumer<byte[]> sections) {
        this.finalState = finalState;
        this.targetBytes = targetBytes;
        this.sections = sections;
        inserted = finalState.inserted().minus(exported);
        pending = new EntryLog(hasher);
    }

    void exportEntries(EntryCursor entry) {
        while (entry.advance()) {
            int keyCode = pending.getKeys()
                    .findOrAddKey(entry.getKeyHash(), entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
            pending.appendEntry(entry.hash, entry.stamp, keyCode, entry.shape, entry.array, entry.memberOffset);
            if (pending.getLength() + pending.getKeys().getKeyBytes() >= targetBytes) {
                emitSection();
            }
        }
    }

    /** Emits the pending entries, even if there are none. */
    void emitSection() {
        inserted = inserted.plus(pending.getTally());
        ByteWriter section = new ByteWriter(pending.getLength());
        SectionCodec.writeSection(
                new SetState(inserted, finalState.expiryFloor(), finalState.windowSeconds()), pending, section);
        sections.accept(section.toByteArray());
        pending = pending.createSuccessor();
    }
}
