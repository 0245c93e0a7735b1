package dev.attest.protocol;

import dev.attest.runtime.Scheduling;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The times at which the steps of one acquisition ended, for one line of the log. */
public final class AcquisitionTrace {
    private static final Logger LOGGER = LoggerFactory.getLogger(AcquisitionTrace.class);

    /** The ends of the steps, in order. */
    public enum Step {
        /** Only in a planned move, where {@link #CLAIMED} includes the previous owner's release. */
        RELEASE_REQUESTED,
        CLAIMED,
        FENCED,
        BARRIER_APPENDED,
        BARRIER_READ,
        TOPICS_CHECKED,
        TEAR_CHECKED,
        VERIFIED,
        INPUT_PROCESSED,
        COMMIT_STARTED,
        COMMITTED
    }

    private final int partition;
    private final Scheduling scheduling;
    private final long startMs;
    private final Map<Step, Long> timesMs = new EnumMap<>(Step.class);
    private boolean isLogged;

    AcquisitionTrace(int partition, Scheduling scheduling) {
        this.partition = partition;
        this.scheduling = scheduling;
        startMs = scheduling.getNowMs();
    }

    /** Only the first call for each step counts. */
    public void recordStep(Step step) {
        if (!isLogged) {
            timesMs.putIfAbsent(step, scheduling.getNowMs() - startMs);
        }
    }

    /** Logs the steps, once. */
    public void logSteps() {
        if (!isLogged) {
            isLogged = true;
            LOGGER.info(
                    "Task {} acquired; steps in ms: {}",
                    partition,
                    timesMs.toString().toLowerCase(Locale.ROOT));
        }
    }
}
