package dev.attest.objectstore;

import java.io.ByteArrayInputStream;
import java.io.InputStream;

/** The bytes of an upload. A store can read each range several times. */
public interface ObjectContent {
    long getLength();

    /** Returns exactly the {@code length} bytes from {@code position}. */
    InputStream openRange(long position, long length);

    static ObjectContent fromBytes(byte[] bytes) {
        return new ObjectContent() {
            @Override
            public long getLength() {
                return bytes.length;
            }

            @Override
            public InputStream openRange(long position, long length) {
                return new ByteArrayInputStream(bytes, (int) position, (int) length);
            }
        };
    }
}
