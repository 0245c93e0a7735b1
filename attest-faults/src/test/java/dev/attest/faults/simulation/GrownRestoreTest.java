package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.InputRange;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.plan.Loss;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One payments task with two input partitions is restored from a snapshot that lacks its last results. */
class GrownRestoreTest extends LoadedFleetTestBase {
    private final List<Integer> idsByResult = new ArrayList<>();
    private History history;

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
                .bucket()
                .setSettings(process -> new SnapshotSettings(URI.create("s3://bucket/"), false, 5_000, 60_000));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void replayFollowsTheOrderOfTheResults(boolean hasGrownBeforeSnapshot, boolean losesResults) {
        startWorkers(1, 0, 1, 0);
        producer.stop();
        if (hasGrownBeforeSnapshot) {
            environment.cluster().addPartition("payments");
        }
        IntStream.range(0, 30)
                .forEach(id -> sendPayment(hasGrownBeforeSnapshot ? id % 2 : 0, id, scheduler.getEpochMs()));
        blockSnapshots();
        if (!hasGrownBeforeSnapshot) {
            environment.cluster().addPartition("payments");
        }
        // Each retry has an earlier timestamp than its payment, so a merge by timestamp would accept the retry.
        for (int id = 30; id < 36; id++) {
            sendPayment(id % 2, id, scheduler.getEpochMs());
            sendPayment(1 - id % 2, id, scheduler.getEpochMs() - 1_500);
        }
        Machine machine = loseTopicsAndDisk();
        SimulatedPartition output = environment.getPartition("totals", 0);
        if (losesResults) {
            // The last payment's retry, in the other partition, loses its result.
            List<ConsumerRecord<byte[], byte[]>> results = output.readCommitted(0);
            output.truncateTo(results.get(results.size() - 1).offset());
        }
        machine.setEnabled(true);
        runFor(10_000);

        assertThat(new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(7))
                        .runCommand(
                                Set.of(),
                                recovery -> recovery.restoreTasks(
                                        environment.bucket().createSource(), StateDisk.DIRECTORY)))
                .isTrue();

        runFor(20_000);
        sendPayment(1, 36, scheduler.getEpochMs());
        sendPayment(1, 0, scheduler.getEpochMs());
        runFor(10_000);
        List<ConsumerRecord<byte[], byte[]>> results = output.readCommitted(0);
        assertThat(results).as(fleet.describeWorkers() + readLastHaltReason()).hasSameSizeAs(idsByResult);
        Set<Integer> acceptedIds = new HashSet<>();
        for (int index = 0; index < results.size(); index++) {
            assertThat(new String(results.get(index).value(), UTF_8))
                    .contains(acceptedIds.add(idsByResult.get(index)) ? "accepted" : "duplicate")
                    .contains("\"total_minor\":" + acceptedIds.size() + ",");
        }
    }

    @Test
    void differingReplayNamesEachPartition() {
        startWorkers(1, 0, 1, 0);
        producer.stop();
        environment.cluster().addPartition("payments");
        IntStream.range(0, 20).forEach(id -> sendPayment(id % 2, id, scheduler.getEpochMs()));
        blockSnapshots();
        // The lost import topic has had an opening balance.
        ImportBatch batch = new ImportBatch();
        batch.addTotal("merchant".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(100, 1));
        String imports = Payments.IMPORTS.resolveName(Workload.APPLICATION_ID);
        environment.cluster().append(new ProducerRecord<>(imports, 0, 0L, null, batch.toByteArray()));
        runFor(1_000);
        IntStream.range(20, 24).forEach(id -> sendPayment(id % 2, id, scheduler.getEpochMs()));
        Machine machine = loseTopicsAndDisk();
        environment.cluster().createTopic(imports, 1, 1 << 20);
        machine.setEnabled(true);
        runFor(10_000);

        List<Loss> losses = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            new CommandRunner(environment, fleet, history)
                    .runCommand(
                            "restore",
                            StateDisk.createEmpty(7),
                            (process, recovery) ->
                                    recovery.restoreTasks(environment.bucket().createSource(), StateDisk.DIRECTORY),
                            plan -> losses.addAll(plan.losses()));
            runFor(20_000);
        }

        assertThat(losses.stream()
                        .filter(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE)
                        .flatMap(loss -> loss.inputs().stream())
                        .map(InputRange::partition))
                .contains(0, 1);
    }

    private void blockSnapshots() {
        environment.bucket().setInterceptor((process, operation, key, call) -> {
            if (process != null && operation == SimulatedBucket.Operation.PUT) {
                throw new IOException("the store is read-only");
            }
            call.apply();
        });
    }

    /** Returns the stopped machine. */
    private Machine loseTopicsAndDisk() {
        Machine machine = fleet.machines().get(0);
        machine.setEnabled(false);
        machine.replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().createTopic(environment.getTopics().getChangelog(), 1, 1 << 20);
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);
        return machine;
    }

    private void sendPayment(int partition, int id, long timestampMs) {
        String value = "{\"payment_id\":\"p" + id + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        "payments", partition, timestampMs, "merchant".getBytes(UTF_8), value.getBytes(UTF_8)));
        idsByResult.add(id);
        runFor(1_000);
    }
}
