package dev.attest.log;

/**
 * A record batch without its records. The producer fields are -1 for a producer without an ID.
 *
 * @param coordinatorEpoch for a marker, the leader epoch of the transaction log at its writer; otherwise -1
 */
public record BatchHeader(
        long baseOffset,
        long lastOffset,
        long producerId,
        int producerEpoch,
        Kind kind,
        int baseSequence,
        int coordinatorEpoch) {
    /** The first marker of the same producer ID decides a {@link #TRANSACTIONAL} batch. */
    public enum Kind {
        PLAIN,
        TRANSACTIONAL,
        COMMIT,
        ABORT,
        /** Compaction has removed the decision, after all records of its transaction. */
        COMPACTED_MARKER
    }

    public BatchHeader(long baseOffset, long lastOffset, long producerId, int producerEpoch, Kind kind) {
        this(baseOffset, lastOffset, producerId, producerEpoch, kind, -1, -1);
    }

    /** Requires a {@link Kind#TRANSACTIONAL} batch. */
    public TransactionId getTransactionId() {
        return new TransactionId(producerId, producerEpoch);
    }

    public boolean isMarker() {
        return kind != Kind.PLAIN && kind != Kind.TRANSACTIONAL;
    }

    /** Compares two {@link Kind#TRANSACTIONAL} batches of sessions, whose producer epoch grows with each transaction. */
    public boolean hasSameTransaction(BatchHeader other) {
        return producerId == other.producerId && producerEpoch == other.producerEpoch;
    }
}
