package dev.attest.execution;

import dev.attest.log.Cursor;
import org.jspecify.annotations.Nullable;

/** The cursor of an input that has no start offset yet: an empty partition. */
final class HeldCursor implements Cursor {
    @Override
    public @Nullable Batch poll() {
        return null;
    }

    @Override
    public long getEndOffset() {
        return 0;
    }

    @Override
    public void close() {}
}
