package dev.attest.snapshot;

import dev.attest.store.SnapshotCatalog.Entry;
import java.util.Locale;

/** The objects that a snapshot has besides its files. All but the manifest hold its catalog entry. */
public enum ObjectKind {
    MANIFEST,
    /** Written after the commit that names the snapshot, for readers without the changelog. */
    CONFIRMED,
    /** Written by another worker that has found the snapshot in its own directory store. */
    READ,
    /** Written by a worker that could not prove the files. It makes the owner check every object. */
    SUSPECTED;

    public String formatName(Entry entry) {
        return TaskObjects.formatNumber(entry.number()) + entry.manifestSha256() + getSuffix();
    }

    public boolean matches(String name) {
        return name.endsWith(getSuffix());
    }

    private String getSuffix() {
        return "." + name().toLowerCase(Locale.ROOT);
    }
}
