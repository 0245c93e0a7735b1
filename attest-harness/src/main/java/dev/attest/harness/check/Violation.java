package dev.attest.harness.check;

/** One breach of the contract, located by the input's partition and offset (-1 if unknown). */
public record Violation(Kind kind, int partition, long offset, String detail) {
    /** The ways in which results can differ from the model's. */
    public enum Kind {
        /** A committed input has no result in its position. */
        MISSING,
        REPEATED,
        /** A result that was {@link #MISSING} came after later ones. */
        REORDERED,
        /** The value, key or timestamp differs from the model's. */
        WRONG,
        /** A result is unreadable, or names no committed input of its partition. */
        UNEXPECTED
    }

    @Override
    public String toString() {
        return kind + " at partition " + partition + ", offset " + offset + ": " + detail;
    }
}
