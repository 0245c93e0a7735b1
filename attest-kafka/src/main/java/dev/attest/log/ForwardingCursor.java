package dev.attest.log;

import org.jspecify.annotations.Nullable;

/** A cursor that changes the batches of another one, and has that one's end offsets and stall. */
public abstract class ForwardingCursor implements Cursor {
    /** Returns the underlying cursor, which a subclass can replace between calls. */
    protected abstract Cursor getDelegate();

    @Override
    public void recycleBatch(Batch batch) {
        getDelegate().recycleBatch(batch);
    }

    @Override
    public long getEndOffset() {
        return getDelegate().getEndOffset();
    }

    @Override
    public long getHighWatermark() {
        return getDelegate().getHighWatermark();
    }

    @Override
    public @Nullable Stall getStall() {
        return getDelegate().getStall();
    }

    @Override
    public void expediteFetches() {
        getDelegate().expediteFetches();
    }

    @Override
    public void close() {
        getDelegate().close();
    }
}
