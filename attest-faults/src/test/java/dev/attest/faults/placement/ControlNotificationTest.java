package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Endpoint.Status;
import dev.attest.testkit.simulation.SimulatedPeerNetwork.Fault;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster in which most workers only poll the control topic. All times are virtual. */
class ControlNotificationTest {
    private static final int WORKER_COUNT = 40;

    private final ModelApplication application = ModelApplication.startWithPeers(1, 256, WORKER_COUNT, 1);

    private long getControlEnd() {
        return application
                .cluster
                .getPartition(ModelApplication.TOPICS.getControl())
                .getOffsets()
                .end();
    }

    private long countPromptReaders() {
        long end = getControlEnd();
        application.waitUntil(() -> getControlEnd() > end);
        application.scheduler.runFor(20);
        return application.listLiveWorkers().stream()
                .filter(worker -> worker.control.getPosition() > end)
                .count();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorsReactAtOnceWhileMostWorkersPoll(boolean isSilent) {
        assertThat(countPromptReaders()).isBetween(3L, WORKER_COUNT / 4L);
        ModelWorker victim = application.findOrdinaryWorker();
        if (isSilent) {
            victim.cutPower();
        } else {
            victim.kill();
        }
        assertThat(application.waitUntilReplaced(victim)).isLessThanOrEqualTo(isSilent ? 350 : 60);
    }

    @Test
    void plannedMoveWaitsForNoPoll() {
        ModelWorker leaving = application.findOrdinaryWorker();
        leaving.isLeaving = true;
        leaving.wake();
        assertThat(application.waitUntilReplaced(leaving)).isLessThan(150);
    }

    @Test
    void suspectRefutesInTime() {
        application.findOrdinaryWorker().peers.setFault(Fault.DROP);
        application.scheduler.runFor(5_000);
        application.listLiveWorkers().forEach(worker -> worker.peers.setFault(Fault.DROP));
        application.scheduler.runFor(10_000);
        assertThat(application.endpointStatuses).contains(Status.SUSPECTED).doesNotContain(Status.SILENT);
        assertThat(application.placementCount).isZero();
    }

    @Test
    void suspectRefutesInTimeAfterASlowAppend() {
        ModelWorker suspect = application.findOrdinaryWorker();
        List<ModelWorker> watchers = application.listLiveWorkers().stream()
                .filter(worker -> worker.control
                        .getEndpoints()
                        .listNeighbors(worker.id, 3)
                        .contains(suspect.id))
                .toList();
        watchers.forEach(worker -> worker.controlAppendDelayMs = 2_000);
        suspect.peers.setFault(Fault.DROP);
        application.waitUntil(() -> application
                                .listSuccession()
                                .get(0)
                                .control
                                .getEndpoints()
                                .findRecord(suspect.id)
                                .status()
                        == Status.SUSPECTED
                || suspect.control.getEndpoints().findRecord(suspect.id).incarnation() > 0);

        assertThat(application.waitUntil(() ->
                        suspect.control.getEndpoints().findRecord(suspect.id).incarnation() > 0))
                .isLessThan(60);
    }

    @Test
    void workerWithoutNotificationsStopsPolling() {
        for (int index = 1; index <= 8; index++) {
            application
                    .cluster
                    .getPartition(new TopicPartition(
                            ModelApplication.TOPICS.getHeartbeat().topic(), index))
                    .beginOutage();
        }
        application.scheduler.runFor(3_000);
        assertThat(countPromptReaders()).isEqualTo(WORKER_COUNT);
    }
}
