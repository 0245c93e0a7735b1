package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.backup.ErasureSteps;
import dev.attest.backup.SnapshotVerification;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.execution.ReplayExpectation;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.migration.Cluster;
import dev.attest.migration.Successors;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.Recovery;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.StoredTask;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One payments task is restored from snapshots that lack its last results. Each payment adds 1 to one total. */
class SnapshotRestoreTest extends LoadedFleetTestBase {
    private static final SimulatedBucket.Interceptor READ_ONLY = (process, operation, key, call) -> {
        if (operation == SimulatedBucket.Operation.PUT) {
            throw new IOException("the store is read-only");
        }
        call.apply();
    };

    private History history;
    private SimulatedBucket bucket;
    private int paymentCount;

    /** The number of payments that an erasure has followed. */
    private int erasedCount;

    @Override
    Workload createWorkload(int taskCount) {
        PaymentsWorkload workload = new PaymentsWorkload(scheduler, taskCount);
        workload.setWindowFactor(10_000);
        return workload;
    }

    @Override
    long getTruncationDelayMs() {
        return 1_000;
    }

    @Override
    void prepareEnvironment() {
        history = new History(environment.workload(), 1);
        environment
                .cluster()
                .setListener((sessionId, records) -> records.stream()
                        .filter(record -> record.topic()
                                        .equals(environment
                                                .getTopics()
                                                .getControl()
                                                .topic())
                                && record.value() != null)
                        .map(record -> ControlCodec.decodeValue(record.value()))
                        .forEach(record -> {
                            if (record instanceof ControlRecord.Claim claim) {
                                history.addSession(claim.sessionId(), claim.worker());
                            }
                        }));
        bucket = environment.bucket();
        bucket.setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 60_000));
    }

    private void runUntilResultsFollowTheLastSnapshot() {
        startWorkers(2, 1, 1, 0);
        producer.stop();
        sendPayments(40);
        bucket.setInterceptor(READ_ONLY);
        sendPayments(5);
        assertThat(getPartition(environment.getTopics().getChangelog())
                        .getOffsets()
                        .start())
                .isGreaterThan(50);
    }

    private SimulatedPartition getPartition(String topic) {
        return environment.getPartition(topic, 0);
    }

    private void appendPayment(int index) {
        String value = "{\"payment_id\":\"p" + index + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        "payments",
                        0,
                        scheduler.getEpochMs(),
                        "merchant".getBytes(StandardCharsets.UTF_8),
                        value.getBytes(StandardCharsets.UTF_8)));
    }

    private void sendPayments(int count) {
        for (int sent = 0; sent < count; sent++) {
            appendPayment(paymentCount++);
            runFor(1_000);
        }
    }

    private void loseDisks() {
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed())));
    }

    private void stopWorkers() {
        fleet.machines().subList(0, 2).forEach(machine -> machine.setEnabled(false));
        fleet.crashAll(false);
    }

    private void startWorkersAgain() {
        fleet.machines().subList(0, 2).forEach(machine -> machine.setEnabled(true));
        runFor(10_000);
    }

    private void recreateTopic(String topic) {
        environment.cluster().createTopic(topic, 1, 1 << 20);
    }

    /** Each of the first attempts crashes at a random step. */
    private void runCommand(Set<String> acceptedHashes, Consumer<Recovery> command) {
        for (int attempt = 0; ; attempt++) {
            RecoverProcess process = new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(7));
            if (attempt < 12) {
                process.scheduleCrash();
            }
            if (process.runCommand(acceptedHashes, command)) {
                return;
            }
        }
    }

    private void restoreTasks(String... acceptedHashes) {
        runCommand(
                Set.of(acceptedHashes), recovery -> recovery.restoreTasks(bucket.createSource(), StateDisk.DIRECTORY));
    }

    /** A command that finds the commit of an interrupted one verifies the snapshot itself. */
    private void restoreTasksWithoutCrash() {
        assertThat(new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(7))
                        .runCommand(
                                Set.of(),
                                recovery -> recovery.restoreTasks(bucket.createSource(), StateDisk.DIRECTORY)))
                .isTrue();
    }

    private void loseBothTopics() {
        stopWorkers();
        recreateTopic(environment.getTopics().getChangelog());
        recreateTopic(environment.getTopics().getControl().topic());
    }

    /** Sends one more payment and two repeated ones, and checks every result. */
    private void assertExactResults() {
        sendPayments(1);
        appendPayment(0);
        appendPayment(paymentCount - 2);
        runFor(30_000);
        List<ConsumerRecord<byte[], byte[]>> results = getPartition("totals").readCommitted(0);
        assertThat(results).as(fleet.describeWorkers()).hasSize(paymentCount + 2);
        for (int index = 0; index < results.size(); index++) {
            assertThat(new String(results.get(index).value(), StandardCharsets.UTF_8))
                    .contains(index < paymentCount ? "accepted" : "duplicate")
                    .contains("\"total_minor\":"
                            + (Math.min(index + 1, paymentCount) - (index < erasedCount ? 0 : erasedCount)) + ",");
        }
        assertThat(fleet.countCopies(0, PhaseName.STANDBY))
                .as(fleet.describeWorkers())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, true, false", "true, false, true", "true, false, false", "false, true, true"
    })
    void lostTopicsNeedNoAcceptance(boolean losesChangelog, boolean losesControl, boolean losesDisks) {
        runUntilResultsFollowTheLastSnapshot();
        stopWorkers();
        if (losesChangelog) {
            recreateTopic(environment.getTopics().getChangelog());
        }
        if (losesControl) {
            recreateTopic(environment.getTopics().getControl().topic());
        }
        if (losesDisks) {
            loseDisks();
        }
        if (losesChangelog != losesControl) {
            runCommand(Set.of(), Recovery::pinTopics);
        }
        startWorkersAgain();
        restoreTasks();

        assertExactResults();
        if (!losesDisks) {
            assertThat(fleet.machines().get(0).getDisk().device().listFiles())
                    .anyMatch(file -> file.toString().contains("set-aside"));
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 3", "false, 3"})
    void replayRepeatsAnErasureAtItsPosition(boolean losesControl, int laterCount) {
        runUntilResultsFollowTheLastSnapshot();
        bucket.setInterceptor((process, operation, key, call) -> (key.contains("/erasures/")
                        ? SimulatedBucket.Interceptor.NONE
                        : READ_ONLY)
                .intercept(process, operation, key, call));
        var unused = ErasureSteps.eraseSubject(
                createCommand(), "merchant".getBytes(StandardCharsets.UTF_8), Duration.ofMinutes(1));
        erasedCount = paymentCount;
        sendPayments(laterCount);
        stopWorkers();
        recreateTopic(environment.getTopics().getChangelog());
        loseDisks();
        if (losesControl) {
            recreateTopic(environment.getTopics().getControl().topic());
        } else {
            runCommand(Set.of(), Recovery::pinTopics);
        }
        startWorkersAgain();

        restoreTasks();

        assertExactResults();
    }

    private RecoverProcess createCommand() {
        return new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(7));
    }

    @Test
    void earlierSnapshotReplacesTheDamagedOnesThatTheChangelogNames() {
        runUntilResultsFollowTheLastSnapshot();
        stopWorkers();
        List<String> manifests = bucket.objects.keySet().stream()
                .filter(key -> key.endsWith(".manifest"))
                .toList();
        manifests.subList(manifests.size() - 3, manifests.size()).forEach(bucket.objects::remove);
        loseDisks();
        startWorkersAgain();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isZero();

        runCommand(Set.of(), recovery -> recovery.haltUnloadableTasks(List.of(0)));
        restoreTasks();

        assertExactResults();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoverOffersNoStartWithoutState(boolean losesControl) {
        runUntilResultsFollowTheLastSnapshot();
        stopWorkers();
        recreateTopic(environment.getTopics().getChangelog());
        if (losesControl) {
            recreateTopic(environment.getTopics().getControl().topic());
        } else {
            runCommand(Set.of(), Recovery::pinTopics);
        }
        loseDisks();
        startWorkersAgain();
        assertThatThrownBy(() -> runCommand(Set.of(), Recovery::resumeTasks))
                .isInstanceOf(RefusalException.class)
                .hasMessageContaining("attest restore --from s3://bucket/");
    }

    @Test
    void objectsOfAnotherApplicationAreNeitherVerifiedNorRestored() throws IOException {
        runUntilResultsFollowTheLastSnapshot();
        StoredTask own = bucket.listTasks().get(0);
        Map.copyOf(bucket.objects)
                .forEach((key, bytes) -> bucket.objects.put("other" + key.substring(key.indexOf('/')), bytes));
        StoredTask copied = StoredTask.listTasks(bucket.connect(null), "other").get(0);
        loseBothTopics();
        loseDisks();
        startWorkersAgain();

        SnapshotVerification verification = SnapshotVerification.verifyTask(
                copied, StateDisk.createEmpty(1).device().mount(), StateDisk.DIRECTORY);
        assertThat(verification.intactCount()).isZero();
        assertThat(verification.findings())
                .isNotEmpty()
                .allMatch(finding ->
                        finding.contains("was written to " + own.objects().prefix()));
        assertThatThrownBy(() -> runCommand(
                        Set.of(),
                        recovery -> recovery.restoreTasks(bucket.createSource(List.of(copied)), StateDisk.DIRECTORY)))
                .isInstanceOfSatisfying(
                        AcceptanceRequiredException.class,
                        e -> assertThat(e.getPlan().losses())
                                .anyMatch(loss -> loss.description().contains("without state")));
        assertThat(getPartition(environment.getTopics().getChangelog()).readCommitted(0))
                .isEmpty();
    }

    @Test
    void secondRestoreReadsNoFileOfTheFirstChangelog() {
        runUntilResultsFollowTheLastSnapshot();
        String firstPrefix = bucket.listTasks().get(0).objects().prefix();
        loseBothTopics();
        startWorkersAgain();
        restoreTasks();
        runFor(20_000);
        bucket.setInterceptor((process, operation, key, call) -> {
            assertThat(key.startsWith(firstPrefix) && key.endsWith(".run"))
                    .as(key)
                    .isFalse();
            call.apply();
        });
        sendPayments(20);
        loseBothTopics();
        startWorkersAgain();
        restoreTasks();

        assertExactResults();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void snapshotFromBeforeTheFirstPaymentNeedsNoAcceptance(int laterCount) {
        startWorkers(2, 1, 1, 0);
        producer.stop();
        runFor(20_000);
        bucket.setInterceptor(READ_ONLY);
        sendPayments(laterCount);
        loseBothTopics();
        loseDisks();
        startWorkersAgain();
        restoreTasks();
        sendPayments(2);

        assertExactResults();
    }

    @Test
    void earlierSnapshotWritesLostResultsAgain() {
        runUntilResultsFollowTheLastSnapshot();
        loseBothTopics();
        SimulatedPartition output = getPartition("totals");
        output.truncateTo(output.readCommitted(0).get(20).offset());
        loseDisks();
        startWorkersAgain();
        restoreTasks();

        assertExactResults();
    }

    @Test
    void deletedInputNeedsAnAcceptedPlanAndKeepsTheDisksUntilThen() {
        runUntilResultsFollowTheLastSnapshot();
        loseBothTopics();
        getPartition("payments").deleteBefore(paymentCount - 1);
        startWorkersAgain();

        assertThatThrownBy(this::restoreTasks).isInstanceOf(AcceptanceRequiredException.class);
        fleet.crashAll(false);
        runFor(30_000);
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isZero();
        assertThat(fleet.machines().get(0).getDisk().device().listFiles())
                .noneMatch(file -> file.toString().contains("set-aside"));
    }

    @Test
    void workersLoadTheSnapshotThemselves() {
        runUntilResultsFollowTheLastSnapshot();
        loseBothTopics();
        loseDisks();
        startWorkersAgain();
        bucket.setInterceptor((process, operation, key, call) -> {
            assertThat(process == null && key.endsWith(".run")).as(key).isFalse();
            call.apply();
        });
        restoreTasksWithoutCrash();
        assertExactResults();
    }

    @Test
    void earlierSnapshotReplacesAnAdoptedOneThatNoWorkerCanLoad() {
        runUntilResultsFollowTheLastSnapshot();
        loseBothTopics();
        loseDisks();
        String key = bucket.objects.descendingKeySet().stream()
                .filter(name -> name.endsWith(".run"))
                .findFirst()
                .orElseThrow();
        bucket.objects.put(key, new byte[bucket.objects.get(key).length]);
        startWorkersAgain();
        restoreTasksWithoutCrash();
        runFor(20_000);
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isZero();

        runCommand(Set.of(), recovery -> recovery.haltUnloadableTasks(List.of(0)));
        restoreTasks();
        assertExactResults();
    }

    @Test
    void deletedImportIsAPrintedLossAndItsReplayIsNotRepeated() {
        runUntilResultsFollowTheLastSnapshot();
        ImportBatch batch = new ImportBatch();
        batch.addTotal(
                "merchant".getBytes(StandardCharsets.UTF_8), "EUR".getBytes(StandardCharsets.UTF_8), new Total(100, 1));
        String topic = Payments.IMPORTS.resolveName(environment.getTopics().applicationId());
        environment.cluster().append(new ProducerRecord<>(topic, 0, 0L, null, batch.toByteArray()));
        runFor(5_000);
        sendPayments(2);
        loseBothTopics();
        loseDisks();
        getPartition(topic).deleteBefore(1);
        startWorkersAgain();

        restoreTasks(expectPlan(Loss.Kind.MISSING_IMPORTS).computeHash());
        runFor(20_000);
        assertThat(readLastHaltReason()).contains(ReplayExpectation.HALT_PHRASE);
        restoreTasks(expectPlan(Loss.Kind.INCOMPLETE_STATE).computeHash());
        sendPayments(1);
        runFor(20_000);
        assertThat(getPartition("totals").readCommitted(0)).hasSize(paymentCount);
    }

    private Plan expectPlan(Loss.Kind kind) {
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan();
        assertThat(plan.losses()).extracting(Loss::kind).containsOnly(kind);
        return plan;
    }

    @Test
    void anotherApplicationCanLoseItsControlTopicDuringTheSearchForASuccessor() {
        startWorkers(1, 0, 1, 5_000);
        Topics other = Topics.createInternal("other");
        Stream.concat(other.listAll().stream(), Stream.of(Payments.IMPORTS.resolveName("other")))
                .forEach(this::recreateTopic);
        Cluster process = new MigrationProcess(environment.cluster(), scheduler, isWrite -> false);
        Cluster deleting = (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(process, arguments);
                    if (method.getName().equals("listTopics")) {
                        environment.cluster().deleteTopic(other.getControl().topic());
                    }
                    return result;
                });
        assertThat(Successors.describeReplacement(
                        deleting, environment.getTopics().applicationId()))
                .isEmpty();
    }

    @Test
    void importsStayUntilTheSnapshotsHaveThem() {
        runUntilResultsFollowTheLastSnapshot();
        ProducerRecord<byte[], byte[]> first = ((PaymentsWorkload) environment.workload()).createImport(0);
        environment.cluster().append(first);
        environment.cluster().append(((PaymentsWorkload) environment.workload()).createImport(0));
        sendPayments(40);
        assertThat(getPartition(first.topic()).getOffsets().start()).isZero();

        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        sendPayments(120);
        assertThat(getPartition(first.topic()).getOffsets().start()).isOne();
    }
}
