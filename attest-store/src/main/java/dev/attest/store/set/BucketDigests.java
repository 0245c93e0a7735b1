package dev.attest.store.set;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.Arrays;

/** The count and digest of some entries in each timestamp bucket. Entries below the layout's floor are ignored. */
final class BucketDigests {
    /** A bucket's index, count and digest. */
    private static final int STRIDE = 3;

    private final BucketLayout layout;

    /** The buckets that have entries, in ascending order. */
    private long[] values = new long[STRIDE];

    private int length;
    private int lastPosition;

    BucketDigests(BucketLayout layout) {
        this.layout = layout;
    }

    static BucketDigests readFrom(ByteReader input) {
        int code = input.readVarIntAtMost(BucketLayout.MAX_CODE);
        BucketDigests digests = new BucketDigests(BucketLayout.readFrom(input, code, input.readVarLong()));
        for (int count = input.readCount(); count > 0; count--) {
            digests.addToBucket(input.readVarLong(), input.readVarLong(), input.readLong());
        }
        return digests;
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(layout.getCode());
        output.writeVarLong(layout.floor());
        layout.writeNarrowing(output);
        output.writeVarLong(length / STRIDE);
        for (int position = 0; position < length; position += STRIDE) {
            output.writeVarLong(values[position]);
            output.writeVarLong(values[position + 1]);
            output.writeLong(values[position + 2]);
        }
    }

    BucketLayout getLayout() {
        return layout;
    }

    /** Returns these digests in a layout that can take the entries of a commit with {@code current}. */
    BucketDigests followNarrowing(BucketLayout current) {
        if (current.narrowing().count() == layout.narrowing().count()) {
            return this;
        }
        BucketDigests converted = new BucketDigests(current);
        converted.addAll(this);
        return converted;
    }

    void addEntry(long hash, long timestamp) {
        addTerm(PairHasher.getDigestTerm(hash, timestamp), timestamp);
    }

    /** Adds an entry whose digest term is known. */
    void addTerm(long digestTerm, long timestamp) {
        if (timestamp >= layout.floor()) {
            addToBucket(layout.getIndex(timestamp), 1, digestTerm);
        }
    }

    void addLog(EntryLog log) {
        for (int offset = 0; offset < log.getLength(); offset = log.getNextOffset(offset)) {
            addEntry(log.computeHash(offset), log.getTimestamp(offset));
        }
    }

    /** Adds the entries of {@code other}, whose layout is this one or an earlier one. */
    void addAll(BucketDigests other) {
        for (int position = other.findFirstPosition(layout); position < other.length; position += STRIDE) {
            addToBucket(other.getIndex(position, layout), other.values[position + 1], other.values[position + 2]);
        }
    }

    /**
     * Returns the count of the entries that {@code current}, this layout or a later one, retains, and a digest that
     * depends on each of its buckets. The results for disjoint entries add up.
     */
    DigestSummary combineBuckets(BucketLayout current) {
        long count = 0;
        long digest = 0;
        for (int position = findFirstPosition(current); position < length; position += STRIDE) {
            long weight = PairHasher.getDigestTerm(0, getIndex(position, current)) | 1;
            count += values[position + 1];
            digest += weight * (values[position + 2] + weight * values[position + 1]);
        }
        return new DigestSummary(count, digest);
    }

    /** Returns the count and digest of all entries, without weights. */
    DigestSummary sumBuckets() {
        DigestSummary sum = DigestSummary.ZERO;
        for (int position = 0; position < length; position += STRIDE) {
            sum = sum.plus(new DigestSummary(values[position + 1], values[position + 2]));
        }
        return sum;
    }

    private int findFirstPosition(BucketLayout current) {
        return current.hasRetired(layout) ? length : findPosition(layout.getIndex(current.floor()));
    }

    private long getIndex(int position, BucketLayout current) {
        return current.getIndex(layout.getStart(values[position]));
    }

    private void addToBucket(long index, long count, long digest) {
        // A run's entries have timestamps in random order, and its buckets usually have no gaps.
        long densePosition = (index - values[0]) * STRIDE;
        if (densePosition >= 0 && densePosition < length && values[(int) densePosition] == index) {
            lastPosition = (int) densePosition;
        } else if (length == 0 || values[lastPosition] != index) {
            selectBucket(index);
        }
        values[lastPosition + 1] += count;
        values[lastPosition + 2] += digest;
    }

    private void selectBucket(long index) {
        lastPosition = findPosition(index);
        if (lastPosition == length || values[lastPosition] != index) {
            if (length == values.length) {
                values = Arrays.copyOf(values, 2 * length);
            }
            System.arraycopy(values, lastPosition, values, lastPosition + STRIDE, length - lastPosition);
            length += STRIDE;
            values[lastPosition] = index;
            values[lastPosition + 1] = 0;
            values[lastPosition + 2] = 0;
        }
    }

    /** Returns the position of the first bucket whose index is at least {@code index}. */
    private int findPosition(long index) {
        int low = 0;
        for (int high = length / STRIDE; low < high; ) {
            int middle = (low + high) >>> 1;
            if (values[middle * STRIDE] < index) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low * STRIDE;
    }
}
