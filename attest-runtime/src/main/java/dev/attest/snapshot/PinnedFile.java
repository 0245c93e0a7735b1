package dev.attest.snapshot;

import dev.attest.objectstore.ObjectContent;
import dev.attest.store.FileChunk;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.io.FileReference;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;

/** The bytes of one file of a checkpoint. Reads fail once the pin is closed. */
record PinnedFile(PinnedCheckpoint checkpoint, FileReference file) implements ObjectContent {
    @Override
    public long getLength() {
        return file.getDiskBytes();
    }

    @Override
    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no iterator.
    public InputStream openRange(long position, long length) {
        byte[] buffer = new byte[(int) Math.min(length, FileChunk.MAX_BYTES)];
        Enumeration<InputStream> chunks = new Enumeration<>() {
            private long next = position;

            @Override
            public boolean hasMoreElements() {
                return next < position + length;
            }

            @Override
            public InputStream nextElement() {
                FileChunk chunk =
                        new FileChunk(file.id(), next, (int) Math.min(buffer.length, position + length - next));
                checkpoint.readChunk(chunk, buffer);
                next += chunk.length();
                return new ByteArrayInputStream(buffer, 0, chunk.length());
            }
        };
        return new SequenceInputStream(chunks) {
            /** The inherited method would read all remaining chunks. */
            @Override
            public void close() {}
        };
    }
}
