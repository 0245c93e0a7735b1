package dev.attest.store.kv;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.SectionCursor;
import org.jspecify.annotations.Nullable;

/** Encodes the live entries of a store as sections of consecutive commits, the first of which is the rebuild start. */
final class SectionExporter implements SectionCursor {
    private final EntryCursor cursor;
    private final ContentSummary expected;
    private final String storeName;
    private final int targetBytes;
    private final SweepState exported = new SweepState(new ContentSummary(), new RebuildStart(0, 0));
    private boolean hasEntry;
    private long sectionCount;

    SectionExporter(EntryCursor cursor, ContentSummary expected, String storeName, int targetBytes) {
        this.cursor = cursor;
        this.expected = expected;
        this.storeName = storeName;
        this.targetBytes = targetBytes;
        hasEntry = cursor.advance();
    }

    @Override
    public byte @Nullable [] readSection() {
        if (!hasEntry && sectionCount > 0) {
            exported.content.requireEqual(expected, "the export of store '" + storeName + "'");
            return null;
        }
        ByteWriter entries = new ByteWriter(256);
        for (; hasEntry && entries.getLength() < targetBytes; hasEntry = cursor.advance()) {
            if (!cursor.isTombstone()) {
                cursor.writeEntry(entries);
                exported.content.addEntry(cursor);
            }
        }
        ByteWriter section = new ByteWriter(entries.getLength() + 64);
        exported.writeTo(section, sectionCount++);
        section.writeSizedBytes(entries.toByteArray());
        return section.toByteArray();
    }

    @Override
    public long computeDigest() {
        return exported.content.computeHash();
    }
}
