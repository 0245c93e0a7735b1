package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.audit.FormerCheckpoints;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedConnection;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.StaleBroker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an election of its changelog, a task must tell its own lost commits from other writers of a shared output. */
class ResultAttributionTest extends LoadedFleetTestBase {
    private static final int TASK_COUNT = 2;
    private static final String OUTPUT_TOPIC = "totals";
    private static final String DEAD_LETTER_TOPIC = "dead-letters";

    private final PaymentsWorkload payments = new PaymentsWorkload(scheduler, TASK_COUNT).omitImplausibleTimestamps();
    private Supplier<Workload> workloadFactory = () -> payments;
    private int outputPartitionCount = 3;
    private long truncationDelayMs = 4_000;

    @Override
    Workload createWorkload(int taskCount) {
        return workloadFactory.get();
    }

    @Override
    long getTruncationDelayMs() {
        return truncationDelayMs;
    }

    @Override
    void prepareEnvironment() {
        if (environment.workload() instanceof PaymentsWorkload) {
            environment.cluster().createTopic(OUTPUT_TOPIC, outputPartitionCount, 1 << 20);
        }
    }

    /** If the results name their input, the input loses that record too, so that no comparison is possible. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitHaltsTheTaskAfterTheOtherChangelogIsTruncated(boolean namesInput) {
        if (namesInput) {
            payments.enableResultFormat();
        }
        startWorkers(1, 0, TASK_COUNT, 0);
        // An ID with an implausible timestamp stays in its window, so task 0 keeps its whole changelog.
        String payment = "{\"payment_id\":\"old\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        PaymentsWorkload.INPUT_TOPIC, 0, 1L, "merchant".getBytes(UTF_8), payment.getBytes(UTF_8)));
        runFor(5_000);
        producer.stop();
        runFor(40_000);
        SimulatedPartition input = environment.getPartition(PaymentsWorkload.INPUT_TOPIC, 0);
        long inputEnd = input.getOffsets().end();
        long changelogEnd = getChangelog(0).getOffsets().end();
        producer.appendTo(0);
        runFor(2_000);
        long otherEnd = getChangelog(1).getOffsets().end();
        produceForOtherTask();
        crashWorker();
        assertThat(getChangelog(1).getOffsets().start()).isGreaterThan(otherEnd);
        int resultCount = countResults();

        if (namesInput) {
            input.truncateTo(inputEnd);
        }
        loseCommits(changelogEnd);
        restartWorker();

        assertThat(countResults()).isEqualTo(resultCount);
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    /** The checkpoint must not say that results end at the offset which a deposed leader reports. */
    @Test
    void lostResultHaltsTheTaskAfterADeposedLeaderHasAnsweredItsAudit() {
        outputPartitionCount = TASK_COUNT;
        truncationDelayMs = 3_600_000;
        startIdleWorker();
        SimulatedPartition output = environment.getPartition(OUTPUT_TOPIC, 0);
        long outputEnd = output.getOffsets().end();
        environment
                .cluster()
                .setStaleBroker(new StaleBroker(
                        environment.cluster(), output.getName()::equals, /* coordinatesGroup= */ false, 1));
        producer.appendTo(0);
        runFor(40_000);
        crashWorker();
        environment.cluster().setStaleBroker(null);
        output.truncateTo(outputEnd);

        restartWorker();

        assertThat(readLastHaltReason()).contains("lost committed results");
    }

    @Test
    void changelogKeepsTheIndexesThatAHaltedTaskMustCount() {
        startIdleWorker();
        ControlWriter writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        ControlRecord.Halt halt = new ControlRecord.Halt(0, "a worker's finding");
        var unused = writer.append(halt);
        runFor(5_000);
        long otherEnd = getChangelog(1).getOffsets().end();
        produceForOtherTask();
        assertThat(getChangelog(1).getOffsets().start()).isLessThanOrEqualTo(otherEnd);

        getChangelog(0).electLeader();
        var unusedTombstone = writer.appendTombstone(halt);
        produceForOtherTask();

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
        assertThat(getChangelog(1).getOffsets().start()).isGreaterThan(otherEnd);
    }

    /** No task keeps its indexes for another if results name their input. The task's own results must not count as those of imports. */
    @Test
    void deletedIndexesHaltNoTaskWhoseResultsNameProcessedPayments() {
        payments.enableResultFormat();
        startIdleWorker();
        for (int index = 0; index < 3; index++) {
            producer.appendToAll();
            runFor(150);
        }
        crashWorker();
        ControlWriter writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        ControlRecord.Halt halt = new ControlRecord.Halt(0, "a worker's finding");
        var unused = writer.append(halt);
        long otherEnd = getChangelog(1).getOffsets().end();
        restartWorker();
        produceForOtherTask();
        assertThat(getChangelog(1).getOffsets().start()).isGreaterThan(otherEnd);

        getChangelog(0).electLeader();
        var unusedTombstone = writer.appendTombstone(halt);
        runFor(20_000);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).as("running copies").isOne();
    }

    /** The checkpoints of a running task have no anchor in a partition that was added after its acquisition. */
    @Test
    void changelogIsTruncatedAfterASharedOutputHasGrown() {
        startIdleWorker();
        environment.cluster().addPartition(OUTPUT_TOPIC);
        runFor(40_000);
        long otherEnd = getChangelog(1).getOffsets().end();

        produceForOtherTask();

        assertThat(getChangelog(1).getOffsets().start())
                .as("the log start after the growth")
                .isGreaterThan(otherEnd);
    }

    /** 0.4.0 truncates a changelog without regard to the checkpoint of an idle task, which can be 10 minutes old. */
    @Test
    void indexesThatAFormerReleaseHasDeletedHaltNoIdleTask() {
        truncationDelayMs = 3_600_000;
        startIdleWorker();
        produceForOtherTask();
        long otherEnd = getChangelog(1).getOffsets().end();
        produceForOtherTask();
        crashWorker();

        FormerCheckpoints.repeatLastCheckpoint(environment.cluster(), getChangelog(0));
        getChangelog(1).deleteBefore(otherEnd);
        getChangelog(0).electLeader();
        restartWorker();

        assertThat(fleet.countCopies(0, PhaseName.RUNNING))
                .as("running copies of the idle task")
                .isOne();
    }

    /** A dead letter that names one of the application's inputs can be that of a lost commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadLetterOfAForgottenProducerHaltsOnlyIfItNamesAnInput(boolean namesInput) {
        workloadFactory = () -> new OrdersWorkload(scheduler);
        startIdleWorker();
        crashWorker();
        ProducerRecord<byte[], byte[]> deadLetter = new ProducerRecord<>(DEAD_LETTER_TOPIC, 0, null, new byte[1]);
        String source = namesInput ? environment.listExternalInputs().get(0) : "input-of-another-application";
        deadLetter.headers().add("attest.error.topic", source.getBytes(UTF_8));

        commitAsForgottenProducer(deadLetter);
        restartWorker();

        assertThat(readLastHaltReason().contains("whose results are in")).isEqualTo(namesInput);
    }

    @ParameterizedTest
    @ValueSource(ints = {TASK_COUNT, 3})
    void forgottenProducerHaltsNoTaskThatAwaitsItsCutover(int partitionCount) {
        outputPartitionCount = partitionCount;
        payments.enableResultFormat().awaitCutover();
        startIdleWorker();
        crashWorker();

        commitAsForgottenProducer(createForeignResult());
        restartWorker();

        assertThat(readLastHaltReason()).isEmpty();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    /** The successor is asked to stop after its claim, and before its first fetch returns. The output then expires. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void stopOfAllWorkersAuditsEveryResult(int taskCount) {
        assertNoHaltAfterStopDuringHandover(taskCount, /* outageMs= */ 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @KnownBug("halt on an intact log")
    void stopOfASuccessorThatCannotReadTheChangelogHaltsNoTask(int taskCount) {
        assertNoHaltAfterStopDuringHandover(taskCount, /* outageMs= */ 90_000);
    }

    /** A busy session has begun its next transaction, whose marker must precede the last checkpoint. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void stopUnderLoadAuditsEveryOffset(int workerCount) {
        outputPartitionCount = TASK_COUNT;
        truncationDelayMs = 3_600_000;
        startWorkers(workerCount, 1, TASK_COUNT, 10_000);
        for (int round = 0; round < 12; round++) {
            fleet.machines().forEach(machine -> machine.setEnabled(false));
            for (WorkerProcess process : fleet.listProcesses()) {
                process.requestStop();
                runFor(round < 9 ? 3L * round : 20L * (round - 7));
            }
            expireOutputsAfterStop();
            fleet.machines().forEach(machine -> machine.setEnabled(true));
            runFor(3_000);
            assertThat(readLastHaltReason()).as("halt after stop %s", round).isEmpty();
        }
    }

    /** The former owner's audit reads the outputs' ends between its successor's results and their commit record. */
    @Test
    void checkpointOfAFormerOwnerHidesNoLostCommitOfItsSuccessor() {
        truncationDelayMs = 3_600_000;
        startWorkers(2, 1, 1, 10_000);
        Map<Boolean, List<WorkerProcess>> byOwnership = partitionByOwnership(0);
        SimulatedConnection former = byOwnership.get(true).get(0).getConnection();
        SimulatedConnection successor = byOwnership.get(false).get(0).getConnection();
        Set<Object> outputs =
                listOutputs().stream().map(SimulatedPartition::getName).collect(Collectors.toSet());
        TopicPartition changelog = getChangelog(0).getName();
        Predicate<Route> isOutputLookup = route -> route.kind() == Route.Kind.ADMIN && outputs.contains(route.target());
        former.setRoutesDown(isOutputLookup);
        runFor(1_000);
        producer.stop();
        runFor(35_000);
        former.setRoutesDown(route -> true);
        assertThat(scheduler.runUntil(() -> partitionByOwnership(0).get(true).size() == 2, 10_000))
                .isTrue();

        successor.setRoutesDown(isOutputLookup);
        successor.setRouteDelays(route -> route.equals(new Route(Route.Kind.PRODUCE, changelog)) ? 2_600 : 0);
        int earlierCount = countResults();
        producer.appendTo(0);
        runFor(200);
        former.setRoutesDown(route -> !outputs.contains(route.target())
                && !changelog.equals(route.target())
                && !"transactions".equals(route.target()));
        runFor(2_200);
        long changelogEnd = getChangelog(0).getOffsets().end();
        successor.setRouteDelays(route -> 0);
        assertThat(scheduler.runUntil(() -> countResults() > earlierCount, 5_000))
                .isTrue();
        runFor(100);
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        crashWorker();
        int resultCount = countResults();

        loseCommits(changelogEnd);
        restartWorker();

        assertThat(countResults()).as("results after the loss").isEqualTo(resultCount);
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    /** The former owner reads the changelog only after that has lost its successor's barrier too. */
    @Test
    @KnownBug("results after the loss")
    void checkpointOfAFormerOwnerHidesNoCommitAfterALostBarrier() {
        truncationDelayMs = 3_600_000;
        startWorkers(2, 1, 1, 10_000);
        Map<Boolean, List<WorkerProcess>> byOwnership = partitionByOwnership(0);
        SimulatedConnection former = byOwnership.get(true).get(0).getConnection();
        SimulatedConnection successor = byOwnership.get(false).get(0).getConnection();
        Set<Object> outputs =
                listOutputs().stream().map(SimulatedPartition::getName).collect(Collectors.toSet());
        TopicPartition changelog = getChangelog(0).getName();
        former.setRoutesDown(route -> route.kind() == Route.Kind.ADMIN && outputs.contains(route.target()));
        runFor(1_000);
        producer.stop();
        runFor(35_000);
        former.setRoutesDown(route -> true);
        long changelogEnd = getChangelog(0).getOffsets().end();
        assertThat(scheduler.runUntil(() -> partitionByOwnership(0).get(true).size() == 2, 10_000))
                .isTrue();
        int earlierCount = countResults();
        producer.appendTo(0);
        assertThat(scheduler.runUntil(() -> countResults() > earlierCount, 5_000))
                .isTrue();
        runFor(100);
        successor.setRoutesDown(route -> true);
        int resultCount = countResults();

        getChangelog(0).truncateTo(changelogEnd);
        former.setRoutesDown(route -> !outputs.contains(route.target())
                && !changelog.equals(route.target())
                && !"transactions".equals(route.target()));
        runFor(2_200);
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        crashWorker();
        loseCommits(getChangelog(0).getOffsets().end());
        restartWorker();

        assertThat(countResults()).as("results after the loss").isEqualTo(resultCount);
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    @Test
    void stopAfterAnElectionOfTheChangelogAuditsEveryOffset() {
        truncationDelayMs = 3_600_000;
        startWorkers(1, 0, 1, 10_000);
        producer.stop();
        runFor(1_000);
        electChangelogLeaders();
        runFor(1_000);
        fleet.machines().get(0).setEnabled(false);
        fleet.listProcesses().forEach(WorkerProcess::requestStop);
        expireOutputsAfterStop();

        restartWorker();

        assertThat(readLastHaltReason()).as("halt on an intact log").isEmpty();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    private Map<Boolean, List<WorkerProcess>> partitionByOwnership(int task) {
        return fleet.listProcesses().stream()
                .collect(Collectors.partitioningBy(process -> process.getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.partition() == task && copy.phase() == PhaseName.RUNNING)));
    }

    private void expireOutputsAfterStop() {
        assertThat(scheduler.runUntil(() -> fleet.listProcesses().isEmpty(), 90_000))
                .isTrue();
        runFor(15_000);
        listOutputs().forEach(output -> output.deleteBefore(output.getOffsets().end()));
        listOutputs().forEach(SimulatedPartition::electLeader);
        electChangelogLeaders();
    }

    private void assertNoHaltAfterStopDuringHandover(int taskCount, long outageMs) {
        outputPartitionCount = taskCount;
        truncationDelayMs = 3_600_000;
        startWorkers(2, 1, taskCount, 10_000);
        producer.stop();
        runFor(2_000);
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        Map<Boolean, List<WorkerProcess>> byOwnership = partitionByOwnership(taskCount - 1);
        WorkerProcess successor = byOwnership.get(false).get(0);
        byOwnership.get(true).get(0).requestStop();
        assertThat(scheduler.runUntil(() -> countCopies(PhaseName.ACQUIRING) > 0, 20_000))
                .isTrue();
        successor
                .getConnection()
                .setRoutesDown(
                        new Route(Route.Kind.FETCH, getChangelog(taskCount - 1).getName())::equals);
        runFor(500);
        successor.requestStop();
        scheduler.schedule(outageMs, () -> successor.getConnection().setRoutesDown(route -> false));
        expireOutputsAfterStop();

        restartWorker();

        assertThat(readLastHaltReason()).as("halt on an intact log").isEmpty();
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(taskCount);
    }

    @Test
    void lostSessionRepeatsNoResultIfTheAclsHideTransactionalIds() {
        truncationDelayMs = 3_600_000;
        startIdleWorker();
        crashWorker();
        environment.cluster().hideOtherTransactionalIds();
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        long controlEnd = control.getOffsets().end();
        long changelogEnd = getChangelog(0).getOffsets().end();
        producer.appendTo(0);
        restartWorker();
        crashWorker();
        int resultCount = countResults();

        control.truncateTo(controlEnd);
        environment.cluster().forgetTransactionalIds();
        loseCommits(changelogEnd);
        restartWorker();

        assertThat(countResults()).as("results after the loss").isEqualTo(resultCount);
    }

    @Test
    @KnownBug("running copies of the intact task")
    void lostCommitOfOneTaskHaltsNoOther() {
        startIdleWorker();
        long changelogEnd = getChangelog(0).getOffsets().end();
        producer.appendTo(0);
        runFor(300);
        crashWorker();

        loseCommits(changelogEnd);
        getChangelog(1).electLeader();
        restartWorker();

        assertThat(fleet.countCopies(1, PhaseName.RUNNING))
                .as("running copies of the intact task")
                .isOne();
    }

    /** The foreign record is in an output that is no dead-letter topic, or it expires. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug("halt on an intact log")
    void foreignRecordOfTheDowntimeHaltsNoTask(boolean isExpired) {
        startIdleWorker();
        crashWorker();

        commitAsForgottenProducer(createForeignResult());
        if (isExpired) {
            listOutputs()
                    .forEach(output -> output.deleteBefore(output.getOffsets().end()));
        }
        restartWorker();

        assertThat(readLastHaltReason()).as("halt on an intact log").isEmpty();
    }

    private static ProducerRecord<byte[], byte[]> createForeignResult() {
        return new ProducerRecord<>(OUTPUT_TOPIC, 0, null, new byte[1]);
    }

    /** The brokers then restart. */
    private void commitAsForgottenProducer(ProducerRecord<byte[], byte[]> record) {
        var transaction = environment.cluster().beginTransaction();
        transaction.append(record);
        transaction.commit();
        environment.cluster().forgetForeignProducers();
        electChangelogLeaders();
    }

    private void electChangelogLeaders() {
        for (int task = 0; task < environment.scenario().taskCount(); task++) {
            getChangelog(task).electLeader();
        }
    }

    private void startIdleWorker() {
        startWorkers(1, 0, TASK_COUNT, 5_000);
        producer.stop();
        runFor(40_000);
    }

    private void produceForOtherTask() {
        for (int index = 0; index < 300; index++) {
            producer.appendTo(1);
            runFor(200);
        }
    }

    /** No disk and no group offset shows the commits of task 0 from {@code changelogOffset} on. */
    private void loseCommits(long changelogOffset) {
        getChangelog(0).truncateTo(changelogOffset);
        environment.cluster().getGroupOffsets().clear();
        fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(1));
    }

    private void crashWorker() {
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    private void restartWorker() {
        fleet.machines().get(0).setEnabled(true);
        runFor(20_000);
    }

    private SimulatedPartition getChangelog(int task) {
        return environment.getPartition(environment.getTopics().getChangelog(), task);
    }

    private List<SimulatedPartition> listOutputs() {
        return environment.cluster().listPartitions().stream()
                .filter(partition -> partition.getName().topic().equals(OUTPUT_TOPIC))
                .toList();
    }

    private int countResults() {
        return listOutputs().stream()
                .mapToInt(output -> output.readCommitted(0).size())
                .sum();
    }
}
