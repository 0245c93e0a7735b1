package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages of workers that keep their disks, with large copies, slow rebuilds, skewed load and input backlogs. */
class OutageTest {
    private static final int TASKS_PER_WORKER = 13;
    private static final int BROKER_COUNT = 6;

    private static final int FIRST_SEED = Integer.getInteger("attest.outage.seed", 1);

    private final Random random = new Random(FIRST_SEED);

    private void setSeed(long seed) {
        random.setSeed(FIRST_SEED + seed - 1);
    }

    private ModelApplication createApplication(int workerCount) {
        ModelApplication application = new ModelApplication(random.nextLong(), TASKS_PER_WORKER * workerCount, 1);
        application.cluster.setLeaders(partition -> partition % BROKER_COUNT);
        application.copyBytes = 200 << 20;
        application.acquisitionMs = 300;
        for (int i = 0; i < workerCount; i++) {
            application.startWorker().rebuildMs = i == 0 ? 12_000 : 4_000;
        }
        return application;
    }

    private ModelApplication startApplication(int workerCount) {
        ModelApplication application = createApplication(workerCount);
        Arrays.setAll(application.rates, partition -> 150 + 400 * Math.pow(random.nextDouble(), 6));
        application.scheduler.runFor(120_000);
        application.hasBacklogs = true;
        return application;
    }

    /** Returns the number of tasks that have no copy on the surviving workers, if there are any. */
    private int injectOutage(ModelApplication application, int victimCount, int outageMs) {
        application.resetCounters();
        List<ModelWorker> workers = new ArrayList<>(application.listLiveWorkers());
        Collections.shuffle(workers, random);
        for (int i = 0; i < victimCount; i++) {
            ModelWorker victim = workers.get(i);
            victim.kill();
            application.scheduler.schedule(
                    outageMs + (i == 1 ? 4_000 : random.nextInt(500)),
                    () -> application.startSuccessor(victim).rebuildMs = victim.rebuildMs);
        }
        List<ModelWorker> survivors = application.listLiveWorkers();
        return survivors.isEmpty()
                ? 0
                : (int) IntStream.range(0, application.taskCount)
                        .filter(partition -> survivors.stream().noneMatch(worker -> worker.disk.containsKey(partition)))
                        .count();
    }

    private static double computeLoad(ModelApplication application, ModelWorker worker) {
        return application.listTasks(worker).stream()
                .mapToDouble(partition -> application.rates[partition])
                .sum();
    }

    /** The last case outlasts the 20 s after which standbys are replaced. */
    @ParameterizedTest
    @CsvSource({"1, 6, 1, 10000", "1, 6, 6, 10000", "76, 6, 6, 10000", "1, 20, 2, 10000", "1, 6, 1, 22000"})
    void returnsToBalanceWithoutNewCopies(int seed, int workerCount, int victimCount, int outageMs) {
        setSeed(seed);
        ModelApplication application = startApplication(workerCount);

        int uncopiedCount = injectOutage(application, victimCount, outageMs);
        application.scheduler.runFor(outageMs + 20_000);

        double meanLoad = Arrays.stream(application.rates).sum() / workerCount;
        assertThat(application.listLiveWorkers())
                .allSatisfy(worker ->
                        assertThat(computeLoad(application, worker)).isBetween(0.7 * meanLoad, 1.3 * meanLoad));
        application.scheduler.runFor(70_000);
        System.out.printf(
                "%d of %d workers down for %d ms: %d owner changes, %d new copies%n",
                victimCount, workerCount, outageMs, application.ownerChangeCount, application.restoreCount);
        assertThat(application.ownerRebuildCount).as("rebuilds by owners").isLessThanOrEqualTo(uncopiedCount);
        assertThat(application.restoreCount - application.ownerRebuildCount)
                .as("optional new copies")
                .isLessThanOrEqualTo(2);
        assertThat(application.hasAllStandbys()).isTrue();
        application.resetCounters();
        application.scheduler.runFor(30_000);
        assertThat(application.placementCount).isZero();
    }

    /** The same processes return each time, so they count as unreliable, and the coordinator is among them. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "3, 100000"})
    void repeatedPartitionsAlwaysFindCaughtUpStandbys(int seed, int idleMs) {
        setSeed(seed);
        ModelApplication application = startApplication(6);
        List<ModelWorker> workers = application.listLiveWorkers();
        application.scheduler.runFor(idleMs);
        assertThat(application.hasAllStandbys()).isTrue();
        application.resetCounters();
        for (int round = 0; round < 24; round++) {
            ModelWorker victim = workers.get(round % workers.size());
            assertThat(application.listTasks(victim))
                    .as("tasks of the victim of round %d", round)
                    .hasSizeLessThanOrEqualTo(TASKS_PER_WORKER * 3 / 2)
                    .allMatch(partition -> workers.stream().anyMatch(worker -> worker.isStandby(partition)));
            victim.log.getConnection().setBlocked(true, true);
            application.scheduler.runFor(5_000);
            victim.log.getConnection().setBlocked(false, false);
            application.scheduler.runFor(10_000 + random.nextInt(2_000));
        }
        assertThat(application.restoreCount).as("new copies").isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void workersThatStopTogetherKeepTheirTasks(int seed) {
        setSeed(seed);
        ModelApplication application = startApplication(6);
        List<ModelWorker> workers = application.listLiveWorkers();
        List<List<Integer>> expected =
                workers.stream().map(application::listTasks).toList();

        workers.forEach(worker -> application.scheduler.schedule(random.nextInt(800), () -> worker.isLeaving = true));
        application.waitUntil(() -> application.listLiveWorkers().isEmpty());
        application.scheduler.runFor(5_000);
        List<ModelWorker> successors =
                workers.stream().map(application::startSuccessor).toList();
        application.waitUntilRunning();

        assertThat(successors.stream().map(application::listTasks)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6, 18, 19, 20, 39})
    void givesSlowWorkerItsShareOfStandbys(int seed) {
        setSeed(seed);
        ModelApplication application = createApplication(6);
        application.scheduler.runFor(120_000);

        assertThat(application.restoreCount).as("no standby is relocated").isEqualTo(application.taskCount);
        assertThat(application.listLiveWorkers())
                .extracting(worker -> IntStream.range(0, application.taskCount)
                        .filter(worker::isStandby)
                        .count())
                .allSatisfy(count -> assertThat(count).isBetween(10L, 14L));
    }

    @Test
    void scalesOutDuringCatchUp() {
        ModelApplication application = startApplication(6);
        injectOutage(application, 6, 10_000);
        application.scheduler.runFor(16_000);

        ModelWorker added = application.startWorker();

        assertThat(application.waitUntil(() -> application.listTasks(added).size() >= 8))
                .isLessThan(20_000);
    }
}
