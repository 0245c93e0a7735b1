package dev.attest.payments;

import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Setting;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The formats that the job accepts besides plain JSON, each with the stream time from which it does. */
public record InputFormats(Map<InputFormat, Instant> startTimes) {
    /**
     * The default. Another format accepts the payments of such producers, but is off because it can also accept a mistake: 100.0 may
     * be an amount in major units. Turn one on for producers that write it ({@code journal/input-formats.md}).
     */
    public static final InputFormats PLAIN = new InputFormats(Map.of());

    /** The {@link ImportLedger} property of a task that continues the backup of a {@linkplain #isStrict strict} one. */
    public static final String STRICT_PROPERTY = "strict-json";

    private static final String SETTING_PREFIX = "input-format.";
    private static final String PLAIN_LABEL = "json";

    public InputFormats {
        startTimes = Map.copyOf(startTimes);
    }

    /** Parses a list such as {@code connect,schema-registry@2030-01-01T00:00:00Z}. */
    public static InputFormats parseList(String text) {
        Map<InputFormat, Instant> startTimes = new EnumMap<>(InputFormat.class);
        for (String item : text.split(",", -1)) {
            String[] parts = item.split("@", 2);
            if (!item.equals(PLAIN_LABEL)
                    && startTimes.put(parseLabel(parts[0]), parts.length == 1 ? Instant.EPOCH : parseTime(parts[1]))
                            != null) {
                throw new IllegalArgumentException("input format " + parts[0] + " is named twice");
            }
        }
        return new InputFormats(startTimes);
    }

    private static InputFormat parseLabel(String label) {
        for (InputFormat format : InputFormat.values()) {
            if (format.getLabel().equals(label)) {
                return format;
            }
        }
        List<String> labels =
                Stream.of(InputFormat.values()).map(InputFormat::getLabel).toList();
        throw new IllegalArgumentException("input format '" + label + "' is unknown; expected one of " + labels
                + " with an optional @TIME, or " + PLAIN_LABEL);
    }

    private static Instant parseTime(String text) {
        try {
            return Instant.parse(text);
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "the start time '" + text + "' of an input format must be like 2030-01-01T00:00:00Z", e);
        }
    }

    /** Returns the formats of an application with {@code settings}. */
    public static InputFormats fromSettings(Map<String, Setting> settings) {
        Map<InputFormat, Instant> startTimes = new EnumMap<>(InputFormat.class);
        for (InputFormat format : InputFormat.values()) {
            Setting setting = settings.get(SETTING_PREFIX + format.getLabel());
            if (setting != null) {
                startTimes.put(format, Instant.ofEpochMilli(setting.startTimeMs()));
            }
        }
        return new InputFormats(startTimes);
    }

    void addSettings(ApplicationBuilder builder) {
        startTimes.forEach(
                (format, start) -> builder.addSetting(SETTING_PREFIX + format.getLabel(), "accepted", start));
    }

    /** Returns these formats for a task that accepts {@code format} from its start. */
    public InputFormats withFormat(InputFormat format) {
        Map<InputFormat, Instant> times = new EnumMap<>(InputFormat.class);
        times.putAll(startTimes);
        times.put(format, Instant.EPOCH);
        return new InputFormats(times);
    }

    /** Returns whether a replay of the task must reject unusual JSON and accept wrapped keys, because a result can have done so. */
    public static boolean isStrict(boolean predatesLevel5, ImportLedger ledger) {
        return predatesLevel5 || ledger.properties().containsKey(STRICT_PROPERTY);
    }

    /** A serializer that wraps values usually wraps keys too, and would give each merchant a second total and second IDs. */
    boolean refusesWrappedKeys(long streamTimeMs) {
        return !isAccepted(InputFormat.WRAPPED_KEY, streamTimeMs)
                && Stream.of(InputFormat.SCHEMA_REGISTRY, InputFormat.CONNECT, InputFormat.JSON_STRING)
                        .anyMatch(format -> isAccepted(format, streamTimeMs));
    }

    private boolean isAccepted(InputFormat format, long streamTimeMs) {
        Instant start = startTimes.get(format);
        return start != null && streamTimeMs >= start.toEpochMilli();
    }

    /** Returns the first of {@code formats} that is not accepted at {@code streamTimeMs}, or null. */
    @Nullable
    InputFormat findRefused(Set<InputFormat> formats, long streamTimeMs) {
        for (InputFormat format : formats) {
            if (!isAccepted(format, streamTimeMs)) {
                return format;
            }
        }
        return null;
    }
}
