package dev.attest.faults.eventtime;

/**
 * A store of a random job.
 *
 * @param durationMs the time to live, a set's window or the size of windows; 0 for entries that never expire
 */
record Store(String name, Kind kind, long durationMs, long advanceMs, long graceMs) {
    enum Kind {
        KEY_VALUE,
        TABLE,
        SET,
        TIMERS,
        WINDOWS
    }

    Store(String name, Kind kind, long durationMs) {
        this(name, kind, durationMs, 0, 0);
    }

    @Override
    public String toString() {
        return kind == Kind.WINDOWS
                ? name + "(size " + durationMs + ", advance " + advanceMs + ", grace " + graceMs + ")"
                : name + (durationMs == 0 ? "" : "(" + durationMs + " ms)");
    }
}
