package dev.attest.protocol;

import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import org.jspecify.annotations.Nullable;

/**
 * Raises the feature level to that of a task's last commit, if the control topic has lost its record. At a lower level the
 * task would commit without audit checkpoints, and each such commit would end the audit of the earlier ones.
 */
final class LevelRestoration {
    private static final long POLL_INTERVAL_MS = 20;

    private final OwnershipContext ownership;
    private final Scheduling scheduling;
    private @Nullable Request<Long> append;

    LevelRestoration(OwnershipContext ownership, Scheduling scheduling) {
        this.ownership = ownership;
        this.scheduling = scheduling;
    }

    /** Returns whether the control topic has at least the level of {@code last}. */
    boolean pollLevel(@Nullable CommitPoint last) {
        int number = last == null
                ? 0
                : Math.min(ControlAttributes.getLevelNumber(last.header()), FeatureLevel.LATEST.getNumber());
        if (number <= ownership.control().getFeatureLevel().getNumber()) {
            return true;
        }
        if (append == null) {
            append = new Request<>(
                    "restore feature level " + number,
                    scheduling,
                    () -> ownership.writer().append(new ControlRecord.Level(FeatureLevel.fromNumber(number))));
        }
        if (append.poll()) {
            ownership.control().expediteReads();
            scheduling.scheduleStep(POLL_INTERVAL_MS);
        }
        return false;
    }
}
