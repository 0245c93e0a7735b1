package dev.attest.api;

/** Selects the partition of an output record. */
public enum Partitioning {
    /** Kafka's default hash of the serialized key. Null keys of one task all go to one partition. */
    KEY_HASH,
    /** The task's partition number if the output has as many partitions as the inputs, otherwise {@link #KEY_HASH}. */
    SAME_AS_INPUT,
    /** Every partition gets a copy of each record. */
    BROADCAST
}
