package dev.attest.store;

/** A range of a run file as the disk holds it, with its checksums. */
public record FileChunk(long fileId, long position, int length) {
    /** G1 would allocate an array of twice this size outside the young generation. */
    public static final int MAX_BYTES = 256 << 10;
}
