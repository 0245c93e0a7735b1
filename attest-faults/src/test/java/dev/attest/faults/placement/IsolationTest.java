package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Endpoint.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Workers that reach their peers, but not Kafka. All times are virtual. */
class IsolationTest {
    private static final String SEEDS = "dev.attest.faults.placement.FailoverTest#listSeeds";

    /** A model worker has no input. This sends a request in each commit interval, as its fetches would. */
    private static void sendRequests(ModelApplication application, ModelWorker worker) {
        var unused = worker.log.getOffsets(ModelApplication.TOPICS.getHeartbeat());
        application.scheduler.schedule(100, () -> sendRequests(application, worker));
    }

    private static ModelApplication startApplication(int seed, int workerCount) {
        ModelApplication application = ModelApplication.startWithPeers(seed, 24, workerCount, 1);
        application.listLiveWorkers().forEach(worker -> sendRequests(application, worker));
        application.scheduler.runFor(1_000 + application.scheduler.getRandom().nextInt(100));
        return application;
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void replacesWorkerThatIsCutOffFromKafkaAfterTheTimeout(int seed) {
        for (int direction = 0; direction < 3; direction++) {
            ModelApplication application = startApplication(seed, 2 + seed % 5);
            ModelWorker victim = application.listSuccession().get(seed % 2);
            List<Integer> partitions = application.listTasks(victim);
            victim.log.getConnection().setBlocked(direction != 0, direction != 1);
            long stallMs = application.waitUntil(() -> partitions.stream()
                    .allMatch(partition -> application.listLiveWorkers().stream()
                            .anyMatch(worker -> worker != victim && worker.isRunning(partition))));
            // If only requests are lost, a fetch that waits on the broker can be answered, which restarts the timeout
            // once.
            assertThat(stallMs).isLessThanOrEqualTo(direction == 1 ? 2 * 400 : 400);
        }
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void silentBrokerRaisesNoSuspicionWhileAnotherAnswers(int seed) {
        assertSilentBrokerRaisesNoSuspicion(seed, /* silenceSkewMs= */ 0);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void promptlyAnsweredProbeDoesNotCountForTheNextSilence(int seed) {
        assertSilentBrokerRaisesNoSuspicion(seed, /* silenceSkewMs= */ 5);
    }

    private void assertSilentBrokerRaisesNoSuspicion(int seed, long silenceSkewMs) {
        ModelApplication application = startApplication(seed, 6);
        application.findOrdinaryWorker().silenceSkewMs = silenceSkewMs;
        List<?> targets = List.of(ModelApplication.TOPICS.getHeartbeat(), ModelApplication.TOPICS.getControl());
        application.findOrdinaryWorker().log.getConnection().setRoutesDown(route -> targets.contains(route.target()));
        application.scheduler.runFor(700);
        assertThat(application.endpointStatuses).isEmpty();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workersThatReconnectAtDifferentTimesMoveNothing(int seed) {
        assertOutagesMoveNothing(seed, /* isEvenlySpaced= */ true);
        assertOutagesMoveNothing(seed, /* isEvenlySpaced= */ false);
    }

    private void assertOutagesMoveNothing(int seed, boolean isEvenlySpaced) {
        ModelApplication application = startApplication(seed, 2 + seed % 3);
        for (long outageMs : List.of(500L, 5_000L)) {
            application
                    .listLiveWorkers()
                    .forEach(worker -> worker.log.getConnection().setBlocked(true, true));
            application.scheduler.runFor(outageMs);
            ModelWorker last = application.listSuccession().get(1);
            for (ModelWorker worker : application.listLiveWorkers()) {
                long delayMs = worker == last && !isEvenlySpaced ? outageMs / 2 : 0;
                application.scheduler.schedule(
                        delayMs, () -> worker.log.getConnection().setBlocked(false, false));
                if (isEvenlySpaced) {
                    application.scheduler.runFor(outageMs / 10);
                }
            }
            application.scheduler.runFor(10_000);
        }
        assertThat(application.endpointStatuses).doesNotContain(Status.SILENT);
        assertThat(application.placementCount + application.fenceCount).isZero();
    }
}
