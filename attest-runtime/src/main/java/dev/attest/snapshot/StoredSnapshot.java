package dev.attest.snapshot;

import dev.attest.store.CheckpointSummary;
import dev.attest.store.CommitHeader;
import dev.attest.store.SnapshotCatalog.Entry;

/** A confirmed snapshot whose manifest has been read. */
public record StoredSnapshot(StoredTask task, Entry entry, SnapshotManifest manifest, CheckpointSummary checkpoint) {
    public CommitHeader getCommit() {
        return checkpoint.commit().header();
    }

    public long getByteCount() {
        return manifest.listFiles().stream()
                .mapToLong(file -> file.file().getDiskBytes())
                .sum();
    }
}
