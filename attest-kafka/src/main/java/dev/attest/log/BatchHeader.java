package dev.attest.log;

/** A record batch without its records. The producer fields are -1 for a producer without an ID. */
public record BatchHeader(long baseOffset, long lastOffset, long producerId, int producerEpoch, Kind kind) {
    /** The first marker of the same producer ID decides a {@link #TRANSACTIONAL} batch. */
    public enum Kind {
        PLAIN,
        TRANSACTIONAL,
        COMMIT,
        ABORT,
        /** Compaction has removed the decision, after all records of its transaction. */
        COMPACTED_MARKER
    }

    public boolean isMarker() {
        return kind != Kind.PLAIN && kind != Kind.TRANSACTIONAL;
    }

    /** Compares two {@link Kind#TRANSACTIONAL} batches of sessions, whose producer epoch grows with each transaction. */
    public boolean hasSameTransaction(BatchHeader other) {
        return producerId == other.producerId && producerEpoch == other.producerEpoch;
    }
}
