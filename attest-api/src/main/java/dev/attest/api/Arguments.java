package dev.attest.api;

import java.time.Duration;
import java.util.regex.Pattern;

/** The argument checks that the definitions share. */
final class Arguments {
    private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private Arguments() {}

    static void checkName(String kind, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    kind + " name \"" + name + "\" must be 1 to 249 ASCII letters, digits, '.', '_' or '-'");
        }
    }

    static void checkVersion(int version) {
        if (version < 1) {
            throw new IllegalArgumentException("version is " + version + "; expected 1 or more");
        }
    }

    static void checkDuration(String parameter, Duration value, long minimumMs) {
        if (value.compareTo(Duration.ofMillis(minimumMs)) < 0 || value.compareTo(MAX_DURATION) > 0) {
            throw new IllegalArgumentException(parameter + " is " + value + "; expected " + minimumMs + " ms to "
                    + MAX_DURATION.toDays() + " days");
        }
    }
}
