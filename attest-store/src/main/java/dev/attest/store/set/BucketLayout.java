package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/**
 * How a set of format version 2 divides timestamps into buckets. Entries leave a copy only with their whole bucket, so all
 * copies hold the same entries from {@code floor} on, whenever they merged. A stored digest cannot be split, so a bucket
 * with entries only ever joins others.
 *
 * @param widthBits the binary logarithm of a bucket's width, from the end of the {@link Narrowing} on
 * @param floor the lowest timestamp that is retained; at most the expiry floor. It never decreases
 */
record BucketLayout(int widthBits, long floor, Narrowing narrowing) {
    static final int MAX_WIDTH_BITS = 46;
    private static final int NARROWED_CODE = MAX_WIDTH_BITS + 1;
    static final int MAX_CODE = NARROWED_CODE + MAX_WIDTH_BITS;
    private static final int MIN_BUCKETS_PER_WINDOW = 64;

    /**
     * The last decrease of the width. The next one waits until the floor has reached {@code end}.
     *
     * @param count the number of decreases so far
     * @param widthBits applies below {@code end}
     * @param end above the timestamp of every entry that existed at the decrease
     */
    record Narrowing(long count, int widthBits, long end) {
        static final Narrowing NONE = new Narrowing(0, 0, 0);
    }

    BucketLayout(int widthBits, long floor) {
        this(widthBits, floor, Narrowing.NONE);
    }

    /** Reads what {@link #writeNarrowing} has written for a layout with {@code code}. */
    static BucketLayout readFrom(ByteReader input, int code, long floor) {
        if (code < NARROWED_CODE) {
            return new BucketLayout(code, floor);
        }
        Narrowing narrowing =
                new Narrowing(input.readVarLong(), input.readVarIntAtMost(MAX_WIDTH_BITS), input.readVarLong());
        return new BucketLayout(code - NARROWED_CODE, floor, narrowing);
    }

    /** Encodes the width, and whether there is a narrowing. */
    int getCode() {
        return widthBits + (isNarrowed() ? NARROWED_CODE : 0);
    }

    void writeNarrowing(ByteWriter output) {
        if (isNarrowed()) {
            output.writeVarLong(narrowing.count());
            output.writeVarLong(narrowing.widthBits());
            output.writeVarLong(narrowing.end());
        }
    }

    boolean isNarrowed() {
        return narrowing.count() > 0;
    }

    /** Returns the layout after a commit with {@code expiryFloor}, whose entries span {@code spanSeconds}. */
    BucketLayout advanceTo(long expiryFloor, long spanSeconds) {
        BucketLayout widened = new BucketLayout(Math.max(widthBits, computeWidthBits(spanSeconds)), floor, narrowing);
        long nextFloor = Math.max(floor, widened.getStart(widened.getIndex(expiryFloor)));
        return new BucketLayout(widened.widthBits, nextFloor, narrowing);
    }

    boolean canNarrow(long windowSeconds) {
        return computeWidthBits(windowSeconds) < widthBits && floor >= narrowing.end();
    }

    /** Returns a layout with the narrowest buckets above {@code maxTimestamp}, the highest of all retained entries. */
    BucketLayout narrowAbove(long maxTimestamp) {
        return new BucketLayout(
                0, floor, new Narrowing(narrowing.count() + 1, widthBits, Math.max(floor, maxTimestamp) + 1));
    }

    /** Returns the index of the bucket of {@code timestamp}. Indexes ascend with the timestamps. */
    long getIndex(long timestamp) {
        return timestamp < narrowing.end()
                ? timestamp >> getFormerWidthBits()
                : (timestamp >> widthBits) + getIndexOffset();
    }

    /** Returns the lowest timestamp of bucket {@code index}. */
    long getStart(long index) {
        return index < getIndex(narrowing.end())
                ? index << getFormerWidthBits()
                : Math.max(narrowing.end(), (index - getIndexOffset()) << widthBits);
    }

    /** Returns whether the floor has passed every entry that was added under {@code earlier}, by a narrowing since. */
    boolean hasRetired(BucketLayout earlier) {
        return narrowing.count() - earlier.narrowing.count() > (floor < narrowing.end() ? 1 : 0);
    }

    private int getFormerWidthBits() {
        return Math.max(narrowing.widthBits(), widthBits);
    }

    /** Separates the two buckets that meet at the end of the narrowing. */
    private int getIndexOffset() {
        return isNarrowed() ? 1 : 0;
    }

    private static int computeWidthBits(long spanSeconds) {
        int bits = Long.SIZE - 1 - Long.numberOfLeadingZeros(spanSeconds / MIN_BUCKETS_PER_WINDOW);
        return Math.max(0, Math.min(MAX_WIDTH_BITS, bits));
    }
}
