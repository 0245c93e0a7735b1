package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FeatureLevel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When workers set the state flag. {@link LostTopicsTest} shows its effect. */
class StateFlagTest extends LoadedFleetTestBase {
    private FeatureLevel maxFeatureLevel = FeatureLevel.LATEST;

    @Override
    FeatureLevel getMaxFeatureLevel() {
        return maxFeatureLevel;
    }

    @Test
    void idleWorkerRenewsTheFlag() {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        assertThat(environment.cluster().isStateFlagSet()).isTrue();
        environment.cluster().setStateFlag(false);

        // The renewal interval is one hour of the worker's clock, whose rate is skewed.
        runFor(TimeUnit.MINUTES.toMillis(75));

        assertThat(environment.cluster().isStateFlagSet()).isTrue();
    }

    /** The reset command of 0.2.0 accepts such an application, and would leave the flag set. */
    @Test
    void workerBelowLevel3SetsNoFlag() {
        maxFeatureLevel = FeatureLevel.LEVEL_2;

        startWorkers(1, 0, 1, 10_000);

        assertThat(environment.cluster().isStateFlagSet()).isFalse();
    }
}
