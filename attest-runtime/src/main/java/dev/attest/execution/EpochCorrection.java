package dev.attest.execution;

import dev.attest.store.CommitField;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.WindowedSetReader;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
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
    private static final String ATTRIBUTE_PREFIX = "epoch-correction:";

    /** The value of the commit field. */
    public record ByStore(SortedMap<String, EpochCorrection> corrections) {}

    static SortedMap<String, EpochCorrection> readField(InputProgress progress) {
        ByStore field = progress.findField(FIELD);
        return field == null ? parseAttributes(progress) : field.corrections();
    }

    private static SortedMap<String, EpochCorrection> parseAttributes(InputProgress progress) {
        SortedMap<String, EpochCorrection> corrections = new TreeMap<>();
        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                String storeName = name.substring(ATTRIBUTE_PREFIX.length());
                String[] parts = value.split(";", -1);
                EpochCorrection correction = new EpochCorrection(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
                if (value.equals(correction.formatAttribute(progress, storeName))) {
                    corrections.put(storeName, correction);
                }
            }
        });
        return corrections;
    }

    /** An older release carries the attribute on unchanged, so a pending correction names the times for which it holds. */
    private String formatAttribute(InputProgress progress, String storeName) {
        return beforeMs + ";" + afterMs + (isPending() ? ";" + TaskTime.formatTimes(progress, storeName) : "");
    }

    static InputProgress removeField(InputProgress progress) {
        return saveAttributes(progress.withFields(progress.fields().withoutField(FIELD.tag())), Map.of());
    }

    /** Below feature level 4, which permits no field, attributes hold the corrections. */
    static InputProgress saveField(
            InputProgress progress, SortedMap<String, EpochCorrection> corrections, FeatureLevel level) {
        if (corrections.isEmpty()) {
            return progress;
        }
        return level.isAtLeast(FeatureLevel.LEVEL_4)
                ? saveAttributes(progress, Map.of()).withField(FIELD, new ByStore(corrections))
                : saveAttributes(progress, corrections);
    }

    private static InputProgress saveAttributes(InputProgress progress, Map<String, EpochCorrection> corrections) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.keySet().removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX));
        corrections.forEach((storeName, correction) ->
                attributes.put(ATTRIBUTE_PREFIX + storeName, correction.formatAttribute(progress, storeName)));
        return progress.withAttributes(attributes);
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
