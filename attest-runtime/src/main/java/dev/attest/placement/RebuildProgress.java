package dev.attest.placement;

import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Detects that none of one worker's new standbys advances, as when they wait for disk space. */
final class RebuildProgress {
    private static final long STALL_TIMEOUT_MS = 10_000;

    /** A stall outlasts the cancellation of its rebuilds by this long. Then the worker is tried again. */
    private static final long STALL_RETENTION_MS = 120_000;

    private Map<Integer, Long> offsets = Map.of();
    private long progressMs;
    private long stalledUntilMs = Long.MIN_VALUE;

    void update(List<CopyReport> copies, long nowMs) {
        Map<Integer, Long> previousOffsets = offsets;
        offsets = new HashMap<>();
        boolean hasAdvanced = false;
        for (CopyReport copy : copies) {
            Long previousOffset = previousOffsets.get(copy.partition());
            hasAdvanced |= previousOffset != null && copy.changelogOffset() > previousOffset;
            if (copy.phase() == PhaseName.RESTORING && copy.isRebuilding() && copy.changelogLag() != 0) {
                offsets.put(copy.partition(), copy.changelogOffset());
            }
        }
        if (hasAdvanced) {
            stalledUntilMs = Long.MIN_VALUE;
        }
        if (hasAdvanced || previousOffsets.isEmpty()) {
            progressMs = nowMs;
        } else if (nowMs - progressMs >= STALL_TIMEOUT_MS) {
            stalledUntilMs = nowMs + STALL_RETENTION_MS;
        }
    }

    boolean isStalled(long nowMs) {
        return nowMs < stalledUntilMs;
    }
}
