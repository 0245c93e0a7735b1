package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.placement.ModelCluster.Worker;
import dev.attest.placement.WorkerView.Status;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random clusters under random events. {@link ModelCluster#applyPlan} checks each plan on the way. */
class PlannerPropertyTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("attest.planner.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesToBalancedPlacementAfterAnyEvents(int seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        ModelCluster cluster = new ModelCluster(seed, 1 + random.nextInt(80), 1 + random.nextInt(6), random.nextInt(3));
        int zoneCount = random.nextInt(4);
        for (int i = random.nextInt(10); i >= 0; i--) {
            addWorker(cluster, zoneCount);
        }
        for (int round = 0; round < 40; round++) {
            if (random.nextInt(3) == 0) {
                injectEvent(cluster, zoneCount);
            }
            assertThat(cluster.computePlan(false)).isEqualTo(cluster.computePlan(false));
            cluster.applyPlan();
            cluster.advanceWorkers();
            cluster.workers.values().stream()
                    .filter(worker -> worker.status == Status.LEAVING)
                    .forEach(worker -> {
                        worker.leavingMs += 1_000;
                        worker.mayAwaitRestarts = worker.leavingMs < 20_000;
                    });
        }
        cluster.workers.values().stream()
                .filter(worker -> worker.status != Status.AVAILABLE)
                .forEach(worker -> worker.status = Status.GONE);
        addWorker(cluster, zoneCount);

        cluster.converge();

        checkCopies(cluster);
        checkBalance(cluster);
    }

    private static void addWorker(ModelCluster cluster, int zoneCount) {
        cluster.addWorker(
                zoneCount == 0 ? "" : "zone" + cluster.random.nextInt(zoneCount), 1 + cluster.random.nextInt(3));
    }

    private static void injectEvent(ModelCluster cluster, int zoneCount) {
        Random random = cluster.random;
        List<Worker> workers = cluster.workers.values().stream()
                .filter(worker -> worker.status != Status.GONE)
                .toList();
        int kind = workers.isEmpty() ? 0 : random.nextInt(7);
        Worker worker = workers.isEmpty() ? null : workers.get(random.nextInt(workers.size()));
        switch (kind) {
            case 0 -> addWorker(cluster, zoneCount);
            case 1 -> worker.status = worker.status == Status.ABSENT ? Status.GONE : Status.ABSENT;
            case 2 -> cluster.restartWorker(worker);
            case 3 -> worker.status = worker.status == Status.AVAILABLE ? Status.LEAVING : worker.status;
            case 4 -> worker.status = worker.status == Status.AVAILABLE ? Status.QUARANTINED : Status.ABSENT;
            case 5 -> Arrays.setAll(cluster.weights, partition -> 0.2 + Math.pow(random.nextDouble(), 4) * 4);
            default -> Arrays.setAll(cluster.leaders, partition -> random.nextInt(6));
        }
    }

    private static void checkCopies(ModelCluster cluster) {
        List<Worker> available = cluster.listAvailable();
        boolean hasZones =
                available.stream().map(worker -> worker.zone).distinct().count() > 1;
        for (Placement placement : cluster.placements) {
            Worker owner = cluster.workers.get(placement.owner());
            List<Worker> standbys =
                    placement.standbys().stream().map(cluster.workers::get).toList();
            assertThat(ModelCluster.isRunning(owner, placement.partition())).isTrue();
            assertThat(standbys)
                    .hasSize(Math.min(cluster.standbyCount, available.size() - 1))
                    .isSubsetOf(available);
            if (hasZones && !standbys.isEmpty()) {
                assertThat(standbys).anyMatch(standby -> !standby.zone.equals(owner.zone));
            }
        }
    }

    /** No single move would lower a worker's load per thread by more than a tenth. */
    private static void checkBalance(ModelCluster cluster) {
        for (Worker donor : cluster.listAvailable()) {
            double utilization = cluster.getLoad(donor) / donor.threadCount;
            for (int partition : cluster.listTasks(donor)) {
                assertThat(cluster.listAvailable())
                        .allMatch(receiver ->
                                (cluster.getLoad(receiver) + cluster.weights[partition]) / receiver.threadCount
                                        > 0.899 * utilization);
            }
        }
    }
}
