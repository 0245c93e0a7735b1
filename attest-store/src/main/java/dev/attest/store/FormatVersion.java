package dev.attest.store;

import org.jspecify.annotations.Nullable;

/** The format of commit records. It never decreases along a chain, and a manifest has the version of its commit. */
public enum FormatVersion {
    V1(1),
    V2(2);

    private final int number;

    FormatVersion(int number) {
        this.number = number;
    }

    /** Returns the version with the stored {@code number}, or null if this release has none. */
    public static @Nullable FormatVersion findByNumber(int number) {
        return number == V2.number ? V2 : number == V1.number ? V1 : null;
    }

    /** Returns the newest version that every worker of an application at {@code featureLevel} can read. */
    public static FormatVersion forFeatureLevel(int featureLevel) {
        return featureLevel < 2 ? V1 : V2;
    }

    public int getNumber() {
        return number;
    }

    /** Returns this version, or that of {@code parent} if it is newer. */
    public FormatVersion raiseTo(@Nullable CommitHeader parent) {
        return parent != null && parent.getVersion().number > number ? parent.getVersion() : this;
    }
}
