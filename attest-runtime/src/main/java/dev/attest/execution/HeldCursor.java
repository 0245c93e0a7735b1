package dev.attest.execution;

import dev.attest.log.Cursor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A cursor that fetches nothing, such as that of an input without a start offset. */
record HeldCursor(LongSupplier endOffset) implements Cursor {
    @Override
    public @Nullable Batch poll() {
        return null;
    }

    @Override
    public long getEndOffset() {
        return endOffset.getAsLong();
    }

    @Override
    public void close() {}
}
