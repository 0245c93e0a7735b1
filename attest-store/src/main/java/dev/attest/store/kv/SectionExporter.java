package dev.attest.store.kv;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteWriter;
import java.util.function.Consumer;

/** Encodes the live entries of a store as sections of consecutive commits, the first of which is the rebuild start. */
final class SectionExporter {
    private SectionExporter() {}

    /** Emits at least one section, and returns the summary of all entries. */
    static ContentSummary exportSections(EntryCursor cursor, int targetBytes, Consumer<byte[]> sections) {
        SweepState exported = new SweepState(new ContentSummary(), new RebuildStart(0, 0));
        boolean hasEntry = cursor.advance();
        long sectionIndex = 0;
        do {
            ByteWriter entries = new ByteWriter(256);
            for (; hasEntry && entries.getLength() < targetBytes; hasEntry = cursor.advance()) {
                if (cursor.getValue() != null) {
                    Entries.writeEntry(entries, cursor.getKey(), cursor.getValue());
                    exported.content.addEntry(cursor);
                }
            }
            ByteWriter section = new ByteWriter(entries.getLength() + 64);
            exported.writeTo(section, sectionIndex++);
            section.writeSizedBytes(entries.toByteArray());
            sections.accept(section.toByteArray());
        } while (hasEntry);
        return exported.content;
    }
}
