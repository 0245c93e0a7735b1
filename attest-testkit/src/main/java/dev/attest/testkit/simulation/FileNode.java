package dev.attest.testkit.simulation;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The content of a simulated file, of which a prefix is durable. */
final class FileNode implements DiskNode {
    private static final int SECTOR_BYTES = 64;

    private byte[] bytes;
    private int length;
    private int syncedLength;
    private boolean hasSyncFailed;

    FileNode(byte[] content) {
        bytes = content;
        length = content.length;
        syncedLength = length;
    }

    int getLength() {
        return length;
    }

    byte[] copyContent() {
        return Arrays.copyOf(bytes, length);
    }

    /** Durably replaces the content, also for readers that have the file open. */
    void replaceContent(byte[] content) {
        bytes = content.clone();
        length = content.length;
        syncedLength = length;
    }

    void append(ByteBuffer source, int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
        }
        source.get(bytes, length, count);
        length += count;
    }

    void read(ByteBuffer target, long position) throws EOFException {
        if (position + target.remaining() > length) {
            throw new EOFException(
                    "cannot read " + target.remaining() + " bytes at position " + position + " of " + length);
        }
        target.put(bytes, (int) position, target.remaining());
    }

    void sync() {
        if (!hasSyncFailed) {
            syncedLength = length;
        }
    }

    /** As on Linux, the unwritten pages stay readable, and a later sync succeeds without writing them. */
    void markSyncFailed() {
        hasSyncFailed = true;
    }

    @Override
    public void losePower(RandomGenerator random) {
        if (syncedLength < length) {
            length = switch (random.nextInt(3)) {
                case 0 -> syncedLength;
                case 1 -> random.nextInt(syncedLength, length);
                default -> length;
            };
            double sectorLossProbability = random.nextInt(3) / 2.0;
            for (int start = syncedLength; start < length; start += SECTOR_BYTES) {
                if (random.nextDouble() < sectorLossProbability) {
                    Arrays.fill(bytes, start, Math.min(length, start + SECTOR_BYTES), (byte) 0);
                }
            }
        }
        syncedLength = length;
        hasSyncFailed = false;
    }

    @Override
    public FileNode copy(Map<DiskNode, DiskNode> copies) {
        FileNode copy = new FileNode(copyContent());
        copy.syncedLength = syncedLength;
        copy.hasSyncFailed = hasSyncFailed;
        return copy;
    }
}
