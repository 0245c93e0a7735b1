package dev.attest.faults.eventtime;

import java.util.List;

/**
 * What one call has seen.
 *
 * @param storeKey the key under which the call has put {@code digest} into its key-value stores, or empty if it has not
 */
record CallResult(
        String caller, long streamTimeMs, long writeTimeMs, String storeKey, int digest, String observations) {
    private static final String LATE_PREFIX = "late ";

    static CallResult ofLateRecord(
            Store windows, long streamTimeMs, String key, long timestampMs, List<Long> closedStartsMs) {
        return new CallResult(
                windows.name(), streamTimeMs, -1, "", 0, LATE_PREFIX + List.of(key, timestampMs, closedStartsMs));
    }

    static CallResult parse(String text) {
        String[] fields = text.split(" ", 6);
        return new CallResult(
                fields[0],
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                fields[3],
                Integer.parseInt(fields[4]),
                fields[5]);
    }

    boolean isLateRecord() {
        return observations.startsWith(LATE_PREFIX);
    }

    @Override
    public String toString() {
        return caller + " " + streamTimeMs + " " + writeTimeMs + " " + storeKey + " " + digest + " " + observations;
    }
}
