package dev.attest.log;

/**
 * A producer that has records without a marker in a partition.
 *
 * @param id with the producer's latest epoch in that partition
 * @param startOffset that of the first such record, even if it is deleted
 */
public record OpenProducer(TransactionId id, long startOffset) {}
