package dev.attest.runtime;

import java.util.Arrays;

/**
 * Why a task does not advance.
 *
 * @param detail names the topic, partition, broker or error for an operator; truncated to {@link #MAX_DETAIL_LENGTH}
 * @param durationMs how long the task had not advanced when the stall was reported
 * @param isMovable whether another worker could plausibly advance the task
 */
public record Stall(Cause cause, String detail, long durationMs, boolean isMovable) {
    public static final int MAX_DETAIL_LENGTH = 300;

    private static final long MIN_SIGNIFICANT_MS = 3_000;

    public Stall {
        detail = detail.length() <= MAX_DETAIL_LENGTH ? detail : detail.substring(0, MAX_DETAIL_LENGTH - 3) + "...";
    }

    /** Creates a stall that is movable if {@code cause} can be local to one worker. */
    public Stall(Cause cause, String detail, long durationMs) {
        this(cause, detail, durationMs, cause.canBeLocal);
    }

    /** Returns whether an operator should see the stall. The coordinator also uses shorter ones. */
    public boolean isSignificant() {
        return durationMs >= MIN_SIGNIFICANT_MS || cause == Cause.FAILED_RECORD || cause == Cause.HALTED;
    }

    public Stall withDuration(long newDurationMs) {
        return new Stall(cause, detail, newDurationMs, isMovable);
    }

    /** The codes are stored in heartbeats and never change. */
    public enum Cause {
        UNKNOWN(0, true),
        INPUT_UNREACHABLE(1, true),
        OPEN_INPUT_TRANSACTION(2, false),
        COMMIT_PENDING(3, true),
        FENCE_PENDING(4, true),
        THROTTLED(5, false),
        DISK(6, true),
        FAILED_RECORD(7, false),
        PROCESSOR_HANGING(8, true),
        HALTED(9, false),
        RESTORING(10, false),
        NO_LIVE_OWNER(11, false),
        CHANGELOG_UNREACHABLE(12, true),
        SUSPENDED(13, true),
        BACKLOG(14, false),
        HANDOVER(20, false),
        PARTITIONER_PENDING(21, false),
        UPGRADE_PENDING(25, false),
        CLOCK_DISAGREEMENT(27, false),
        STAGE_PENDING(31, false),
        OPEN_OUTPUT_TRANSACTION(32, false),
        SLOW_CPU(40, true),
        SLOW_DISK(41, true);

        private final int code;
        private final boolean canBeLocal;

        Cause(int code, boolean canBeLocal) {
            this.code = code;
            this.canBeLocal = canBeLocal;
        }

        /** Returns the cause with {@code code}, or {@link #UNKNOWN} for a code of a later version. */
        public static Cause fromCode(int code) {
            return Arrays.stream(values())
                    .filter(cause -> cause.code == code)
                    .findFirst()
                    .orElse(UNKNOWN);
        }

        public int getCode() {
            return code;
        }
    }
}
