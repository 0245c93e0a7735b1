package dev.attest.store;

import dev.attest.store.engine.TaskInspector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link TaskInspector} found. {@code content} is null unless the evidence is intact. */
public record TaskReport(
        int partition, Evidence evidence, @Nullable Content content) {
    /** The manifest's statement. {@code isComplete} is false after an interrupted rebuild. */
    public record Content(TaskIdentity identity, CommitPoint commit, boolean isComplete, List<StoreContent> stores) {}

    /** One store. For a windowed set, {@code entryCount} and {@code digest} include expired entries. */
    public record StoreContent(
            StoreDefinition definition, long entryCount, long digest, int fileCount, long diskBytes) {}
}
