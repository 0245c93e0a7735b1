package dev.attest.api;

/**
 * Up to a few hundred consecutive, serialized records of one input partition, by their index from 0. It is valid until the last of
 * them is processed.
 */
public interface InputBatch {
    /** The length of a null key or value. */
    int NULL_LENGTH = -1;

    int getSize();

    int getPartition();

    /** Returns the array that holds all keys and values. The caller must not change it. */
    byte[] getArray();

    int getKeyStart(int index);

    int getKeyLength(int index);

    int getValueStart(int index);

    int getValueLength(int index);

    long getOffset(int index);

    long getTimestampMs(int index);
}
