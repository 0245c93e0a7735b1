package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The requests for the state flag are delayed or fail during an application's first start. */
class StateFlagRequestTest extends LoadedFleetTestBase {
    private static final Route FLAG_ROUTE = new Route(Route.Kind.ADMIN, "state flag");

    private SimulatedConnection connection;

    @Override
    void prepareEnvironment() {
        environment.cluster().routeStateFlagRequests(FLAG_ROUTE);
        recorder.addInvariant(new HaltsOnlyOnDamage());
    }

    @Override
    void addObservers() {
        fleet.machines().get(0).setOnNextStart(process -> {
            connection = process.getConnection();
            connection.setRoutesDown(FLAG_ROUTE::equals);
        });
    }

    @BeforeEach
    void startWorkerThatWaitsForTheFlag() {
        startWorkers(1, 0, 1, 2_000);
        assertThat(countCopies(PhaseName.RUNNING)).isZero();
    }

    @Test
    void flagOfAConcurrentFirstStartHaltsNoTask() {
        Route controlFetch = new Route(Route.Kind.FETCH, environment.getTopics().getControl());
        connection.setRoutesDown(route -> route.equals(FLAG_ROUTE) || route.equals(controlFetch));
        fleet.machines().get(1).setEnabled(true);
        assertThat(scheduler.runUntil(environment.cluster()::isStateFlagSet, 60_000))
                .isTrue();

        // The first worker reads the flag, and its control view still lacks the identity record.
        connection.setRoutesDown(controlFetch::equals);
        runFor(20_000);
        connection.setRoutesDown(route -> false);
        runFor(20_000);

        assertThat(countCopies(PhaseName.RUNNING)).isOne();
    }

    @Test
    void flagIsSetAgainAfterAConcurrentFirstStartHasClearedIt() {
        connection.setRoutesDown(route -> false);
        assertThat(scheduler.runUntil(environment.cluster()::isStateFlagSet, 60_000))
                .isTrue();
        var unused = environment.cluster().connect().clearStateFlag();
        assertThat(scheduler.runUntil(() -> !environment.cluster().isStateFlagSet(), 60_000))
                .isTrue();

        assertThat(scheduler.runUntil(environment.cluster()::isStateFlagSet, 60_000))
                .isTrue();
    }

    @Test
    void firstCommitWaitsForTheFlag() {
        var control = environment.cluster().getPartition(environment.getTopics().getControl());
        var output = environment.getPartition(environment.getTopics().outputs().get(0), 0);
        connection.setRoutesDown(route -> false);
        // The worker reads the flag before its first control record, and writes it after its identity record.
        assertThat(scheduler.runUntil(() -> control.getOffsets().end() > 0, 60_000))
                .isTrue();
        connection.setRoutesDown(FLAG_ROUTE::equals);
        runFor(60_000);

        assertThat(output.readCommitted(0).size())
                .as("results before a confirmed write of the state flag")
                .isZero();

        connection.setRoutesDown(route -> false);
        runFor(20_000);
        assertThat(output.readCommitted(0)).isNotEmpty();
    }

    @Test
    void failedWriteBlocksNoTaskWithACommitAndIsRepeated() {
        var output = environment.getPartition(environment.getTopics().outputs().get(0), 0);
        fleet.machines().get(1).setEnabled(true);
        assertThat(scheduler.runUntil(() -> !output.readCommitted(0).isEmpty(), 60_000))
                .isTrue();
        fleet.machines().get(1).setEnabled(false);
        fleet.machines().get(1).crash(false);
        producer.stop();

        runFor(60_000);
        assertThat(countCopies(PhaseName.RUNNING)).isOne();

        // The first request can no longer arrive, so only a repetition can set the flag.
        environment.cluster().setStateFlag(false);
        connection.setRoutesDown(route -> false);
        runFor(10_000);
        assertThat(environment.cluster().isStateFlagSet()).isTrue();
    }
}
