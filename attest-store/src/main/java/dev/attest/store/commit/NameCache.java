package dev.attest.store.commit;

import dev.attest.store.io.ByteReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Decodes the topic and store names of commit records, which are nearly always those of the previous record. */
public final class NameCache {
    private byte[][] encodedNames = {};
    private String[] names = {};
    private int nextIndex;

    /** Expects the first name of a record next. */
    void rewind() {
        nextIndex = 0;
    }

    String readName(ByteReader input) {
        int byteCount = input.readVarInt();
        int start = input.skip(byteCount);
        int index = nextIndex++;
        if (index == names.length) {
            encodedNames = Arrays.copyOf(encodedNames, 2 * index + 4);
            names = Arrays.copyOf(names, 2 * index + 4);
        }
        byte[] cached = encodedNames[index];
        if (cached == null || !Arrays.equals(cached, 0, cached.length, input.getArray(), start, start + byteCount)) {
            encodedNames[index] = Arrays.copyOfRange(input.getArray(), start, start + byteCount);
            names[index] = new String(encodedNames[index], StandardCharsets.UTF_8);
        }
        return names[index];
    }
}
