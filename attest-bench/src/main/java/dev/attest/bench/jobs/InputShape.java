package dev.attest.bench.jobs;

import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The distribution of the input. Event time advances by 1 ms per event, so {@code windowMs} is also a number of events.
 *
 * @param keyCount the number of cards, and of merchants
 */
record InputShape(int keyCount, long windowMs, boolean isSkewed) {
    private static final Pattern SYNTAX = Pattern.compile("([1-9]\\d{0,7}):([1-9]\\d{0,3}0000)(:zipf)?");

    static InputShape parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("--inputs has '" + text + "'; expected KEYS:WINDOW or KEYS:WINDOW:zipf,"
                    + " with both numbers below 100000000 and WINDOW a multiple of 10000");
        }
        return new InputShape(
                Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)), matcher.group(3) != null);
    }

    /** A log-uniform rank approximates a Zipf distribution with exponent 1. */
    int drawKeyIndex(RandomGenerator random) {
        return isSkewed ? (int) Math.pow(keyCount + 1.0, random.nextDouble()) - 1 : random.nextInt(keyCount);
    }

    @Override
    public String toString() {
        return keyCount + ":" + windowMs + (isSkewed ? ":zipf" : "");
    }
}
