package dev.attest.store;

import java.util.HexFormat;

/** The 128-bit hash of a commit record. */
public record CommitHash(long high, long low) {
    /** The parent hash of the commit with sequence number 1. */
    public static final CommitHash NONE = new CommitHash(0, 0);

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
