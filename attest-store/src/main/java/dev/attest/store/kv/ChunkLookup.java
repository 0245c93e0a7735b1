package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The search for one key in one chunk of a run. Any thread can run it. */
final class ChunkLookup {
    private static final ThreadLocal<byte[]> BLOCKS =
            ThreadLocal.withInitial(() -> new byte[3 * BlockFile.BLOCK_BYTES]);

    final byte[] key;
    private final BlockFile file;
    private final RangeIndex chunks;
    private final int chunkIndex;

    boolean isFound;

    /** Null for a tombstone. */
    byte @Nullable [] value;

    ChunkLookup(BlockFile file, RangeIndex chunks, int chunkIndex, byte[] key) {
        this.file = file;
        this.chunks = chunks;
        this.chunkIndex = chunkIndex;
        this.key = key;
    }

    /** Returns whether the chunk has no large value. */
    boolean isSmall() {
        return chunks.getLength(chunkIndex) <= 2 * BlockFile.PAYLOAD_BYTES;
    }

    @SuppressWarnings("ReferenceEquality") // An index is one object while its page is selected or cached.
    boolean hasSameChunk(ChunkLookup other) {
        return chunks == other.chunks && chunkIndex == other.chunkIndex;
    }

    void searchChunk() {
        ByteReader chunk = chunks.readPart(file, chunkIndex, BLOCKS.get());
        Entries.skipBelow(chunk, key);
        if (chunk.getRemaining() > 0) {
            int keyLength = chunk.readVarInt();
            int valueTag = chunk.readVarInt();
            isFound = Arrays.equals(chunk.readBytes(keyLength), key);
            value = isFound ? Entries.readValue(chunk, valueTag) : null;
        }
    }
}
