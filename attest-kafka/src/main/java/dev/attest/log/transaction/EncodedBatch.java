package dev.attest.log.transaction;

/** Consecutive records of one partition and transaction, in the form that their {@link ProducerTransport} sends. */
public interface EncodedBatch {
    int baseSequence();

    int recordCount();

    int sizeBytes();
}
