package dev.attest.api;

import java.util.Arrays;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/**
 * A reusable view of a range of an array. Stores and outputs whose Serdes are all {@link #SERDE} copy what they are given without
 * allocating, so a {@link BatchProcessor} can pass ranges of its input. A slice that {@link KeyValueStore#get} returns is valid
 * until the next use of that store.
 */
public final class ByteSlice {
    /** Has the same bytes as {@link Serdes#ByteArray}. */
    public static final Serde<ByteSlice> SERDE = Serdes.serdeFrom(
            (topic, slice) -> slice == null ? null : slice.toByteArray(),
            (topic, bytes) -> bytes == null ? null : wrap(bytes));

    private static final byte[] NO_BYTES = {};

    private byte[] array = NO_BYTES;
    private int start;
    private int length;

    /** Returns a new view of all of {@code array}. */
    public static ByteSlice wrap(byte[] array) {
        return new ByteSlice().setRange(array, 0, array.length);
    }

    /** Makes this a view of another range, and returns it. */
    public ByteSlice setRange(byte[] newArray, int newStart, int newLength) {
        Objects.checkFromIndexSize(newStart, newLength, newArray.length);
        // Most calls keep the array, and a store of a reference costs a write barrier.
        if (array != newArray) {
            array = newArray;
        }
        start = newStart;
        length = newLength;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getStart() {
        return start;
    }

    public int getLength() {
        return length;
    }

    /** Returns a copy of the range. */
    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, start, start + length);
    }
}
