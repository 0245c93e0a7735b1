package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstTableLoadTest {
    private static final long RETENTION_MS = 120_000;
    private static final TopicPartition ROWS = new TopicPartition("rows", 0);
    private static final Topic<String, String> ROWS_TOPIC = Topic.of(ROWS.topic(), Serdes.String(), Serdes.String());
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> TABLE =
            KeyValueSpec.of("table", Serdes.String(), Serdes.String());

    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofDays(1));

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private ApplicationProgram program;
    private DriverWorker worker;

    @Test
    void firstLoadThatOutlastsTheRetentionCausesNoHalt() {
        createTopics(createTableBuilder());
        interruptLoad();
        resumeLoad();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys()).isCompletedWithValue(List.of("kept"));
    }

    @Test
    void trialCallDoesNotEndTheFirstLoad() {
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        createTopics(createTableBuilder()
                .addInput(INPUT, InputMode.UNTIMED, Processors.forward(stage))
                .addRepartition(stage, task -> record -> {}));
        cluster.append(createEvent(10_000));
        interruptLoad();
        resumeLoad();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys()).isCompletedWithValue(List.of("kept"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13})
    void joinFindsNoDeletedRowWhicheverCommitPrecedesACrash(int offsetCount) {
        createTopics(createJoinBuilder());
        interruptLoad();
        crashDuringResume(offsetCount);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readResults()).containsExactly("[kept]");
    }

    /** Sends an event, and kills the worker once the changelog has grown by {@code offsetCount}. */
    private void crashDuringResume(int offsetCount) {
        cluster.append(createEvent(1));
        SimulatedPartition changelog =
                cluster.getPartition(new TopicPartition(program.getTopics().getChangelog(), 0));
        long endOffset = changelog.getOffsets().end() + offsetCount;
        worker.getLog().getConnection().setRoutesDown(route -> false);
        for (int step = 0; step < 10_000 && changelog.getOffsets().end() < endOffset; step++) {
            scheduler.runFor(1);
        }
        worker.kill();
        startWorker();
        scheduler.runFor(60_000);
    }

    @Test
    void loadThatAJoinHasReadHalts() {
        createTopics(createJoinBuilder());
        cluster.append(createEvent(0));
        cluster.append(new ProducerRecord<>(ROWS.topic(), 0, 1L, "later".getBytes(UTF_8), new byte[1]));
        interruptLoad();
        resumeLoad();

        assertThat(readResults()).hasSize(1);
        assertThatThrownBy(worker::throwNextHalt).hasMessageContaining("delete.retention.ms");
    }

    @Test
    void tableThatHasCaughtUpHalts() {
        createTopics(createTableBuilder());
        startWorker();
        scheduler.runFor(15_000);
        interruptLoad();
        resumeLoad();

        assertThatThrownBy(worker::throwNextHalt).hasMessageContaining("delete.retention.ms");
    }

    @Test
    void loadWithManyGapsEndsUnderARetentionOfZero() {
        createTopics(createTableBuilder());
        appendRowsWithGaps(0);
        cluster.setTombstoneRetentionMs(0);
        startWorker();
        scheduler.runFor(60_000);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys().join()).hasSize(2_000);
    }

    @Test
    void reloadThatOutlastsTheRetentionReportsItsStallUntilThatIsRaised() {
        createTopics(createJoinBuilder());
        appendRowsWithGaps(1);
        cluster.append(createEvent(1_000));
        cluster.setTombstoneRetentionMs(0);
        startWorker();
        scheduler.runFor(60_000);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readResults()).isEmpty();
        assertThat(worker.getStatus().report().copies().get(0).stall().detail())
                .contains("delete.retention.ms", ROWS.topic());

        cluster.setTombstoneRetentionMs(100 * RETENTION_MS);
        scheduler.runFor(120_000);
        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readResults()).hasSize(1);
    }

    @Test
    void firstLoadOfACustomTableCausesNoHalt() {
        createTopics(createCustomTableBuilder());
        interruptLoad();
        resumeLoad();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys()).isCompletedWithValue(List.of("kept"));
    }

    @Test
    void firstLoadOfASharedStoreCausesNoHalt() {
        Topic<String, String> otherRows = Topic.of("other-rows", Serdes.String(), Serdes.String());
        createTopics(createTableBuilder().addInput(otherRows, InputMode.UNTIMED, Processors.materialize(TABLE)));
        cluster.append(new ProducerRecord<>(otherRows.name(), 0, 0L, "other".getBytes(UTF_8), new byte[1]));
        interruptLoad();
        resumeLoad();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys()).isCompletedWithValue(List.of("kept", "other"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13})
    void restartedLoadCallsTheProcessorOnceForEachRowWhicheverCommitPrecedesACrash(int offsetCount) {
        createTopics(addJoin(Application.builder()
                .addStore(TABLE)
                .addInput(ROWS_TOPIC, Processors.declareTable(task -> record -> {
                    var rows = task.getKeyValueStore(TABLE);
                    // A second call of one record would leave a second entry.
                    String key = record.requireKey();
                    rows.put(rows.get(key) == null ? key : key + "-again", "");
                }))));
        IntStream.range(0, 1_000).forEach(index -> cluster.append(createRow("key-" + index, new byte[1])));
        interruptLoad();
        crashDuringResume(offsetCount);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        SortedSet<String> expected = new TreeSet<>();
        cluster.getPartition(ROWS).readCommitted(0).stream()
                .map(row -> new String(row.key(), UTF_8))
                .forEach(key -> expected.add(expected.contains(key) ? key + "-again" : key));
        assertThat(expected).contains("key-999").doesNotContain("deleted");
        assertThat(readResults()).containsExactly(expected.toString());
    }

    @Test
    void customLoadThatHasEmittedHalts() {
        createTopics(Application.builder()
                .addOutput(OUTPUT)
                .addInput(
                        ROWS_TOPIC,
                        Processors.declareTable(
                                task -> record -> task.getOutput(OUTPUT).emit("", record.getKey()))));
        interruptLoad();
        resumeLoad();

        assertThat(readResults()).containsExactly("deleted");
        assertThatThrownBy(worker::throwNextHalt).hasMessageContaining("delete.retention.ms");
    }

    @Test
    void customLoadThatAnotherCallHasFollowedHalts() {
        createTopics(createCustomTableBuilder()
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getKeyValueStore(TABLE).put("event", "")));
        cluster.append(createEvent(0));
        interruptLoad();
        resumeLoad();

        assertThatThrownBy(worker::throwNextHalt).hasMessageContaining("delete.retention.ms");
    }

    @Test
    void restartThatOutlastsTheRetentionReportsItsStallUntilThatIsRaised() {
        createTopics(createCustomTableBuilder());
        appendRowsWithGaps(0);
        cluster.setTombstoneRetentionMs(0);
        startWorker();
        scheduler.runFor(60_000);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(worker.getStatus().report().copies().get(0).stall().detail())
                .contains("delete.retention.ms", ROWS.topic());

        cluster.setTombstoneRetentionMs(100 * RETENTION_MS);
        scheduler.runFor(120_000);
        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readKeys().join()).hasSize(2_000);
        assertThat(worker.getStatus().report().copies().get(0).stall()).isNull();
    }

    @Test
    void firstLoadOfACustomTableBesideAWindowedSetCausesNoHalt() {
        createTopics(addJoin(createCustomTableBuilder().addStore(SEEN)));
        interruptLoad();
        resumeLoad();
        cluster.append(createEvent(1));
        scheduler.runFor(15_000);

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
        assertThat(readResults()).containsExactly("[kept]");
    }

    @Test
    @KnownBug("delete.retention.ms")
    void firstLoadOfATableThatWritesAWindowedSetCausesNoHalt() {
        createTopics(Application.builder()
                .addStore(SEEN)
                .addInput(
                        ROWS_TOPIC,
                        Processors.declareTable(
                                task -> record -> task.getWindowedSet(SEEN).add(record.requireKey(), ""))));
        interruptLoad();
        resumeLoad();

        assertThatCode(worker::throwNextHalt).doesNotThrowAnyException();
    }

    private static ApplicationBuilder createCustomTableBuilder() {
        return Application.builder()
                .addStore(TABLE)
                .addInput(
                        ROWS_TOPIC,
                        Processors.declareTable(task ->
                                record -> task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue())));
    }

    private static ApplicationBuilder createTableBuilder() {
        return Application.builder().addStore(TABLE).addInput(ROWS_TOPIC, Processors.materialize(TABLE));
    }

    private static ApplicationBuilder createJoinBuilder() {
        return addJoin(createTableBuilder());
    }

    private static ApplicationBuilder addJoin(ApplicationBuilder builder) {
        return builder.addOutput(OUTPUT).addInput(INPUT, task -> record -> {
            var keys = task.getKeyValueStore(TABLE).scan(null, null).map(Map.Entry::getKey);
            task.getOutput(OUTPUT).emit("", keys.toList().toString());
        });
    }

    private void createTopics(ApplicationBuilder builder) {
        program = new ApplicationProgram(builder.build(), TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        cluster.setTombstoneRetentionMs(RETENTION_MS);
    }

    private void startWorker() {
        worker = new DriverWorker(program, scheduler, scheduler, cluster, disk);
    }

    /** The worker reads the row {@code deleted}, and then cannot fetch until its tombstone has expired. */
    private void interruptLoad() {
        cluster.append(createRow("deleted", new byte[1]));
        SimulatedTransaction transaction = cluster.beginTransaction();
        transaction.append(createRow("kept", new byte[1]));
        if (worker == null) {
            startWorker();
        }
        scheduler.runFor(15_000);

        worker.getLog().getConnection().setRoutesDown(route -> ROWS.equals(route.target()));
        scheduler.runFor(5_000);
        transaction.commit();
        cluster.append(createRow("deleted", null));
        for (int pass = 0; pass < 2; pass++) {
            cluster.append(createRow("kept", new byte[1]));
            scheduler.runFor(2 * RETENTION_MS);
            compactRows();
        }
    }

    private void resumeLoad() {
        worker.getLog().getConnection().setRoutesDown(route -> false);
        scheduler.runFor(60_000);
    }

    private void appendRowsWithGaps(long intervalMs) {
        IntStream.range(0, 4_000)
                .forEach(index -> cluster.append(new ProducerRecord<>(
                        ROWS.topic(), 0, index / 2 * intervalMs, ("key-" + index / 2).getBytes(UTF_8), new byte[1])));
        compactRows();
    }

    private void compactRows() {
        SimulatedPartition rows = cluster.getPartition(ROWS);
        rows.compact(rows.getOffsets().end(), RETENTION_MS);
    }

    private CompletableFuture<List<String>> readKeys() {
        CompletableFuture<List<String>> keys = worker.readCommitted(
                0,
                (reader, commit) -> program.readCommittedState(
                        reader,
                        commit,
                        state -> state.getKeyValueStore(TABLE)
                                .scan(null, null)
                                .map(Map.Entry::getKey)
                                .toList()));
        scheduler.runFor(1_000);
        assertThat(keys).isDone();
        return keys;
    }

    private List<String> readResults() {
        return cluster.getPartition(new TopicPartition(OUTPUT.name(), 0)).readCommitted(0).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    private static ProducerRecord<byte[], byte[]> createEvent(long timestampMs) {
        return new ProducerRecord<>(INPUT.name(), 0, timestampMs, new byte[1], new byte[1]);
    }

    private static ProducerRecord<byte[], byte[]> createRow(String key, byte[] value) {
        return new ProducerRecord<>(ROWS.topic(), ROWS.partition(), 0L, key.getBytes(UTF_8), value);
    }
}
