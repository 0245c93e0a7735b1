package dev.attest.faults.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What every {@link ObjectStore} does. */
abstract class ObjectStoreContract {
    /** Returns the same store, which is empty at first, throughout one test. */
    abstract ObjectStore getStore();

    static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    void putBytes(String key, byte[] bytes) throws IOException {
        getStore().putObject(key, ObjectContent.fromBytes(bytes));
    }

    byte[] readBytes(String key, long position, int length) throws IOException {
        try (InputStream input = getStore().openObject(key, position, length)) {
            return input.readNBytes(length);
        }
    }

    @Test
    void aReadReturnsItsRangeAndEndsWithTheObject() throws IOException {
        byte[] bytes = createBytes(200_000);
        putBytes("a/b/object", bytes);

        assertThat(readBytes("a/b/object", 0, bytes.length)).isEqualTo(bytes);
        assertThat(readBytes("a/b/object", 70_000, 5)).isEqualTo(Arrays.copyOfRange(bytes, 70_000, 70_005));
        assertThat(readBytes("a/b/object", 199_990, 100)).hasSize(10);
        assertThat(readBytes("a/b/object", 300_000, 100)).isEmpty();
    }

    @Test
    void aListingHasTheObjectsBelowItsPrefix() throws IOException {
        assertThat(getStore().listObjects("")).isEmpty();
        putBytes("a/1/x", createBytes(3));
        putBytes("a/1/x", createBytes(4));
        putBytes("a/10/y", createBytes(0));

        assertThat(getStore().listObjects("a/1/")).containsExactly(entry("a/1/x", 4L));
        assertThat(getStore().listObjects("")).containsExactly(entry("a/1/x", 4L), entry("a/10/y", 0L));
        assertThat(getStore().listObjects("b/")).isEmpty();
    }

    @Test
    void aDeletedObjectIsMissing() throws IOException {
        putBytes("a/x", createBytes(3));
        getStore().deleteObject("a/x");
        getStore().deleteObject("a/x");

        assertThat(getStore().listObjects("a/")).isEmpty();
        assertThatThrownBy(() -> readBytes("a/x", 0, 1)).isInstanceOf(MissingObjectException.class);
    }

    @Test
    void anUploadWhoseSourceFailsLeavesNoObject() throws IOException {
        ObjectContent failing = new ObjectContent() {
            @Override
            public long getLength() {
                return 200_000;
            }

            @Override
            public InputStream openRange(long position, long length) {
                return new SequenceInputStream(
                        ObjectContent.fromBytes(createBytes(100_000)).openRange(0, 100_000), new InputStream() {
                            @Override
                            public int read() throws IOException {
                                throw new IOException("the disk has failed");
                            }

                            @Override
                            public int read(byte[] target, int offset, int count) throws IOException {
                                return read();
                            }
                        });
            }
        };

        assertThatThrownBy(() -> getStore().putObject("a/x", failing)).isInstanceOf(IOException.class);
        assertThat(getStore().listObjects("")).isEmpty();
    }
}
