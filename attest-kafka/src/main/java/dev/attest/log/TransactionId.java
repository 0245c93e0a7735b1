package dev.attest.log;

/** The producer fields of one transaction's batches. A session's producer epoch grows with each transaction. */
public record TransactionId(long producerId, int producerEpoch) {
    @Override
    public String toString() {
        return "producer ID " + producerId + " at epoch " + producerEpoch;
    }
}
