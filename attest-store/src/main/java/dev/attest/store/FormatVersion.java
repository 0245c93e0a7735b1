package dev.attest.store;

/** The format of commit records. It never decreases along a chain, and a manifest has the version of its commit. */
public enum FormatVersion {
    V1,
    V2;

    /** Returns the newest version that every worker of an application at {@code featureLevel} can read. */
    public static FormatVersion forFeatureLevel(int featureLevel) {
        return featureLevel < 2 ? V1 : V2;
    }
}
