package dev.attest.store.io;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable byte sequence whose blocks are verified on every read. Thread-safe. Positions count payload bytes only.
 * Damage throws {@link CorruptionException}, and an I/O error {@link StoreException}.
 *
 * <pre>
 * block:  payload (4,092 bytes; fewer in the last block), CRC32C(file ID, block index, payload)
 * footer: magic (4), format version (4), file ID (8), payload length (8), CRC32C of the block checksums (4)
 * </pre>
 *
 * In format version 2 a <em>label</em> replaces the payload length: the hash of the digests that the manifest states for the
 * file. A manifest therefore cannot assign one file's digests to another.
 */
public final class BlockFile implements AutoCloseable {
    public static final int BLOCK_BYTES = 4096;
    public static final int PAYLOAD_BYTES = BLOCK_BYTES - 4;
    static final int FOOTER_BYTES = 28;
    private static final int MAGIC = 0x4E555241;
    private static final int VERSION_WITH_LENGTH = 1;
    private static final int VERSION_WITH_LABEL = 2;
    private static final int VERSION_OFFSET = 4;
    private static final int LABEL_OFFSET = 16;
    private static final int MAX_BLOCKS_PER_READ = 16;
    private static final int CHECKSUM_PREFIX_BYTES = 16;
    private static final Logger LOG = LoggerFactory.getLogger(BlockFile.class);

    private final Path path;
    private final FileReference reference;
    private final FileSystem.ReadableFile file;
    private volatile OptionalLong label = OptionalLong.empty();

    private BlockFile(Path path, FileReference reference, FileSystem.ReadableFile file) {
        this.path = path;
        this.reference = reference;
        this.file = file;
    }

    /** Opens the file and compares its length and footer with {@code reference}. */
    public static BlockFile open(FileSystem fileSystem, Path directory, FileReference reference) {
        Path path = directory.resolve(reference.getFileName());
        try {
            BlockFile result = new BlockFile(path, reference, fileSystem.openFile(path));
            try {
                result.verifyFooter();
            } catch (IOException | RuntimeException e) {
                result.close();
                throw e;
            }
            return result;
        } catch (NoSuchFileException e) {
            throw new CorruptionException(path + " is missing");
        } catch (IOException e) {
            throw new StoreException("cannot open " + path + ": " + e, e);
        }
    }

    /** Returns a view that passes the size of each read to {@code observer} first. Closing it closes this file. */
    public BlockFile observeReads(IntConsumer observer) {
        BlockFile view = new BlockFile(path, reference, new FileSystem.ReadableFile() {
            @Override
            public long getLength() throws IOException {
                return file.getLength();
            }

            @Override
            public void read(ByteBuffer target, long position) throws IOException {
                observer.accept(target.remaining());
                file.read(target, position);
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        });
        view.label = label;
        return view;
    }

    public FileReference getReference() {
        return reference;
    }

    public boolean hasLabel() {
        return label.isPresent();
    }

    /** Throws {@link CorruptionException} if the file has the label of other digests than {@code digests} writes. */
    public void verifyLabel(Consumer<ByteWriter> digests) {
        if (hasLabel() && !label.equals(computeLabel(digests))) {
            throw new CorruptionException(path + " does not have the digests that the manifest states");
        }
    }

    static OptionalLong computeLabel(@Nullable Consumer<ByteWriter> digests) {
        if (digests == null) {
            return OptionalLong.empty();
        }
        ByteWriter bytes = new ByteWriter(256);
        digests.accept(bytes);
        return OptionalLong.of(Hashing.xxh3_64().hashBytesToLong(bytes.getArray(), 0, bytes.getLength()));
    }

    public long getLength() {
        return reference.length();
    }

    /** Reads one block into {@code block}, of at least {@link #BLOCK_BYTES}, and returns its payload length. */
    public int readBlock(long blockIndex, byte[] block) {
        return readBlocks(blockIndex, 1, block, 0);
    }

    /**
     * Reads up to {@code blockCount} blocks with one system call, leaves their payloads contiguous at {@code offset},
     * and returns the payload length. {@code target} needs {@link #BLOCK_BYTES} per block.
     */
    public int readBlocks(long firstBlockIndex, int blockCount, byte[] target, int offset) {
        checkBlockIndex(firstBlockIndex);
        long start = firstBlockIndex * BLOCK_BYTES;
        int byteCount = (int) (getDiskPosition(firstBlockIndex + blockCount) - start);
        try {
            file.read(ByteBuffer.wrap(target, offset, byteCount), start);
        } catch (IOException e) {
            throw describeReadFailure(firstBlockIndex, start + byteCount, e);
        }
        int payloadLength = 0;
        for (int index = 0; index * BLOCK_BYTES < byteCount; index++) {
            int source = offset + index * BLOCK_BYTES;
            int length = Math.min(BLOCK_BYTES, byteCount - index * BLOCK_BYTES) - 4;
            verifyChecksum(firstBlockIndex + index, target, source, length);
            if (index > 0) {
                System.arraycopy(target, source, target, offset + payloadLength, length);
            }
            payloadLength += length;
        }
        return payloadLength;
    }

    /** Returns a reader over {@code byteCount} bytes from {@code position}, in a new array. */
    public ByteReader read(long position, int byteCount) {
        return read(position, byteCount, Bytes.EMPTY);
    }

    /** Like {@link #read(long, int)}, but overwrites {@code buffer} if that is large enough. */
    public ByteReader read(long position, int byteCount, byte[] buffer) {
        checkRange(position, position + byteCount);
        int skipCount = (int) (position % PAYLOAD_BYTES);
        int blockCount = (int) (((long) skipCount + byteCount + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES);
        byte[] target = buffer.length / BLOCK_BYTES >= blockCount
                ? buffer
                : new byte[Math.multiplyExact(blockCount, BLOCK_BYTES)];
        // The JDK caches a direct buffer of the largest read for each thread, so reads stay small.
        for (int index = 0; index < blockCount; index += MAX_BLOCKS_PER_READ) {
            readBlocks(
                    position / PAYLOAD_BYTES + index,
                    Math.min(MAX_BLOCKS_PER_READ, blockCount - index),
                    target,
                    index * PAYLOAD_BYTES);
        }
        return new ByteReader(target, skipCount, skipCount + byteCount);
    }

    /** Verifies the blocks from {@code firstBlockIndex} up to {@code endBlockIndex} as the device holds them. */
    public void verifyBlocks(long firstBlockIndex, long endBlockIndex) {
        if (firstBlockIndex < endBlockIndex) {
            scanBlocks(firstBlockIndex, endBlockIndex, false, (chunk, blockIndex) -> {});
        }
    }

    /**
     * Passes a range that is read only once to {@code chunks}, each chunk with the index of its first block. A chunk
     * holds verified blocks, {@link #BLOCK_BYTES} apart, and is valid during its call.
     */
    public void scanBlocks(long firstBlockIndex, long endBlockIndex, ObjLongConsumer<ByteBuffer> chunks) {
        scanBlocks(firstBlockIndex, endBlockIndex, true, chunks);
    }

    private void scanBlocks(
            long firstBlockIndex, long endBlockIndex, boolean mayUseCache, ObjLongConsumer<ByteBuffer> chunks) {
        checkBlockIndex(firstBlockIndex);
        checkBlockIndex(endBlockIndex - 1);
        long end = getDiskPosition(endBlockIndex);
        long[] nextIndex = {firstBlockIndex};
        try {
            file.scanRange(firstBlockIndex * BLOCK_BYTES, end, mayUseCache, chunk -> {
                long chunkIndex = nextIndex[0];
                nextIndex[0] = verifyChunk(chunk, chunkIndex);
                chunks.accept(chunk, chunkIndex);
            });
        } catch (IOException e) {
            throw describeReadFailure(nextIndex[0], end, e);
        }
    }

    /** Returns the index after the last block. Neither copies nor allocates per block, because a new JVM runs this. */
    private long verifyChunk(ByteBuffer chunk, long firstBlockIndex) {
        ByteBuffer payload = chunk.duplicate();
        ByteBuffer checksums = chunk.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        CRC32C checksum = new CRC32C();
        byte[] prefix = new byte[CHECKSUM_PREFIX_BYTES];
        int chunkBytes = chunk.limit();
        long blockIndex = firstBlockIndex;
        for (int start = 0; start < chunkBytes; start += BLOCK_BYTES, blockIndex++) {
            int end = Math.min(start + BLOCK_BYTES, chunkBytes) - 4;
            startChecksum(checksum, prefix, reference.id(), blockIndex);
            checksum.update(payload.limit(end).position(start));
            requireChecksum(blockIndex, (int) checksum.getValue(), checksums.getInt(end));
        }
        return blockIndex;
    }

    /** Makes later reads fast, by reading the whole file into the page cache unless it is there. */
    public void preload() {
        try {
            file.preload();
        } catch (IOException e) {
            throw describeReadFailure(0, reference.getDiskBytes(), e);
        }
    }

    /** Called by the task store, which owns every open file. */
    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            LOG.warn("Cannot close {}", path, e);
        }
    }

    static int computeChecksum(long fileId, long blockIndex, byte[] payload, int offset, int length) {
        CRC32C checksum = new CRC32C();
        startChecksum(checksum, new byte[CHECKSUM_PREFIX_BYTES], fileId, blockIndex);
        checksum.update(payload, offset, length);
        return (int) checksum.getValue();
    }

    private static void startChecksum(CRC32C checksum, byte[] prefix, long fileId, long blockIndex) {
        Bytes.putLong(prefix, 0, fileId);
        Bytes.putLong(prefix, 8, blockIndex);
        checksum.reset();
        checksum.update(prefix, 0, prefix.length);
    }

    static byte[] encodeFooter(FileReference reference, OptionalLong label) {
        ByteWriter footer = new ByteWriter(FOOTER_BYTES);
        footer.writeInt(MAGIC);
        footer.writeInt(label.isPresent() ? VERSION_WITH_LABEL : VERSION_WITH_LENGTH);
        footer.writeLong(reference.id());
        footer.writeLong(label.orElse(reference.length()));
        footer.writeInt(reference.checksum());
        return footer.toByteArray();
    }

    private void verifyFooter() throws IOException {
        long length = file.getLength();
        if (reference.length() < 0 || reference.length() > length || length != reference.getDiskBytes()) {
            throw new CorruptionException(path + " has " + length + " bytes, expected " + reference.getDiskBytes());
        }
        byte[] actual = new byte[FOOTER_BYTES];
        file.read(ByteBuffer.wrap(actual), length - FOOTER_BYTES);
        if (Bytes.getInt(actual, VERSION_OFFSET) == VERSION_WITH_LABEL) {
            label = OptionalLong.of(Bytes.getLong(actual, LABEL_OFFSET));
        }
        byte[] expected = encodeFooter(reference, label);
        if (!Arrays.equals(actual, expected)) {
            throw new CorruptionException(path + " has footer " + HexFormat.of().formatHex(actual) + ", expected "
                    + HexFormat.of().formatHex(expected));
        }
    }

    private void verifyChecksum(long blockIndex, byte[] array, int offset, int length) {
        int actual = computeChecksum(reference.id(), blockIndex, array, offset, length);
        requireChecksum(blockIndex, actual, Bytes.getInt(array, offset + length));
    }

    private void requireChecksum(long blockIndex, int actual, int expected) {
        if (actual != expected) {
            throw new CorruptionException(
                    "block %d of %s has checksum %08x, expected %08x".formatted(blockIndex, path, actual, expected));
        }
    }

    /** Returns the start of a block, or that of the footer. */
    private long getDiskPosition(long blockIndex) {
        return Math.min(blockIndex * BLOCK_BYTES, reference.getDiskBytes() - FOOTER_BYTES);
    }

    private StoreException describeReadFailure(long blockIndex, long end, IOException cause) {
        return cause instanceof EOFException
                ? new CorruptionException(path + " ends before byte " + end)
                : new StoreException("cannot read block " + blockIndex + " of " + path + ": " + cause, cause);
    }

    private void checkBlockIndex(long blockIndex) {
        if (blockIndex < 0 || blockIndex >= reference.getBlockCount()) {
            throw new CorruptionException(
                    path + " has " + reference.getBlockCount() + " blocks, not block " + blockIndex);
        }
    }

    private void checkRange(long start, long end) {
        if (start < 0 || end < start || end > getLength()) {
            throw new CorruptionException(
                    path + " has " + getLength() + " payload bytes, not the range " + start + " to " + end);
        }
    }
}
