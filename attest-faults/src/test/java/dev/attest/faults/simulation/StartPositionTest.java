package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.StartPosition;
import dev.attest.api.Topic;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.payments.InputFormats;
import dev.attest.payments.Payments;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New applications and new inputs that start after their oldest records. */
class StartPositionTest {
    private static final int HISTORY_ROUND_COUNT = 200;
    private static final Topic<String, String> FIRST = Topic.of("first", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND = Topic.of("second", Serdes.String(), Serdes.String());
    private static final Topic<String, String> COPIES = Topic.of("copies", Serdes.String(), Serdes.String());

    private ChangingJobRun run;
    private PaymentSender sender;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    private void sendHistory(long seed) {
        run = new ChangingJobRun(seed, PaymentSender.createApplication(StartPosition.OLDEST));
        sender = new PaymentSender(run);
        sender.sendRounds(HISTORY_ROUND_COUNT, 0, 0);
    }

    private void startPayments(StartPosition start) {
        run.setApplication(PaymentSender.createApplication(start));
        run.startWorkers();
    }

    private List<String> computeResults(int partition, long startOffset) {
        return TotalsOracle.computeResults(
                partition, sender.getPayments(partition), PaymentSender.WINDOW, startOffset, Map.of());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void idsBeforeATimestampCountUnderFaults(long seed) {
        sendHistory(seed);
        Instant timestamp = Instant.ofEpochMilli(sender.eventTimeMs + 1_000);
        sender.sendRounds(20, 0.5, 0);
        for (int partition = 0; partition < run.taskCount; partition++) {
            run.environment.getPartition(PaymentSender.INPUT, partition).deleteBefore(100);
        }
        startPayments(StartPosition.atTimestamp(timestamp).withLookback(PaymentSender.WINDOW));
        run.startFaults();
        sender.sendRounds(60, 0.5, 200);
        run.stopFaults();
        sender.waitForResults();

        for (int partition = 0; partition < run.taskCount; partition++) {
            assertThat(run.readValues(PaymentSender.OUTPUT, partition))
                    .isEqualTo(computeResults(partition, HISTORY_ROUND_COUNT));
        }
    }

    /** A task that starts late, or again, must not find the end anew. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void endIsFixedBeforeAnyTaskRuns(long seed) {
        sendHistory(seed);
        startPayments(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.startFaults();
        run.scheduler.schedule(15_000, run::stopFaults);
        while (run.readControl().getAgreement() == null) {
            sender.sendRounds(1, 0, 100);
        }
        long latestStartOffset = sender.getPayments(0).size();
        run.getFleet().crashAll(true);
        sender.sendRounds(60, 0.5, 200);
        run.stopFaults();
        sender.waitForResults();

        for (int partition = 0; partition < run.taskCount; partition++) {
            List<String> results = run.readValues(PaymentSender.OUTPUT, partition);
            long startOffset = (long) sender.getPayments(partition).size() - results.size();
            assertThat(startOffset).isBetween((long) HISTORY_ROUND_COUNT, latestStartOffset);
            assertThat(results).isEqualTo(computeResults(partition, startOffset));
        }
    }

    @Test
    void deletedIdsNeedAcceptance() {
        sendHistory(1);
        run.environment.getPartition(PaymentSender.INPUT, 0).deleteBefore(HISTORY_ROUND_COUNT - 10);
        startPayments(StartPosition.END.withLookback(PaymentSender.WINDOW));
        assertThatThrownBy(() -> run.runFor(30_000)).hasStackTraceContaining("--earlier-ids retained");
        assertThat(run.readControl().getAgreement()).isNull();

        sendHistory(1);
        run.environment.getPartition(PaymentSender.INPUT, 0).deleteBefore(HISTORY_ROUND_COUNT - 10);
        startPayments(StartPosition.END.withRetainedLookback(PaymentSender.WINDOW));
        run.runFor(30_000);
        for (int distance : new int[] {10, 11}) {
            sender.sendPayment(0, sender.getPayments(0).get(HISTORY_ROUND_COUNT - distance));
        }
        run.runFor(10_000);
        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .satisfiesExactly(
                        retained -> assertThat(retained).contains("duplicate"),
                        deleted -> assertThat(deleted).contains("accepted"));
    }

    @Test
    void idsInAnotherInputFormatCount() {
        run = new ChangingJobRun(
                1,
                Payments.createApplication(
                        PaymentSender.INPUT,
                        PaymentSender.OUTPUT,
                        PaymentSender.WINDOW,
                        Partitioner.ANY,
                        false,
                        InputFormats.parseList("connect"),
                        StartPosition.END.withLookback(PaymentSender.WINDOW)));
        String value = new TotalsOracle.Payment("merchant", "id", 1, 0).formatValue();
        run.sendRecord(
                PaymentSender.INPUT,
                0,
                Workload.START_TIME_MS,
                "merchant",
                "{\"schema\":{},\"payload\":" + value + "}");
        run.startWorkers();
        run.runFor(30_000);
        run.sendRecord(PaymentSender.INPUT, 0, Workload.START_TIME_MS, "merchant", value);
        run.runFor(10_000);
        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .singleElement()
                .asString()
                .contains("duplicate");
    }

    @Test
    void futureTimestampIsRefused() {
        sendHistory(1);
        startPayments(StartPosition.atTimestamp(
                Instant.ofEpochMilli(run.scheduler.getEpochMs()).plus(Duration.ofDays(1))));
        assertThatThrownBy(() -> run.runFor(30_000)).hasStackTraceContaining("ahead of the brokers' clock");
    }

    @Test
    void recordFromTheFutureDoesNotDecideTheStart() {
        sendHistory(1);
        run.sendRecord(
                PaymentSender.INPUT,
                0,
                run.scheduler.getEpochMs() + Duration.ofDays(1).toMillis(),
                "key",
                "value");
        sender.sendRounds(10, 0, 0);
        startPayments(StartPosition.atTimestamp(Instant.ofEpochMilli(sender.eventTimeMs)));
        assertThatThrownBy(() -> run.runFor(30_000)).hasStackTraceContaining("has a timestamp in the future");
    }

    private static ProducerRecord<byte[], byte[]> createPayment(String id, long timestampMs) {
        String value = new TotalsOracle.Payment("merchant", id, 1, timestampMs).formatValue();
        return new ProducerRecord<>(
                PaymentSender.INPUT, 0, timestampMs, "merchant".getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private void prepareRun(StartPosition start) {
        run = new ChangingJobRun(
                1,
                Payments.createApplication(
                        PaymentSender.INPUT,
                        PaymentSender.OUTPUT,
                        PaymentSender.WINDOW,
                        Partitioner.ANY,
                        false,
                        InputFormats.PLAIN,
                        start));
    }

    private SimulatedTransaction beginPayment(String id, long timestampMs) {
        SimulatedTransaction transaction = run.cluster.beginTransaction();
        transaction.append(createPayment(id, timestampMs));
        return transaction;
    }

    private void assertOnlyResult(String id, String status) {
        run.runFor(30_000);
        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .singleElement()
                .asString()
                .contains(id, status);
    }

    @Test
    void markersAndAbortedRecordsDoNotDecideTheStart() {
        prepareRun(StartPosition.atTimestamp(Instant.ofEpochMilli(Workload.START_TIME_MS)));
        beginPayment("first", Workload.START_TIME_MS - 3).commit();
        run.runFor(1_000);
        beginPayment("aborted", Workload.START_TIME_MS).abort();
        SimulatedTransaction open = beginPayment("open", Workload.START_TIME_MS - 2);
        run.cluster.append(createPayment("last", Workload.START_TIME_MS - 1));
        run.cluster.append(createPayment("timely", Workload.START_TIME_MS));
        run.startWorkers();
        run.runFor(20_000);
        open.commit();

        assertOnlyResult("timely", "accepted");
    }

    /** Neither has a valid timestamp, so the window counts from that of the payment before them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void markerOrRecordFromTheFutureDoesNotShortenTheLookback(boolean isMarker) {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.cluster.append(createPayment("expired", Workload.START_TIME_MS - 600_000));
        if (isMarker) {
            beginPayment("retried", Workload.START_TIME_MS).commit();
        } else {
            run.cluster.append(createPayment("retried", Workload.START_TIME_MS));
            run.cluster.append(createPayment("future", 2 * Workload.START_TIME_MS));
        }
        run.runFor(1_000);
        run.startWorkers();
        run.runFor(30_000);
        run.cluster.append(createPayment("retried", Workload.START_TIME_MS));

        assertOnlyResult("retried", "duplicate");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_800_000_000})
    void idsWithInvalidTimestampsCount(long timestampMs) {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.cluster.append(createPayment("retried", timestampMs));
        run.cluster.append(createPayment("late", Workload.START_TIME_MS));
        run.cluster.append(createPayment("corrected", run.scheduler.getEpochMs()));
        run.startWorkers();
        run.runFor(30_000);
        run.cluster.append(createPayment("retried", run.scheduler.getEpochMs()));

        assertOnlyResult("retried", "duplicate");
    }

    @Test
    void invalidTimestampsDoNotShowThatDeletedRecordsHaveExpired() {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.cluster.append(createPayment("deleted", 1));
        run.cluster.append(createPayment("retained", 2));
        run.cluster.append(createPayment("corrected", run.scheduler.getEpochMs()));
        run.environment.getPartition(PaymentSender.INPUT, 0).deleteBefore(1);
        run.startWorkers();

        assertThatThrownBy(() -> run.runFor(30_000))
                .hasStackTraceContaining("has the timestamp 2")
                .hasStackTraceContaining("--earlier-ids retained");
    }

    /** The window is 60 s, so the ID has expired 61 s after its first payment. */
    @Test
    void retryAtTheBeginningOfTheLookbackDoesNotRenewItsId() {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS));
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS + 50_000));
        run.cluster.append(createPayment("other", Workload.START_TIME_MS + 100_000));
        run.startWorkers();
        run.runFor(30_000);
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS + 100_000));

        assertOnlyResult("reused", "accepted");
    }

    /** The retry has its payment's timestamp, which is below that of the lookback's first record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryInAnAddedPartitionFollowsTheLookback(boolean growsBeforeTheStart) {
        run = new ChangingJobRun(
                1,
                PaymentSender.createApplication(StartPosition.END.withLookback(PaymentSender.WINDOW)),
                scenario -> scenario.taskCount() == 1);
        run.cluster.append(createPayment("other", Workload.START_TIME_MS + 2_000));
        run.cluster.append(createPayment("retried", Workload.START_TIME_MS));
        if (growsBeforeTheStart) {
            run.cluster.addPartition(PaymentSender.INPUT);
        }
        run.startWorkers();
        while (run.readControl().getInputStarts().findResolvedStart(PaymentSender.INPUT) == null) {
            run.runFor(1);
        }
        if (!growsBeforeTheStart) {
            run.cluster.addPartition(PaymentSender.INPUT);
        }
        String retry = new TotalsOracle.Payment("merchant", "retried", 1, Workload.START_TIME_MS).formatValue();
        run.sendRecord(PaymentSender.INPUT, 1, Workload.START_TIME_MS, "merchant", retry);

        assertOnlyResult("retried", "duplicate");
    }

    /** The lookup fails for the start's timestamp alone, or also for that of the last record. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void emptyTimestampLookupSkipsNoPayment(long segmentLeadMs) {
        prepareRun(StartPosition.atTimestamp(Instant.ofEpochMilli(Workload.START_TIME_MS)));
        run.cluster.append(createPayment("earlier", Workload.START_TIME_MS - 1));
        run.cluster.append(createPayment("later", Workload.START_TIME_MS + 1));
        run.environment.getPartition(PaymentSender.INPUT, 0).failLookupsUpTo(Workload.START_TIME_MS + segmentLeadMs);
        run.startWorkers();

        assertOnlyResult("later", "accepted");
    }

    @Test
    void emptyTimestampLookupDoesNotShortenTheLookback() {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        run.cluster.append(createPayment("expired", Workload.START_TIME_MS - 200_000));
        run.cluster.append(createPayment("retried", Workload.START_TIME_MS));
        run.environment.getPartition(PaymentSender.INPUT, 0).failLookupsUpTo(Workload.START_TIME_MS - 1);
        run.startWorkers();
        run.runFor(30_000);
        run.cluster.append(createPayment("retried", Workload.START_TIME_MS));

        assertOnlyResult("retried", "duplicate");
    }

    @Test
    void merchantThatHasMovedWithinTheLookbackNeedsAcceptance() {
        run = new ChangingJobRun(1, createMurmur2Payments(StartPosition.END.withLookback(PaymentSender.WINDOW)));
        int task = Partitioner.MURMUR2.selectPartition("merchant".getBytes(UTF_8), run.taskCount);
        int formerTask = (task + 1) % run.taskCount;
        String payment = new TotalsOracle.Payment("merchant", "id", 1, 0).formatValue();
        run.sendRecord(PaymentSender.INPUT, formerTask, Workload.START_TIME_MS, "merchant", payment);
        run.startWorkers();
        run.runFor(30_000);

        assertThat(run.getFleet().listProcesses())
                .flatMap(process -> process.getStatus().report().copies())
                .filteredOn(copy -> copy.phase() == PhaseName.HALTED)
                .singleElement()
                .asString()
                .contains("--earlier-ids retained", "task.count");

        run.deploy(createMurmur2Payments(StartPosition.END.withRetainedLookback(PaymentSender.WINDOW)), () -> {});
        run.sendRecord(PaymentSender.INPUT, formerTask, Workload.START_TIME_MS, "merchant", "invalid");
        run.waitUntil(
                "the next result",
                () -> !run.readValues(PaymentSender.OUTPUT, formerTask).isEmpty());
    }

    private static Application createMurmur2Payments(StartPosition start) {
        return Payments.createApplication(
                PaymentSender.INPUT,
                PaymentSender.OUTPUT,
                PaymentSender.WINDOW,
                Partitioner.MURMUR2,
                false,
                InputFormats.PLAIN,
                start);
    }

    @Test
    void deletionInTheExtensionHaltsNoTask() {
        deleteOnceTheStartIsFixed(3);
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS + 100_000));
        assertOnlyResult("reused", "accepted");
    }

    @Test
    void deletionInTheLookbackHaltsItsTask() {
        deleteOnceTheStartIsFixed(11);

        assertThat(run.readControl().getTask(0).halt()).isNotNull();
    }

    /** The extension has the offsets 0 to 9, and the lookback the next two. Its first record is a retry of offset 9. */
    private void deleteOnceTheStartIsFixed(long logStartOffset) {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        for (int index = 0; index < 9; index++) {
            run.cluster.append(createPayment("old-" + index, Workload.START_TIME_MS));
        }
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS));
        run.cluster.append(createPayment("reused", Workload.START_TIME_MS + 50_000));
        run.cluster.append(createPayment("other", Workload.START_TIME_MS + 100_000));
        run.startWorkers();
        while (run.readControl().getInputStarts().findResolvedStart(PaymentSender.INPUT) == null) {
            run.runFor(1);
        }
        run.environment.getPartition(PaymentSender.INPUT, 0).deleteBefore(logStartOffset);
        run.runFor(30_000);
    }

    @Test
    void idThatWasAcceptedAgainInTheLookbackCounts() {
        sendRecurringId(0, 50, 70, 100, 120);

        assertOnlyResult("reused", "duplicate");
    }

    /** Every second record is accepted, which only the first one shows. */
    @Test
    @KnownBug("accepted")
    void idThatRecursForOverTwoWindowsKeepsItsPhase() {
        sendRecurringId(0, 40, 80, 120, 160, 200, 240, 280);

        assertOnlyResult("reused", "duplicate");
    }

    /** The last record follows the start. */
    private void sendRecurringId(int... seconds) {
        prepareRun(StartPosition.END.withLookback(PaymentSender.WINDOW));
        for (int index = 0; index < seconds.length; index++) {
            if (index == seconds.length - 1) {
                run.startWorkers();
                run.runFor(30_000);
            }
            run.cluster.append(createPayment("reused", Workload.START_TIME_MS + 1_000L * seconds[index]));
        }
    }

    @Test
    void misroutedPaymentsBeforeTheLookbackHaltNoTask() {
        run = new ChangingJobRun(
                1,
                Payments.createApplication(
                        PaymentSender.INPUT,
                        PaymentSender.OUTPUT,
                        PaymentSender.WINDOW,
                        Partitioner.LEARNED,
                        false,
                        InputFormats.PLAIN,
                        StartPosition.END.withLookback(PaymentSender.WINDOW)));
        assertThat(run.taskCount).isGreaterThan(1);
        for (int index = 0; index < 50; index++) {
            String value = new TotalsOracle.Payment("m" + index, "id", 1, 0).formatValue();
            run.sendRecord(PaymentSender.INPUT, 0, Workload.START_TIME_MS, "m" + index, value);
        }
        run.sendRecord(PaymentSender.INPUT, 0, Workload.START_TIME_MS + 100_000, "m", "invalid");
        run.startWorkers();
        run.runFor(30_000);
        run.sendRecord(PaymentSender.INPUT, 0, Workload.START_TIME_MS + 100_000, "m", "invalid");

        assertOnlyResult("offset", "rejected");
    }

    private static ApplicationBuilder defineCopier() {
        return Application.builder()
                .addOutput(COPIES, Partitioning.SAME_AS_INPUT)
                .addInput(FIRST, Processors.forward(COPIES));
    }

    private void sendToBothInputs(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int partition = 0; partition < run.taskCount; partition++) {
                for (String topic : List.of("first", "second")) {
                    long offset = run.getEndOffset(topic, partition);
                    run.sendRecord(topic, partition, Workload.START_TIME_MS + offset, "key", topic + offset);
                }
            }
            run.runFor(200);
        }
    }

    private void assertCopies(String topic, long startOffset) {
        for (int task = 0; task < run.taskCount; task++) {
            int partition = task;
            long endOffset = run.getEndOffset(topic, partition);
            run.waitUntil(
                    "the copies of " + topic,
                    () -> run.readValues("copies", partition).contains(topic + (endOffset - 1)));
            assertThat(run.readValues("copies", partition).stream().filter(value -> value.startsWith(topic)))
                    .containsExactlyElementsOf(LongStream.range(startOffset, endOffset)
                            .mapToObj(offset -> topic + offset)
                            .toList());
        }
    }

    private static Application addSecondInput(StartPosition start) {
        return defineCopier()
                .addInput(SECOND, Processors.forward(COPIES))
                .startAt(start)
                .build();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void addedInputStartsAtItsTimestampInARollingDeployment(long seed) {
        run = new ChangingJobRun(seed, addSecondInput(StartPosition.OLDEST));
        run.setApplication(defineCopier().build());
        run.startWorkers();
        run.waitUntil("the first definition", () -> run.readControl().getAgreement() != null);
        run.startFaults();
        sendToBothInputs(20);
        run.deploy(
                addSecondInput(StartPosition.atTimestamp(Instant.ofEpochMilli(Workload.START_TIME_MS + 7))),
                () -> sendToBothInputs(10));
        run.stopFaults();
        run.removeAbsentWorkers();

        assertCopies("second", 7);
        assertCopies("first", 0);
    }

    @Test
    void startOfARolledBackCanaryDoesNotApplyToALaterDeployment() {
        run = new ChangingJobRun(1, addSecondInput(StartPosition.OLDEST), scenario -> scenario.workerCount() == 3);
        run.setApplication(defineCopier().build());
        run.startWorkers();
        sendToBothInputs(100);
        for (Application version :
                List.of(addSecondInput(StartPosition.END), defineCopier().build())) {
            run.setApplication(version);
            run.getFleet().machines().get(0).crash(false);
            sendToBothInputs(100);
        }
        run.deploy(addSecondInput(StartPosition.OLDEST), () -> sendToBothInputs(10));

        assertCopies("second", 0);
    }

    @Test
    void startHasNoEffectOnAnInputThatIsAlreadyRead() {
        run = new ChangingJobRun(1, addSecondInput(StartPosition.OLDEST));
        run.startWorkers();
        run.waitUntil("the first definition", () -> run.readControl().getAgreement() != null);
        run.getFleet().crashAll(false);
        run.setApplication(addSecondInput(StartPosition.END));
        sendToBothInputs(20);

        assertCopies("second", 0);
    }
}
