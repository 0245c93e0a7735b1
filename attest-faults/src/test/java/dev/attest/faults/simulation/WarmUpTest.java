package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreOptions;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A second worker joins the owner of one task, becomes its standby, and takes the task over. */
class WarmUpTest {
    private static final Topic<byte[], byte[]> INPUT = Topic.of("input", Serdes.ByteArray(), Serdes.ByteArray());
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());

    private final Scheduler scheduler = new Scheduler(1);
    private final Recorder recorder = new Recorder(scheduler, new Coverage(), null);
    private final ApplicationBuilder builder =
            Application.builder().addStore(COUNTS).addInput(INPUT, this::createProcessor);
    private final List<Long> ownerCounts = new ArrayList<>();
    private final List<Long> dryRunCounts = new ArrayList<>();
    private Fleet fleet;
    private InputProducer producer;
    private boolean failsDryRuns;

    @Test
    void callsNoUserCodeByDefault() {
        startWorkers();
        runUntil(this::hasWarmStandby);
        assertThat(dryRunCounts).isEmpty();
        checkFailover();
    }

    @Test
    void discardsTheWritesOfDryRuns() {
        builder.allowDryRuns();
        startWorkers();
        runUntil(this::hasWarmStandby);
        assertThat(dryRunCounts).isNotEmpty();
        checkFailover();
    }

    @Test
    void anExceptionInADryRunHaltsNothing() {
        builder.allowDryRuns();
        failsDryRuns = true;
        startWorkers();
        runUntil(this::hasWarmStandby);
        assertThat(dryRunCounts).hasSize(1);
        checkFailover();
    }

    @Test
    void anIdleInputEndsTheWarmUp() {
        builder.allowDryRuns();
        startOwner();
        producer.stop();
        runFor(15_000);
        fleet.machines().get(1).setEnabled(true);
        runUntil(() -> fleet.countCopies(0, PhaseName.RESTORING) == 1);
        runFor(2_000);
        assertThat(hasWarmStandby()).isTrue();
        assertThat(dryRunCounts).isEmpty();
    }

    @Test
    void standbyTakesOverDuringItsWarmUp() {
        builder.allowDryRuns();
        startWorkers();
        runUntil(() -> fleet.countCopies(0, PhaseName.STANDBY) == 1);
        assertThat(fleet.listCopies(0)).anyMatch(copy -> copy.isCaughtUpStandby() && copy.isWarmUpPending());

        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).crash(true);
        runUntil(() -> fleet.countCopies(0, PhaseName.RUNNING) == 1);
        assertThat(fleet.listCopies(0)).noneMatch(CopyReport::isWarmUpPending);
    }

    private boolean hasWarmStandby() {
        return fleet.listCopies(0).stream().anyMatch(copy -> copy.isCaughtUpStandby() && !copy.isWarmUpPending());
    }

    /** The owners must have counted each record once, before and after the failover. */
    private void checkFailover() {
        producer.stop();
        runFor(15_000);
        int previousCount = ownerCounts.size();
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).crash(true);
        producer.start(10);
        runUntil(() -> ownerCounts.size() > previousCount);
        assertThat(ownerCounts)
                .isEqualTo(LongStream.rangeClosed(1, ownerCounts.size()).boxed().toList());
    }

    private Processor<byte[], byte[]> createProcessor(TaskContext task) {
        boolean isDryRun = fleet.countCopies(0, PhaseName.RUNNING) == 1 && fleet.countCopies(0, PhaseName.STANDBY) == 1;
        KeyValueStore<String, Long> counts = task.getKeyValueStore(COUNTS);
        return record -> {
            Long previous = counts.get("");
            long count = previous == null ? 1 : previous + 1;
            counts.put("", count);
            (isDryRun ? dryRunCounts : ownerCounts).add(count);
            if (isDryRun && failsDryRuns) {
                throw new IllegalStateException("injected failure at offset " + record.getOffset());
            }
        };
    }

    private void startWorkers() {
        startOwner();
        fleet.machines().get(1).setEnabled(true);
    }

    private void startOwner() {
        var settings = new WorkerSettings(
                Workload.APPLICATION_ID,
                "",
                "",
                1,
                1,
                100,
                1 << 20,
                200,
                1_000,
                10_000,
                0,
                30_000,
                FeatureLevel.LATEST);
        var options = StoreOptions.forTests();
        var scenario = new Scenario(
                1, 1, 0, settings, options, 1 << 20, 2, 5, 10_000, 0, 0, 10, 3, 1, 0, 1, 0, List.of(), null);
        var workload = new EmptyRecords(new ApplicationProgram(builder.build(), Workload.APPLICATION_ID));
        var environment = new Environment(scheduler, scenario, new SimulatedCluster(scheduler), workload, recorder);
        environment.cluster().createTopics(environment.getTopics(), 1, 1 << 20);
        fleet = Fleet.start(environment);
        producer = new InputProducer(environment);
        producer.start(10);
        runUntil(() -> !ownerCounts.isEmpty());
        runFor(1_000);
    }

    private void runFor(long durationMs) {
        long endMs = scheduler.getMonotonicMs() + durationMs;
        runUntil(() -> scheduler.getMonotonicMs() >= endMs);
    }

    private void runUntil(BooleanSupplier condition) {
        long deadlineMs = scheduler.getMonotonicMs() + 120_000;
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.runNextEvent(deadlineMs))
                    .as("an event before the deadline")
                    .isTrue();
            recorder.throwIfViolated();
        }
    }

    private record EmptyRecords(ApplicationProgram getProgram) implements Workload {
        @Override
        public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
            return new ProducerRecord<>(INPUT.name(), partition, eventTimeMs, new byte[0], new byte[0]);
        }

        @Override
        public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
            return output.partition();
        }

        @Override
        public TaskModel createModel(int partition) {
            throw new UnsupportedOperationException("this test records no history");
        }
    }
}
