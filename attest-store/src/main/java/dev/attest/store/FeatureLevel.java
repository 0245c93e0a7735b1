package dev.attest.store;

/** Which formats an application's workers may write. An application's level never decreases. */
public enum FeatureLevel {
    /** Only what a release of format version 1 can read, so that a rollback to it works. */
    LEVEL_1(1),
    /** Format version 2, whose records end in tagged fields. */
    LEVEL_2(2);

    /** The highest level that this release supports. */
    public static final FeatureLevel LATEST = LEVEL_2;

    private final int number;

    FeatureLevel(int number) {
        this.number = number;
    }

    /** Returns the level's number, which is also the highest format version that it permits. */
    public int getNumber() {
        return number;
    }

    public boolean isAtLeast(FeatureLevel other) {
        return number >= other.number;
    }

    /**
     * Returns the level with {@code number}.
     *
     * @throws UnsupportedFormatException if this release has none
     */
    public static FeatureLevel fromNumber(int number) {
        if (number < 1 || number > LATEST.number) {
            throw new UnsupportedFormatException(
                    "feature level " + number + " is unknown; this release supports levels 1 to " + LATEST.number);
        }
        return values()[number - 1];
    }
}
