package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** When workers set the state flag. {@link LostTopicsTest} shows its effect. */
class StateFlagTest extends LoadedFleetTestBase {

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
}
