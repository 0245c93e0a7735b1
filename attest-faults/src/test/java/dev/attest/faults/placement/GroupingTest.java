package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The brokers per worker through the life of a cluster with skewed traffic. Run it with {@code
 * -Dattest.grouping.workers=160} for 2,048 tasks on 12 and on 64 brokers.
 */
class GroupingTest {
    private static final int WORKER_COUNT = Integer.getInteger("attest.grouping.workers", 20);
    private static final int TASK_COUNT = 2048 * WORKER_COUNT / 160;
    private static final int START_SPREAD_MS = 125 * WORKER_COUNT;
    private static final long STILL_MS = 10_000;

    private final Random random = new Random(Integer.getInteger("attest.grouping.seed", 1));
    private final ModelApplication application = new ModelApplication(random.nextLong(), TASK_COUNT, 1);
    private final int[] leaders = new int[TASK_COUNT];

    @ParameterizedTest
    @ValueSource(ints = {12, 64})
    void keepsTasksOfOneBrokerTogether(int brokersPer160Workers) {
        int brokerCount = (brokersPer160Workers * WORKER_COUNT + 159) / 160;
        Arrays.setAll(leaders, partition -> partition % brokerCount);
        application.cluster.setLeaders(partition -> leaders[partition]);
        application.acquisitionMs = 300;
        for (int i = 0; i < WORKER_COUNT; i++) {
            application.scheduler.schedule(random.nextInt(START_SPREAD_MS), application::startWorker);
        }
        application.scheduler.runFor(START_SPREAD_MS);
        application.waitUntilRunning();
        checkGrouping("first start", 1.5, 2);
        settle("standbys");
        application.copyBytes = 140 << 20;

        // The shares of the largest keys under Zipf 0.8, on top of an even remainder.
        Arrays.fill(application.rates, 150);
        for (int rank = 1; rank < TASK_COUNT; rank++) {
            application.rates[random.nextInt(TASK_COUNT)] += 3_300 / Math.pow(rank * 160.0 / WORKER_COUNT, 0.8);
        }
        application.scheduler.runFor(60_000);
        settle("skewed load");

        List<UUID> owners = listOwnerDirectories();
        List<ModelWorker> victims = shuffleWorkers().subList(0, WORKER_COUNT / 10);
        victims.forEach(ModelWorker::kill);
        application.scheduler.runFor(2_000);
        checkGrouping("a tenth is down", 2.2, 5);
        victims.forEach(application::startSuccessor);
        checkAfterOutage("a tenth is back", owners);

        owners = listOwnerDirectories();
        for (ModelWorker worker : shuffleWorkers()) {
            worker.isLeaving = true;
            application.waitUntil(() -> !worker.isAlive());
            application.scheduler.runFor(1_000);
            application.startSuccessor(worker);
            application.scheduler.runFor(500);
        }
        checkGrouping("end of a rolling restart", 2, 4);
        checkAfterOutage("rolling restart", owners);

        owners = listOwnerDirectories();
        for (ModelWorker worker : application.listLiveWorkers()) {
            worker.kill();
            application.scheduler.schedule(
                    5_000 + random.nextInt(START_SPREAD_MS / 2), () -> application.startSuccessor(worker));
        }
        application.scheduler.runFor(5_000 + START_SPREAD_MS / 2);
        application.waitUntilRunning();
        checkGrouping("end of a full restart", 2.1, 5);
        checkAfterOutage("full restart", owners);

        Arrays.setAll(leaders, i -> leaders[i] == 0 ? 1 + random.nextInt(brokerCount - 1) : leaders[i]);
        application.scheduler.runFor(35_000);
        settle("one broker replaced");

        Arrays.setAll(leaders, partition -> random.nextInt(brokerCount));
        application.scheduler.runFor(35_000);
        settle("all leaders moved");

        IntStream.range(0, WORKER_COUNT / 10).forEach(i -> application.startWorker());
        settle("a tenth more workers");
    }

    /** Kafka returns a broker's leadership up to five minutes after its restart. */
    @Test
    void restartOfBrokerMovesNoTask() {
        application.cluster.setLeaders(partition -> partition % 4);
        ModelApplication.start(application, WORKER_COUNT);
        Arrays.setAll(leaders, partition -> partition % 4 == 0 ? 1 + random.nextInt(3) : partition % 4);
        application.actualLeaders = leaders;
        application.scheduler.runFor(60_000);
        application.actualLeaders = null;
        application.scheduler.runFor(60_000);

        assertThat(application.placementCount).isZero();
    }

    private List<ModelWorker> shuffleWorkers() {
        List<ModelWorker> workers = new ArrayList<>(application.listLiveWorkers());
        Collections.shuffle(workers, random);
        return workers;
    }

    private List<UUID> listOwnerDirectories() {
        return Arrays.stream(application.placements)
                .map(placement -> placement.owner().directoryId())
                .toList();
    }

    private void checkOwners(List<UUID> expected) {
        List<UUID> actual = listOwnerDirectories();
        long changedCount = IntStream.range(0, TASK_COUNT)
                .filter(i -> !actual.get(i).equals(expected.get(i)))
                .count();
        System.out.println("  tasks on another directory: " + changedCount);
        assertThat(changedCount).isLessThanOrEqualTo(TASK_COUNT / 20);
    }

    /** Checks once the workers are back, and again after the 30 s for which an outage delays new copies. */
    private void checkAfterOutage(String event, List<UUID> expectedOwners) {
        settle(event);
        checkOwners(expectedOwners);
        application.scheduler.runFor(30_000 - STILL_MS);
        settle(event + ", with new copies");
        checkOwners(expectedOwners);
    }

    /** Runs until no placement has been written for {@link #STILL_MS}. */
    private void settle(String event) {
        long elapsedMs = 0;
        for (long stillMs = 0; stillMs < STILL_MS; elapsedMs += 1_000) {
            assertThat(elapsedMs).as("virtual time to settle after: " + event).isLessThan(600_000);
            int placementCount = application.placementCount;
            application.scheduler.runFor(1_000);
            stillMs = placementCount == application.placementCount ? stillMs + 1_000 : 0;
        }
        checkGrouping(event + ", still after " + (elapsedMs - STILL_MS) / 1_000 + " s", 2, 3);
        application.resetCounters();
    }

    private void checkGrouping(String event, double maxMean, int maxCount) {
        Map<ModelWorker, List<Integer>> tasks =
                IntStream.range(0, TASK_COUNT).boxed().collect(Collectors.groupingBy(application::getOwner));
        IntSummaryStatistics brokers = tasks.values().stream()
                .mapToInt(partitions -> (int) partitions.stream()
                        .map(partition -> leaders[partition])
                        .distinct()
                        .count())
                .summaryStatistics();
        System.out.printf(
                "%s: brokers per worker mean %.2f, max %d; at most %d tasks; %d owner changes, %d restores, %d by owners%n",
                event,
                brokers.getAverage(),
                brokers.getMax(),
                application.getMaxTaskCount(),
                application.ownerChangeCount,
                application.restoreCount,
                application.ownerRebuildCount);
        assertThat(brokers.getAverage()).as(event).isLessThanOrEqualTo(maxMean);
        assertThat(brokers.getMax()).as(event).isLessThanOrEqualTo(maxCount);
    }
}
