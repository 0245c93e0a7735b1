package dev.attest.migration;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Parses ISO 8601 times with an offset. {@link DateTimeFormatter} takes three times as long as the rest of a row. */
final class Timestamps {
    static final long OTHER_FORM = Long.MIN_VALUE;

    private static final String DATE_TIME_PATTERN = "9999-99-99T99:99:99";
    private static final int MAX_FRACTION_DIGITS = 9;
    private static final DateTimeFormatter DATE_TIME = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Timestamps() {}

    /** Throws {@link DateTimeException} or {@link ArithmeticException} if {@code text} is not such a time. */
    static long parseEpochMs(String text) {
        String normalized = normalizeText(text.strip());
        long epochMs = parseCommonForm(normalized);
        return epochMs != OTHER_FORM ? epochMs : parseAnyForm(normalized);
    }

    /** Removes the space that databases put before the offset, and replaces the name UTC and the space after the date. */
    private static String normalizeText(String text) {
        int spaceIndex = text.lastIndexOf(' ');
        if (spaceIndex < 0) {
            return text;
        }
        String suffix = text.substring(spaceIndex + 1);
        boolean isOffset = spaceIndex > DATE_TIME_PATTERN.indexOf('T')
                && (suffix.equals("UTC") || "+-Z".indexOf(suffix.charAt(0)) >= 0);
        return (isOffset ? text.substring(0, spaceIndex) + (suffix.equals("UTC") ? "Z" : suffix) : text)
                .replace(' ', 'T');
    }

    static long parseAnyForm(String text) {
        return OffsetDateTime.parse(text, DATE_TIME).toInstant().toEpochMilli();
    }

    /** Returns {@link #OTHER_FORM} unless {@code text} has a four-digit year, seconds and upper-case letters. */
    static long parseCommonForm(String text) {
        if (!matchesAt(text, 0, DATE_TIME_PATTERN)) {
            return OTHER_FORM;
        }
        int index = DATE_TIME_PATTERN.length();
        int fractionMs = 0;
        if (matchesAt(text, index, ".9")) {
            int endIndex = ++index + MAX_FRACTION_DIGITS;
            for (int scale = 100; index < endIndex && matchesAt(text, index, "9"); scale /= 10) {
                fractionMs += scale * (text.charAt(index++) - '0');
            }
        }
        int offsetSeconds = 0;
        if (!matchesRest(text, index, "Z")) {
            boolean hasMinutes = matchesRest(text, index + 1, "99:99") || matchesRest(text, index + 1, "9999");
            int sign = matchesAt(text, index, "+") ? 1 : matchesAt(text, index, "-") ? -1 : 0;
            if (sign == 0 || !(hasMinutes || matchesRest(text, index + 1, "99"))) {
                return OTHER_FORM;
            }
            int minutes = hasMinutes ? parseTwoDigits(text, text.length() - 2) : 0;
            offsetSeconds = ZoneOffset.ofHoursMinutes(sign * parseTwoDigits(text, index + 1), sign * minutes)
                    .getTotalSeconds();
        }
        LocalDateTime time = LocalDateTime.of(
                100 * parseTwoDigits(text, 0) + parseTwoDigits(text, 2),
                parseTwoDigits(text, 5),
                parseTwoDigits(text, 8),
                parseTwoDigits(text, 11),
                parseTwoDigits(text, 14),
                parseTwoDigits(text, 17));
        return 1000 * (time.toEpochSecond(ZoneOffset.UTC) - offsetSeconds) + fractionMs;
    }

    private static boolean matchesRest(String text, int start, String pattern) {
        return text.length() == start + pattern.length() && matchesAt(text, start, pattern);
    }

    /** In {@code pattern}, 9 matches any ASCII digit. */
    private static boolean matchesAt(String text, int start, String pattern) {
        boolean isMatch = text.length() >= start + pattern.length();
        for (int index = 0; isMatch && index < pattern.length(); index++) {
            char actual = text.charAt(start + index);
            char expected = pattern.charAt(index);
            isMatch = expected == '9' ? actual >= '0' && actual <= '9' : actual == expected;
        }
        return isMatch;
    }

    private static int parseTwoDigits(String text, int start) {
        return 10 * (text.charAt(start) - '0') + text.charAt(start + 1) - '0';
    }
}
