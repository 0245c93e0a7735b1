package dev.attest.store.commit;

import dev.attest.store.StoreDefinition;
import dev.attest.store.io.ByteReader;

/** One store's part of a commit record: {@code array} from {@code start} to {@code end}. */
@SuppressWarnings("ArrayRecordComponent")
public record TableSection(StoreDefinition definition, byte[] array, int start, int end) {
    public ByteReader openReader() {
        return new ByteReader(array, start, end);
    }
}
