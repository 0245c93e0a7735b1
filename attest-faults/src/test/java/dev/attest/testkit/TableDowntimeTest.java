package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.faults.KnownBug;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.RecoveryEnvironment;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A table's topic is compacted while its job is down. */
class TableDowntimeTest {
    private static final long RETENTION_MS = 120_000;
    private static final Topic<String, String> ROWS = SimulatedJob.createTopic("rows");
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    @Test
    @KnownBug("--skip-results")
    void removedRowOfAGlobalTableThatNoJoinNeedsCausesNoHalt() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT)
                .join("joined", builder.globalTable(ROWS), (key, value) -> key, (value, row) -> row)
                .to(OUTPUT);
        SimulatedJob job = new SimulatedJob(builder.build(), 1);
        job.sendRecord(ROWS, 0, "key", "1", 1);
        job.restartWorker();
        job.stopWorker();

        job.sendRecord(ROWS, 0, "key", "2", 2);
        job.sendRecord(ROWS, 0, "key", "3", 3);
        job.sendRecord(ROWS, 0, "other", "1", 4);
        job.sendRecord(INPUT, 0, "key", "", 5);
        compactRows(job);

        assertThatCode(job.restartWorker()::throwNextHalt).doesNotThrowAnyException();
    }

    @Test
    void reloadThatDeletesAnotherProcessorsEntryNeedsAcceptance() {
        SimulatedJob job = missTombstoneOfASharedStore();

        assertThatThrownBy(() -> createRecovery(job)
                        .apply(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, ResultPolicy.EXACT)))
                .hasMessageContaining("another processor has written to store 'table'");
    }

    @Test
    @KnownBug("the other processor's entry")
    void reloadKeepsAnEntryThatAnotherProcessorWrote() {
        SimulatedJob job = missTombstoneOfASharedStore();

        ResultPolicy policy =
                new ResultPolicy(/* mayRepeat= */ false, /* maySkip= */ true, /* isMatchConfirmed= */ false);
        createRecovery(job).apply(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, policy));
        createRecovery(job).apply(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
        job.settle();
        job.sendRecord(INPUT, 0, "", "", 4);

        List<String> results = job.readValues(OUTPUT);
        assertThat(results).hasSize(2);
        assertThat(results.get(1)).as("the other processor's entry").isEqualTo("written");
    }

    /** Returns a halted job whose table's store also has an entry of the processor of {@link #INPUT}. */
    private static SimulatedJob missTombstoneOfASharedStore() {
        var table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        SimulatedJob job = new SimulatedJob(
                Application.builder()
                        .addStore(table)
                        .addOutput(OUTPUT)
                        .addInput(ROWS, Processors.materialize(table))
                        .addInput(INPUT, task -> record -> {
                            var rows = task.getKeyValueStore(table);
                            task.getOutput(OUTPUT).emit("", String.valueOf(rows.get("own")));
                            rows.put("own", "written");
                        })
                        .build(),
                1);
        job.cluster.setTombstoneRetentionMs(RETENTION_MS);
        job.sendRecord(ROWS, 0, "deleted", "1", 1);
        job.sendRecord(INPUT, 0, "", "", 2);
        job.restartWorker();
        job.stopWorker();
        job.cluster.append(new ProducerRecord<>(ROWS.name(), 0, 3L, "deleted".getBytes(UTF_8), (byte[]) null));
        for (int pass = 0; pass < 2; pass++) {
            job.sendRecord(ROWS, 0, "kept", "1", 3);
            job.scheduler.runFor(2 * RETENTION_MS);
            compactRows(job);
        }
        assertThatThrownBy(job.restartWorker()::throwNextHalt).hasMessageContaining("delete.retention.ms");
        return job;
    }

    private static void compactRows(SimulatedJob job) {
        SimulatedPartition rows = job.cluster.getPartition(new TopicPartition(ROWS.name(), 0));
        rows.compact(rows.getOffsets().end(), RETENTION_MS);
    }

    /** The environment has no disk, consumer group or result format. */
    private static Recovery createRecovery(SimulatedJob job) {
        InvocationHandler handler = (proxy, method, arguments) -> switch (method.getName()) {
            case "getApplicationId" -> TestDriver.APPLICATION_ID;
            case "connect", "connectForWriting" -> job.cluster.connect();
            case "getScheduling" -> new BlockingScheduling(job.scheduler, () -> job.scheduler.runFor(5));
            case "getClock" -> job.scheduler;
            case "getRandom" -> job.scheduler.getRandom();
            case "readPublishedOffsets" -> Map.of();
            case "listTransactionalIds" -> List.of();
            default -> method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
        };
        Class<?> type = RecoveryEnvironment.class;
        return new Recovery(
                (RecoveryEnvironment) Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler),
                Set.of());
    }
}
