package dev.attest.store;

/** A range of a run file as the disk holds it, with its checksums. */
public record FileChunk(long fileId, long position, int length) {
    /** G1 can allocate an array of 512 KiB outside the young generation. */
    public static final int MAX_BYTES = 480 << 10;
}
