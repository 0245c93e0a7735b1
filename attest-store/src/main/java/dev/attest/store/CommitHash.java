package dev.attest.store;

import java.util.HexFormat;

/** The 128-bit hash of a commit record. */
public record CommitHash(long high, long low) {
    /** The parent hash of the commit with sequence number 1. */
    public static final CommitHash NONE = new CommitHash(0, 0);

    /** The generated method is slow until it is compiled. */
    @Override
    public boolean equals(Object other) {
        return other instanceof CommitHash hash && high == hash.high && low == hash.low;
    }

    @Override
    public int hashCode() {
        return (int) low;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
