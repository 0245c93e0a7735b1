package dev.attest.store.engine;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.FileReference;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Divides the files of a manifest into chunks, and combines the chunks' hashes into an anchor. Thread-safe. */
final class CheckpointChunks {
    static final int CHUNK_BYTES = 256 << 10;
    private static final int MAX_CHUNK_COUNT = 1 << 20;

    record Chunk(FileReference file, long position, int length) {
        boolean isLastOfFile() {
            return position + length == file.getDiskBytes();
        }
    }

    private final byte[] manifestBytes;
    private final List<Chunk> chunks = new ArrayList<>();
    private final AtomicReferenceArray<byte[]> hashes;
    private final long byteCount;

    CheckpointChunks(byte[] manifestBytes, List<FileReference> files) {
        this.manifestBytes = manifestBytes;
        for (FileReference file : files) {
            long fileBytes = file.getDiskBytes();
            if (fileBytes <= 0 || fileBytes / CHUNK_BYTES >= MAX_CHUNK_COUNT - chunks.size()) {
                throw new CorruptionException("%s has %d bytes, but a transfer is limited to %d chunks of %d bytes"
                        .formatted(file.getFileName(), fileBytes, MAX_CHUNK_COUNT, CHUNK_BYTES));
            }
            for (long position = 0; position < fileBytes; position += CHUNK_BYTES) {
                chunks.add(new Chunk(file, position, (int) Math.min(CHUNK_BYTES, fileBytes - position)));
            }
        }
        hashes = new AtomicReferenceArray<>(chunks.size());
        byteCount = files.stream().mapToLong(FileReference::getDiskBytes).sum();
    }

    int getCount() {
        return chunks.size();
    }

    long getByteCount() {
        return byteCount;
    }

    Chunk getChunk(int chunkIndex) {
        if (chunkIndex < 0 || chunkIndex >= chunks.size()) {
            throw new IllegalArgumentException(
                    "the checkpoint has " + chunks.size() + " chunks, not chunk " + chunkIndex);
        }
        return chunks.get(chunkIndex);
    }

    void hashChunk(int chunkIndex, byte[] content) {
        hashes.set(chunkIndex, createDigest().digest(content));
    }

    /** Returns the SHA-256 of the manifest and of each file's hash, which is the SHA-256 of its chunks' SHA-256. */
    String computeAnchor() {
        MessageDigest anchor = createDigest();
        MessageDigest file = createDigest();
        anchor.update(manifestBytes);
        for (int index = 0; index < chunks.size(); index++) {
            byte[] hash = hashes.get(index);
            if (hash == null) {
                throw new IllegalStateException("chunk " + index + " of the checkpoint was not transferred");
            }
            file.update(hash);
            if (chunks.get(index).isLastOfFile()) {
                anchor.update(file.digest());
            }
        }
        return HexFormat.of().formatHex(anchor.digest());
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JVM lacks SHA-256", e);
        }
    }
}
