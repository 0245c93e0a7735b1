package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a run, and throws {@link CorruptionException} at an entry to which its filters and indexes do not lead. */
final class AuditingCursor extends EntryCursor {
    private final RunReader reader;
    private byte @Nullable [] previousKey;
    private boolean isAtChunkStart = true;

    private AuditingCursor(Run run) {
        reader = new RunReader(run, () -> 0, null).seek(Bytes.EMPTY);
    }

    /** Like {@link RunList#mergeRuns}. */
    static EntryCursor mergeRuns(List<Run> newestFirst) {
        return new MergingCursor(
                newestFirst.stream().<EntryCursor>map(AuditingCursor::new).toList());
    }

    @Override
    boolean advance() {
        if (!reader.advance()) {
            return false;
        }
        byte[] key = reader.copyKey();
        // A binary search is monotonic in the key, so the first and last key of a chunk decide for those between.
        if ((previousKey != null && reader.compareKey(previousKey) <= 0)
                || !reader.isEntryInFilter()
                || ((isAtChunkStart || reader.isAtChunkEnd()) && !reader.isIndexedHere(key))) {
            throw new CorruptionException(
                    "an entry of " + reader.getRun().getFile().getReference().getFileName()
                            + " contradicts the key order, index or filter");
        }
        previousKey = key;
        isAtChunkStart = reader.isAtChunkEnd();
        return setEntry(reader);
    }
}
