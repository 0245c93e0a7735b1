package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tenth of the workers fails at once. Run it with {@code -Dattest.outage.workers=160} for 2,048 tasks. */
class MassFailureTest {
    private static final int WORKER_COUNT = Integer.getInteger("attest.outage.workers", 20);
    private static final int TASK_COUNT = 2048 * WORKER_COUNT / 160;
    private static final int BROKER_COUNT = Math.max(3, 12 * WORKER_COUNT / 160);
    private static final long ACQUISITION_MS = 300;
    private static final long FAILOVER_MS = 1_200 + ACQUISITION_MS;

    private final Random random = new Random(Integer.getInteger("attest.outage.seed", 1));

    private ModelApplication startApplication(int standbyCount, int zoneCount) {
        ModelApplication application = new ModelApplication(random.nextLong(), TASK_COUNT, standbyCount);
        application.cluster.setLeaders(partition -> partition % BROKER_COUNT);
        application.acquisitionMs = ACQUISITION_MS;
        for (int i = 0; i < WORKER_COUNT; i++) {
            application.startWorkerInZone("zone" + i % zoneCount);
        }
        application.scheduler.runFor(20_000 + random.nextInt(1_000));
        application.waitUntil(application::hasAllStandbys);
        application.copyBytes = 200 << 20;
        application.listLiveWorkers().forEach(worker -> worker.rebuildMs = 30_000);
        application.resetCounters();
        return application;
    }

    private List<ModelWorker> shuffleWorkers(ModelApplication application) {
        List<ModelWorker> workers = new ArrayList<>(application.listLiveWorkers());
        Collections.shuffle(workers, random);
        return workers;
    }

    /** Returns the tasks that have no caught-up copy left, after checking that all others fail over in time. */
    private static List<Integer> killWorkers(ModelApplication application, List<ModelWorker> victims) {
        long electionMs = victims.containsAll(application.listSuccession()) ? 2_000 : 0;
        victims.forEach(ModelWorker::kill);
        List<ModelWorker> survivors = application.listLiveWorkers();
        List<Integer> lostPartitions = IntStream.range(0, TASK_COUNT)
                .filter(partition -> survivors.stream()
                        .noneMatch(worker -> worker.isRunning(partition) || worker.isStandby(partition)))
                .boxed()
                .toList();
        long failoverMs = application.waitUntil(() -> IntStream.range(0, TASK_COUNT)
                .allMatch(partition ->
                        application.getOwner(partition).isRunning(partition) || lostPartitions.contains(partition)));
        System.out.printf("failover in %d ms; %d tasks lost every copy%n", failoverMs, lostPartitions.size());
        assertThat(failoverMs).isLessThan(FAILOVER_MS + electionMs);
        return lostPartitions;
    }

    private static void restartWorkers(ModelApplication application, List<ModelWorker> victims) {
        application.scheduler.runFor(5_000);
        victims.forEach(application::startSuccessor);
        long resumeMs = application.waitUntilRunning();
        application.scheduler.runFor(30_000);
        System.out.printf("all tasks run %d ms after the restart%n", resumeMs);
        assertThat(resumeMs).isLessThan(300 + ACQUISITION_MS);
        assertThat(application.restoreCount).as("new copies").isZero();
    }

    @Test
    void lossOfZoneLeavesCopyOfEveryTask() {
        ModelApplication application = startApplication(1, 10);
        String zone = application.listSuccession().get(0).settings.zone();
        List<ModelWorker> victims = application.listLiveWorkers().stream()
                .filter(worker -> worker.settings.zone().equals(zone))
                .toList();

        assertThat(killWorkers(application, victims)).isEmpty();
        restartWorkers(application, victims);
    }

    @Test
    void twoStandbysLeaveCopyOfNearlyEveryTask() {
        ModelApplication application = startApplication(2, 1);
        List<ModelWorker> victims = shuffleWorkers(application).subList(0, WORKER_COUNT / 10);

        assertThat(killWorkers(application, victims))
                .as("under 0.1% on average")
                .hasSizeLessThanOrEqualTo(TASK_COUNT / 200);
        restartWorkers(application, victims);
    }

    @Test
    void taskThatLostBothCopiesRunsAsSoonAsTheyReturn() {
        ModelApplication application = startApplication(1, 1);
        List<ModelWorker> workers = shuffleWorkers(application);
        workers.sort(Comparator.comparing(worker -> !worker.isRunning(0) && !worker.isStandby(0)));
        List<ModelWorker> victims = workers.subList(0, WORKER_COUNT / 10);

        assertThat(killWorkers(application, victims)).contains(0);
        restartWorkers(application, victims);
    }
}
