package dev.attest.store;

import dev.attest.store.error.UnsupportedFormatException;

/** Which formats an application's workers may write. An application's level never decreases. */
public enum FeatureLevel {
    /** Format version 1. */
    LEVEL_1(1),
    /** Format version 2, whose records end in tagged fields. */
    LEVEL_2(2),

    /** Format version 2, with records and attributes that a worker of level 2 would ignore. No such worker runs a task. */
    LEVEL_3(3),

    /** Format version 2, with records and fields that a worker of level 3 would ignore or reject. */
    LEVEL_4(4),

    /** Format version 2, with records and fields that a worker of level 4 would ignore or reject. */
    LEVEL_5(5);

    /** The lowest level at which this release runs tasks. It still reads what was stored below it. */
    public static final FeatureLevel MINIMUM = LEVEL_3;

    /** The highest level that this release supports. */
    public static final FeatureLevel LATEST = LEVEL_5;

    private final int number;

    FeatureLevel(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
    }

    /** Returns the number of the highest format version that this level permits. */
    public int getFormatVersion() {
        return FormatVersion.forFeatureLevel(number).getNumber();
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
