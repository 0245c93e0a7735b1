package dev.attest.api;

import java.time.Instant;

/**
 * A value on which the results depend. See {@link ApplicationBuilder#addSetting(String, String, Instant)}.
 *
 * @param startTimeMs the stream time from which it applies, or 0 if it always has
 */
public record Setting(String value, long startTimeMs) {
    @Override
    public String toString() {
        return "'" + value + "'" + (startTimeMs == 0 ? "" : " from " + Instant.ofEpochMilli(startTimeMs));
    }
}
