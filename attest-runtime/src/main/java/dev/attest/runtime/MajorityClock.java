package dev.attest.runtime;

import java.util.List;
import java.util.OptionalLong;

/** The wall clock on which most workers agree, or else the earliest one that this worker knows. Thread-safe. */
public final class MajorityClock {
    /** Clocks that differ by at most this agree. It is far above the latency of a heartbeat. */
    public static final long TOLERANCE_MS = 60_000;

    private final Clock clock;
    private volatile OptionalLong offsetMs = OptionalLong.empty();

    public MajorityClock(Clock clock) {
        this.clock = clock;
    }

    /** Returns the wall clock on which at least two, and more than half, of {@code workerTimesMs} agree. 0 is unknown. */
    public static long findMajorityEpochMs(List<Long> workerTimesMs) {
        long[] timesMs = workerTimesMs.stream()
                .mapToLong(Long::longValue)
                .filter(timeMs -> timeMs != 0)
                .sorted()
                .toArray();
        int quorumSize = Math.max(2, workerTimesMs.size() / 2 + 1);
        for (int first = 0; first + quorumSize <= timesMs.length; first++) {
            if (timesMs[first + quorumSize - 1] - timesMs[first] <= TOLERANCE_MS) {
                return timesMs[first + quorumSize / 2];
            }
        }
        return 0;
    }

    /** {@code value} is the majority's wall clock minus this worker's monotonic clock. */
    public void setOffsetMs(OptionalLong value) {
        offsetMs = value;
    }

    public long getEpochMs() {
        long ownTimeMs = clock.getEpochMs();
        OptionalLong current = offsetMs;
        long majorityTimeMs = current.isPresent() ? clock.getMonotonicMs() + current.getAsLong() : ownTimeMs;
        return Math.abs(majorityTimeMs - ownTimeMs) <= TOLERANCE_MS ? ownTimeMs : majorityTimeMs;
    }
}
