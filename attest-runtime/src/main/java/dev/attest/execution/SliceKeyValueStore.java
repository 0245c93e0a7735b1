package dev.attest.execution;

import dev.attest.api.ByteSlice;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A store without a time to live whose Serdes are {@link ByteSlice#SERDE}. Its reads and writes allocate nothing. */
final class SliceKeyValueStore extends TypedKeyValueStore<ByteSlice, ByteSlice> {
    /** A buffer that grew for a larger value is not kept. */
    private static final int MAX_KEPT_BYTES = 4096;

    private final StoreCodec<ByteSlice> codec;
    private final ByteSlice value = new ByteSlice();
    private ByteWriter valueBytes = new ByteWriter(0);

    SliceKeyValueStore(KeyValueBuffer entries, StoreCodec<ByteSlice> codec, AccessScope access) {
        super(entries, codec, codec, access);
        this.codec = codec;
    }

    @Override
    public @Nullable ByteSlice get(ByteSlice key) {
        codec.beginUseOfSlice(key);
        if (valueBytes.getArray().length > MAX_KEPT_BYTES) {
            valueBytes = new ByteWriter(0);
        }
        valueBytes.truncate(0);
        return entries.readValue(key.getArray(), key.getStart(), key.getLength(), valueBytes)
                ? value.setRange(valueBytes.getArray(), 0, valueBytes.getLength())
                : null;
    }

    @Override
    public void put(ByteSlice key, @Nullable ByteSlice newValue) {
        if (newValue == null) {
            delete(key);
            return;
        }
        codec.beginUseOfSlice(key);
        entries.put(
                key.getArray(),
                key.getStart(),
                key.getLength(),
                newValue.getArray(),
                newValue.getStart(),
                newValue.getLength());
    }
}
