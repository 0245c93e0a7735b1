package dev.attest.worker;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlReader;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.membership.RunningWorkerProbe;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a starting worker may raise the feature level to the lowest one at which it runs tasks. Absent
 * workers do not count ({@code journal/old-releases.md}).
 */
final class OlderWorkerCheck implements AutoCloseable {
    private final Log log;
    private final Topics topics;
    private final FeatureLevel minLevel;
    private final ControlReader control;
    private final Scheduling scheduling;
    private @Nullable RunningWorkerProbe probe;
    private boolean hasProbeEnded;

    OlderWorkerCheck(Log log, Topics topics, FeatureLevel minLevel, ControlReader control, Scheduling scheduling) {
        this.log = log;
        this.topics = topics;
        this.minLevel = minLevel;
        this.control = control;
        this.scheduling = scheduling;
    }

    /**
     * Returns true once no older worker runs. Requires that the control view is caught up and below the minimum level.
     *
     * @throws ConfigurationException if one runs, or an operator holds the level
     */
    boolean poll() {
        if (control.isLevelHeld()) {
            throw createRefusal(
                    "that level is held. Stop all workers of the older release, run 'attest upgrade release'");
        }
        if (probe == null) {
            probe = new RunningWorkerProbe(
                    log,
                    topics.getHeartbeat(),
                    worker -> !control.getRoster().supportsLevel(worker, minLevel),
                    scheduling);
        }
        if (!hasProbeEnded) {
            if (probe.poll()) {
                hasProbeEnded = true;
                // Another worker of this release can have raised the level and joined meanwhile.
                control.requestEnd();
            }
            return false;
        }
        WorkerId running = probe.getRunningWorker();
        if (running != null) {
            throw createRefusal(
                    "worker " + running
                            + " of an older release is running, unless the control topic has lost records. Stop all workers of that release");
        }
        return true;
    }

    private ConfigurationException createRefusal(String cause) {
        return new ConfigurationException("Cannot join application '" + topics.applicationId()
                + "': it is at feature level " + control.getFeatureLevel().getNumber() + ", and " + cause
                + ", and start this worker again. It then raises the level to " + minLevel.getNumber()
                + ", which ends the rollback to that release (docs/upgrades.md)");
    }

    @Override
    public void close() {
        if (probe != null) {
            probe.close();
        }
    }
}
