package dev.attest.execution;

import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import dev.attest.store.WindowedSetReader;
import java.util.Collections;
import java.util.SortedMap;
import java.util.function.LongUnaryOperator;

/**
 * The step in which a store's time first passed {@link #LIMIT_MS}, as when a producer changes from seconds to
 * milliseconds. The entries that were live before it count as written after it. None is rewritten: the store stops its
 * expiry at {@code beforeMs} for one window, and reads translate the earlier timestamps.
 *
 * @param beforeMs the last time below the limit that a record gave the store. Timers and windows raise the time further,
 *     but only because the corrected record follows
 * @param afterMs the store's first time from the limit on, or 0 until then
 */
public record EpochCorrection(long beforeMs, long afterMs) {
    /** March 1973. A count of seconds stays below it for three thousand years. */
    static final long LIMIT_MS = 100_000_000_000L;

    private static final CommitField<ByStore> FIELD = new CommitField<>(10, ByStore.class);

    /** The value of the commit field. */
    public record ByStore(SortedMap<String, EpochCorrection> corrections) {}

    static SortedMap<String, EpochCorrection> readField(InputProgress progress) {
        ByStore field = progress.findField(FIELD);
        return field == null ? Collections.emptySortedMap() : field.corrections();
    }

    static InputProgress removeField(InputProgress progress) {
        return progress.withFields(progress.fields().withoutField(FIELD.tag()));
    }

    static InputProgress saveField(InputProgress progress, SortedMap<String, EpochCorrection> corrections) {
        return corrections.isEmpty() ? progress : progress.withField(FIELD, new ByStore(corrections));
    }

    /** Returns a function from the stored timestamp of a live pair, in seconds, to the one that counts. */
    public static LongUnaryOperator createSecondsTranslation(InputProgress progress, String storeName) {
        EpochCorrection correction = readField(progress).get(storeName);
        long afterSeconds = correction == null ? 0 : correction.afterMs / 1000;
        return seconds -> seconds < LIMIT_MS / 1000 ? Math.max(seconds, afterSeconds) : seconds;
    }

    boolean isPending() {
        return afterMs == 0;
    }

    /** Returns whether an entry that has expired by its stored {@code expiryMs} is live at {@code timeMs}. */
    boolean retainsEntry(long expiryMs, long timeToLiveMs, long timeMs) {
        return timeMs - afterMs <= timeToLiveMs && expiryMs >= beforeMs && expiryMs - timeToLiveMs < LIMIT_MS;
    }

    /** Returns whether a pair that has expired by its stored timestamp is live at {@code timeSeconds}. */
    boolean retainsPair(WindowedSetReader pairs, byte[] key, byte[] member, long windowSeconds, long timeSeconds) {
        return timeSeconds - afterMs / 1000 <= windowSeconds
                && pairs.contains(key, member, beforeMs / 1000)
                && !pairs.contains(key, member, LIMIT_MS / 1000 + windowSeconds);
    }
}
