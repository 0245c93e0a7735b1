package dev.attest.store.set;

/**
 * How a set of format version 2 divides timestamps into buckets. Entries leave a copy only with their whole bucket, so all
 * copies hold the same entries from {@code floor} on, whenever they merged. Neither value ever decreases.
 *
 * @param widthBits a bucket's index is {@code timestamp >> widthBits}
 * @param floor the lowest timestamp that is retained; at most the expiry floor
 */
record BucketLayout(int widthBits, long floor) {
    static final int MAX_WIDTH_BITS = 46;
    private static final int MIN_BUCKETS_PER_WINDOW = 64;

    /** Returns the layout after a commit with {@code expiryFloor} and {@code windowSeconds}. */
    BucketLayout advanceTo(long expiryFloor, long windowSeconds) {
        int windowBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(windowSeconds / MIN_BUCKETS_PER_WINDOW);
        int nextBits = Math.max(widthBits, Math.min(MAX_WIDTH_BITS, windowBits));
        return new BucketLayout(nextBits, Math.max(floor, expiryFloor >> nextBits << nextBits));
    }
}
