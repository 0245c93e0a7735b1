package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Workers that send heartbeats, but cannot reach the broker of some tasks. */
class UnreachableBrokerTest {
    private static final String SEEDS = "dev.attest.faults.placement.FailoverTest#listSeeds";
    private static final int BROKER_COUNT = 3;

    private static ModelApplication startApplication(int seed, int workerCount, int standbyCount) {
        ModelApplication application = new ModelApplication(seed, 12, standbyCount);
        application.cluster.setLeaders(partition -> partition % BROKER_COUNT);
        IntStream.range(0, workerCount).forEach(index -> application.startWorker());
        application.scheduler.runFor(20_000 + application.scheduler.getRandom().nextInt(1_000));
        application.resetCounters();
        return application;
    }

    private static void cutOff(ModelApplication application, ModelWorker worker, int broker) {
        worker.cutTimesMs.put(broker, application.scheduler.getMonotonicMs());
    }

    private static boolean canEveryTaskAdvance(ModelApplication application) {
        return application.isRunning()
                && IntStream.range(0, application.taskCount)
                        .noneMatch(partition -> application
                                .getOwner(partition)
                                .cutTimesMs
                                .containsKey(application.getLeader(partition)));
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void movesTasksToStandbysThatReachTheBrokerUntilTheCutEnds(int seed) {
        ModelApplication application = startApplication(seed, 2 + seed % 4, 1);
        ModelWorker victim = application.getOwner(seed % BROKER_COUNT);
        List<Integer> expected = application.listTasks(victim);

        cutOff(application, victim, seed % BROKER_COUNT);

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .isLessThan(2_000);
        application.resetCounters();
        application.scheduler.runFor(300_000);
        assertThat(application.placementCount).isZero();
        victim.cutTimesMs.clear();
        assertThat(application.waitUntil(() -> application.listTasks(victim).equals(expected)))
                .isLessThan(5_000);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void findsACutBeforeTheOwnerHasDescribedTheNewLeaders(int seed) {
        ModelApplication application = startApplication(seed, 3, 1);
        ModelWorker victim = application.getOwner(6);
        // Broker 2 no longer leads any partition that the workers ascribe to it.
        application.cluster.setLeaders(partition -> partition == 6 ? 2 : partition % BROKER_COUNT % 2);
        cutOff(application, victim, 2);

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .isLessThan(4_000);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void buildsCopyOnAnotherWorkerIfThereIsNoStandby(int seed) {
        ModelApplication application = startApplication(seed, 6, 0);

        cutOff(application, application.getOwner(1), 1);

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .isLessThan(2_000 + ModelWorker.REBUILD_MS);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void workersThatMissDifferentBrokersExchangeTasksOnce(int seed) {
        ModelApplication application = startApplication(seed, 2, 1);

        cutOff(application, application.getOwner(0), 0);
        cutOff(application, application.getOwner(2), 2);

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .isLessThan(2_000);
        application.scheduler.runFor(60_000);
        assertThat(application.ownerChangeCount).isEqualTo(8);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void briefTimeoutsOnManyWorkersMoveNothing(int seed) {
        ModelApplication application = startApplication(seed, 12, 1);
        for (int partition = 0; partition < 8; partition++) {
            cutOff(application, application.getOwner(partition), application.getLeader(partition));
        }
        application.scheduler.runFor(4_000);
        assertThat(application.placementCount).isZero();

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .as("cuts that last")
                .isLessThan(3_000 + ModelWorker.REBUILD_MS);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void restartOfBrokerMovesNothingAlthoughWorkersReconnectOneByOne(int seed) {
        ModelApplication application = startApplication(seed, 6, 1);

        for (int broker = 0; broker < BROKER_COUNT; broker++) {
            long outageMs = 2_500 + application.scheduler.drawLogUniform(30_000);
            for (ModelWorker worker : application.listLiveWorkers()) {
                cutOff(application, worker, broker);
                application.scheduler.schedule(
                        outageMs + application.scheduler.getRandom().nextInt(5_000), worker.cutTimesMs::clear);
            }
            application.scheduler.runFor(outageMs + 10_000);
        }

        assertThat(application.placementCount).isZero();
        assertThat(application.fenceCount).isZero();
    }

    /** The control topic has a replica on the broker, so no standby is asked to probe until the broker has been replaced. */
    @ParameterizedTest
    @MethodSource(SEEDS)
    void brokerFailureThatAlsoDelaysAppendsMovesNothing(int seed) {
        ModelApplication application = startApplication(seed, 3, 1);
        ModelWorker owner = application.getOwner(1);
        List<SimulatedPartition> partitions = Stream.of(
                        ModelApplication.TOPICS.getControl(), ModelApplication.TOPICS.getHeartbeat())
                .map(application.cluster::getPartition)
                .toList();

        cutOff(application, owner, 1);
        partitions.forEach(SimulatedPartition::beginOutage);
        application.scheduler.runFor(4_000);
        partitions.forEach(SimulatedPartition::endOutage);
        application.scheduler.runFor(2_000);
        owner.cutTimesMs.clear();
        application.scheduler.runFor(10_000);

        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void brokersThatAnswerAreAskedRarelyDuringALongStall(int seed) {
        int workerCount = 3;
        ModelApplication application = startApplication(seed, workerCount, 1);
        application.listLiveWorkers().forEach(worker -> worker.stalledSinceMs = application.scheduler.getMonotonicMs());
        application.scheduler.runFor(30_000);
        application.resetCounters();
        application.scheduler.runFor(60_000);

        assertThat(application.probeCount)
                .as("at most one lookup in 4 s for each worker and broker")
                .isBetween(1, workerCount * BROKER_COUNT * 15);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void commitThatWaitsForABrokerWhichNoWorkerReachesMovesNothing(int seed) {
        ModelApplication application = startApplication(seed, 3, 1);
        application.listLiveWorkers().forEach(worker -> cutOff(application, worker, 1));
        application.getOwner(1).stalledSinceMs = application.scheduler.getMonotonicMs();
        application.scheduler.runFor(60_000);

        assertThat(application.placementCount).isZero();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void hangingWorkerLosesItsTasksWhileNoWorkerReachesABroker(int seed) {
        ModelApplication application = startApplication(seed, 3, 1);
        ModelWorker victim = application.getOwner(0);
        application.listLiveWorkers().forEach(worker -> cutOff(application, worker, 1));
        victim.stalledSinceMs = application.scheduler.getMonotonicMs();
        victim.isHanging = true;

        assertThat(application.waitUntil(() -> application.getOwner(0) != victim))
                .isBetween(10_000L, 15_000L);
    }

    @Test
    void cutDuringAHandoverToAMemberOfTheSuccessionIsBrief() {
        assertThat(measureHandoverDuringACut(1, /* isReceiverInSuccession= */ true))
                .isLessThan(4_000);
    }

    @Test
    void cutDuringAHandoverToAnOrdinaryWorkerIsBrief() {
        assertThat(measureHandoverDuringACut(1, /* isReceiverInSuccession= */ false))
                .as("the stall of the task in ms")
                .isLessThan(4_000);
    }

    /** Returns the virtual milliseconds until the task of a stopping worker, which has lost its broker, runs on its standby. */
    private static long measureHandoverDuringACut(int seed, boolean isReceiverInSuccession) {
        ModelApplication application = startApplication(seed, 12, 1);
        List<ModelWorker> succession = application.listSuccession();
        int task = IntStream.range(0, application.taskCount)
                .filter(partition -> application.getOwner(partition) != succession.get(0)
                        && succession.stream().anyMatch(worker -> worker.isStandby(partition))
                                == isReceiverInSuccession)
                .findFirst()
                .orElseThrow();
        ModelWorker victim = application.getOwner(task);

        cutOff(application, victim, application.getLeader(task));
        victim.isLeaving = true;
        return application.waitUntilReplaced(victim);
    }

    @Test
    void brokersWithoutPartitionsAddFewProbesDuringAnOutage() {
        assertThat(countProbesDuringAnOutage(12))
                .as("probes with 12 brokers")
                .isLessThan(countProbesDuringAnOutage(BROKER_COUNT) * 3 / 2);
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void witnessesAskOnlyForTheBrokersOfTheStalledTasks(int seed) {
        ModelApplication application = startApplication(seed, 6, 1);
        application.brokerCount = 66;
        cutOff(application, application.getOwner(1), 1);

        assertThat(application.waitUntil(() -> canEveryTaskAdvance(application)))
                .isLessThan(2_000);
        assertThat(application.probeCount).isLessThan(application.brokerCount);
    }

    private static int countProbesDuringAnOutage(int brokerCount) {
        ModelApplication application = startApplication(1, 3, 1);
        application.brokerCount = brokerCount;
        application.listLiveWorkers().forEach(worker -> cutOff(application, worker, 1));
        application.scheduler.runFor(25_000);
        return application.probeCount;
    }
}
