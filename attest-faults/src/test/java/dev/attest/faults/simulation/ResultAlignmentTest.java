package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.execution.HandoverState;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.log.ProducerRecords;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Total;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Diagnosis;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The changelog, the output and the input end at different positions. The payments model checks every result. */
class ResultAlignmentTest extends RecoveryTestBase {
    private static final String OUTPUT = "totals";
    private static final ResultPolicy MATCH = new ResultPolicy(false, false, true);

    /** Every committed payment of each incarnation of the input, by its index. */
    private final SortedMap<Integer, ConsumerRecord<byte[], byte[]>> payments = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({"40,70,false", "40,70,true", "40,100,false", "40,100,true", "70,40,false", "70,40,true"})
    void lostCommitsLeaveOneResultForEachInput(int changelogPercent, int outputPercent, boolean reseeds) {
        loseTail(getChangelog(), changelogPercent);
        loseTail(OUTPUT, outputPercent);
        machine.setEnabled(true);
        stopWorker();

        if (reseeds) {
            runAction(RecoveryTestBase::reseedTask);
        }
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    @Test
    void outputThatLostMoreThanTheInputGetsItsResultsAgain() {
        loseTail(input, 70);
        loseTail(OUTPUT, 40);
        machine.setEnabled(true);
        stopWorker();

        for (int attempt = 0; attempt < 2; attempt++) {
            runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), false, ResultPolicy.EXACT));
        }
        runAction(RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    @Test
    void reseedFromADiskThatTheLogContinuesKeepsTheCommitsForARewind() {
        loseTail(OUTPUT, 40);
        loseCommits(90);

        for (int attempt = 0; attempt < 2; attempt++) {
            runAction(olderDisk, RecoveryTestBase::reseedTask);
        }
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void laggingMirrorSurvivesCommandsOutOfOrderAndCrashes(int seed) {
        Random random = new Random(seed);
        if (seed % 2 == 0) {
            commitHandover(new HandoverState(
                    0, readDiskCommit().progress().positions().get(input).offset() / 4, true));
        }
        mirrorTopics(seed % 3 == 0 ? 100 : random.nextInt(60, 100), seed % 4 == 1 ? 100 : random.nextInt(50, 100), 100);
        int offset = readTopic(OUTPUT).size();
        StateDisk disk = seed < 6 ? olderDisk : machine.getDisk();
        List<Consumer<DamagedLog>> steps = List.of(
                Repin::replaceIdentity,
                RecoveryTestBase::reseedTask,
                RecoveryTestBase::setCopiesAside,
                moveInput(offset));

        for (int step = 0; step < steps.size(); step++) {
            List<Consumer<DamagedLog>> others = new ArrayList<>(steps);
            others.addAll(List.of(RecoveryTestBase::resumeTask, moveInput(1)));
            for (int count = 0; count < 2; count++) {
                Consumer<DamagedLog> other = others.get(random.nextInt(others.size()));
                var unused = catchThrowableOfType(IllegalStateException.class, () -> runWithCrashes(disk, other));
            }
            runWithCrashes(disk, steps.get(step));
        }
        runAction(RecoveryTestBase::setCopiesAside);
        runWithCrashes(disk, RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    @Test
    void mirrorRefusesOffsetsThatSkipOrRepeatResults() {
        mirrorAndReseed(machine.getDisk(), 100, 80, 100);
        int offset = readTopic(OUTPUT).size();

        assertThatThrownBy(() -> runAction(moveInput(offset + 1))).hasMessageContaining("have no results");
        assertThatThrownBy(() -> runAction(moveInput(offset - 1))).hasMessageContaining("is already in the state");
    }

    @Test
    void mirrorRefusesToKeepOffsetsThatHaveChanged() {
        mirrorAndReseed(olderDisk, 10, 50, 100);

        assertThatThrownBy(() ->
                        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), true, ResultPolicy.EXACT)))
                .hasMessageContaining("have changed");
    }

    @Test
    void mirrorWhoseInputLacksPaymentsWithResultsNeedsAStateThatHasThem() {
        var records = readTopic(input);
        boolean endsWithPayment = records.get(records.size() - 1).offset() + 1
                == environment
                        .cluster()
                        .getPartition(new TopicPartition(input, 0))
                        .getOffsets()
                        .end();
        mirrorAndReseed(olderDisk, 10, 100, 90);
        Consumer<DamagedLog> move = moveInput(readTopic(input).size());

        assertThatThrownBy(() -> runAction(move)).hasMessageContaining("Reseed from a newer disk");

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        if (endsWithPayment) {
            runAction(move);
        } else {
            // Without that input, nothing shows that only a transaction marker follows the last result's payment.
            assertThatThrownBy(() -> runAction(move)).hasMessageContaining("can be ahead of its results");
            runAction(log -> MoveInput.movePositions(
                    log,
                    PARTITIONS,
                    Map.of(input, (long) readTopic(input).size()),
                    false,
                    new ResultPolicy(false, false, true)));
        }
        runAction(RecoveryTestBase::resumeTask);
        runAndCheckResults();
    }

    @Test
    void stateAheadOfResultsWhoseInputTheMirrorLacksNeedsAcceptance() {
        mirrorAndReseed(machine.getDisk(), 10, 90, 50);

        assertThatThrownBy(() -> runAction(moveInput(readTopic(input).size())))
                .hasMessageContaining("can be ahead of its results");
    }

    /** The state has payments of which the mirror has neither the record nor the result. */
    @Test
    void stateAheadOfAMirrorWhoseInputAndOutputEndTogetherIsRewound() {
        mirrorAndReseed(machine.getDisk(), 100, 80, 80);
        payments.keySet()
                .retainAll(readTopic(input).stream()
                        .map(ResultAlignmentTest::getIndex)
                        .toList());

        runAction(moveInput(readTopic(input).size()));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    @Test
    void stateAheadOfAMirrorWhoseInputAndOutputEndTogetherNeedsAcceptanceWithoutAnEarlierState() {
        mirrorAndReseed(machine.getDisk(), 0, 80, 80);

        assertThatThrownBy(() -> runAction(moveInput(readTopic(input).size())))
                .hasMessageContainingAll("its state is ahead of its results", "only transaction markers");
    }

    @Test
    void trailingOutputWithoutAnEarlierStateNeedsAcceptance() {
        mirrorAndReseed(machine.getDisk(), 0, 80, 100);
        long inputEnd = readTopic(input).size();

        assertThatThrownBy(() -> runAction(moveInput(readTopic(OUTPUT).size())))
                .hasMessageContaining("cannot rebuild an earlier state");

        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, inputEnd), false, SKIP));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void moveWithinAnIntactInputNeedsAcceptance() {
        producer.appendToAll();
        publishHalt();

        assertThatThrownBy(() -> runAction(moveInput(0))).hasMessageContaining("--repeat-results");
        assertThatThrownBy(() -> runAction(moveInput(
                        environment.getPartition(input, 0).getOffsets().end())))
                .hasMessageContaining("--skip-results");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitsWithoutReadableResultsNeedConfirmation(boolean losesAllCommits) {
        if (losesAllCommits) {
            deleteChangelogRecords();
        } else {
            loseTail(getChangelog(), 50);
        }
        SimulatedPartition output = environment.getPartition(OUTPUT, 0);
        output.deleteBefore(output.getOffsets().end());
        machine.setEnabled(true);
        stopWorker();
        runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("--results-match");

        runAction(RecoveryTestBase::setCopiesAside);
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, true)));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void mirrorWithoutTheControlTopicKeepsTheDiskUntilItIsReseeded() {
        mirrorTopics(100, 100, 100);
        environment.getTopics().managed().forEach(this::recreateTopic);
        recreateTopic(environment.getTopics().getControl().topic());
        List<Path> files = machine.getDisk().device().listFiles();

        runAction(RecoveryTestBase::setCopiesAside);
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::setCopiesAside);
        assertThat(machine.getDisk().device().listFiles()).isEqualTo(files);
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("Reseed it first");

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(moveInput(readTopic(OUTPUT).size()));
        runAction(RecoveryTestBase::resumeTask);
        runAndCheckResults();
    }

    @Test
    void replayOfAPaymentWhoseIdWasImportedLaterIsExact() {
        var payment = readTopic(input).stream()
                .filter(record -> PaymentResults.parsePaymentId(record.value()) != null)
                .reduce((first, second) -> second)
                .orElseThrow();
        loseCommits(50);
        ImportBatch batch = new ImportBatch();
        batch.addId(
                payment.key(), PaymentResults.parsePaymentId(payment.value()).getBytes(StandardCharsets.UTF_8), 0);
        appendImport(null, batch);

        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        runAndCheckResults();
    }

    @Test
    void replayOfATimestampThatWasTooFarAheadHalts() {
        var payment = readTopic(input).get(0);
        long streamTimeMs = readDiskCommit().progress().streamTimeMs();
        for (long timestampMs : new long[] {streamTimeMs, scheduler.getEpochMs() + 3_660_000}) {
            environment
                    .cluster()
                    .append(new ProducerRecord<>(
                            input, 0, timestampMs, payment.key(), payment.value(), payment.headers()));
        }
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        assertThat(readTopic(OUTPUT).size()).isEqualTo(readTopic(input).size());
        runFor(120_000);
        loseCommits(50);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        // A worker whose clock is days slow would wait at that timestamp instead of replaying it.
        machine.setOnNextStart(process -> process.getClock().setEpochOffsetMs(0));

        assertThat(countResultsOfOneMoreInput()).isZero();
        assertThat(readLastHaltReason()).contains("another status");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayWithALongerWindowHaltsAndIsRepeatedWithTheFormerOne(boolean isMirror) {
        acceptExpiredIds();
        if (isMirror) {
            mirrorAndReseed(olderDisk, 50, 100, 100);
            runAction(moveInput(readTopic(OUTPUT).size()));
        } else {
            loseCommits(20);
        }
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        var workload = (PaymentsWorkload) environment.workload();
        workload.setWindowFactor(100);

        assertThat(countResultsOfOneMoreInput()).isZero();
        assertThat(readLastHaltReason()).contains("another status");

        stopWorker();
        runAction(Repin::unpinWindows);
        workload.setWindowFactor(1);
        machine.setEnabled(true);
        runFor(30_000);
        runWithCrashes(olderDisk, RecoveryTestBase::resumeTask);
        runAndCheckResults();
    }

    @Test
    void mirrorRefusesImportOffsetsThatContradictTheProcessedMarker() {
        // The outcome for a state that has passed a transaction marker depends on its earlier commits.
        producer.appendToAll();
        appendImportOfThreeBatches();
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        assertThat(readDiskCommit().progress().positions().get(getImportTopic()).offset())
                .isEqualTo(5);
        appendImportOfThreeBatches();
        environment.getPartition(getImportTopic(), 0).deleteBefore(2);
        mirrorTopic(getImportTopic(), 100);
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        LongConsumer move = offset -> runAction(log ->
                MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), offset), false, ResultPolicy.EXACT));

        for (long offset : new long[] {0, 1, 2, 4, 5, 8}) {
            assertThatThrownBy(() -> move.accept(offset), "offset %d", offset)
                    .hasMessageContaining("skip or repeat imported rows");
        }
        // The mirror lacks the processed import's first marker, so its records could also be those of a later import.
        assertThatThrownBy(() -> move.accept(3)).hasMessageContaining("--results-match");
        runAction(log -> MoveInput.movePositions(
                log, PARTITIONS, Map.of(getImportTopic(), 3L), false, new ResultPolicy(false, false, true)));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(moveInput(readTopic(OUTPUT).size()));
        runAction(RecoveryTestBase::resumeTask);
        runAndCheckResults();
    }

    @Test
    void mirrorRefusesTheFormerImportOffsetAfterAnotherMarker() {
        appendImportOfThreeBatches();
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        appendImportOfThreeBatches();
        // The mirror has only the unread import, at the offsets 0 to 4.
        environment.getPartition(getImportTopic(), 0).deleteBefore(5);
        mirrorTopic(getImportTopic(), 100);
        assertThat(readTopic(getImportTopic())).hasSize(5);
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);

        Throwable refusal = catchThrowable(() -> runAction(log ->
                MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), 5L), false, ResultPolicy.EXACT)));

        assertThat(refusal).as("refusal of the former import offset").isNotNull();
        assertThat(refusal).hasMessageContaining("skip or repeat imported rows");
    }

    /** Each import has three records and the same ID. The task has processed two of four imports. */
    @ParameterizedTest
    @CsvSource({"0,6", "2,4", "3,3"})
    void mirrorAcceptsOnlyTheImportOffsetThatTheOpeningMarkerProves(int shift, long expectedOffset) {
        for (int index = 0; index < 4; index++) {
            if (index == 2) {
                machine.setEnabled(true);
                runFor(20_000);
                stopWorker();
            }
            appendImport(ImportMarker.createOpening(1, index).encodeKey(), new ImportBatch());
            appendImport(null, new ImportBatch());
            appendImport(ImportMarker.createClosing(1).encodeKey(), new ImportBatch());
        }
        environment.getPartition(getImportTopic(), 0).deleteBefore(shift);
        mirrorTopic(getImportTopic(), 100);
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        LongConsumer move = offset -> runAction(log ->
                MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), offset), false, ResultPolicy.EXACT));

        LongStream.rangeClosed(0, 12 - shift)
                .filter(offset -> offset != expectedOffset)
                .forEach(offset -> assertThatThrownBy(() -> move.accept(offset), "offset %d", offset)
                        .hasMessageContaining("skip or repeat imported rows"));
        move.accept(expectedOffset);
    }

    @Test
    void rewindOnAMirrorReadsALaterImportAgain() {
        byte[] merchant = "imported".getBytes(StandardCharsets.UTF_8);
        ImportBatch batch = new ImportBatch();
        batch.addTotal(merchant, "EUR".getBytes(StandardCharsets.UTF_8), new Total(1_000, 1));
        appendImport(ImportMarker.createOpening(1, 0).encodeKey(), new ImportBatch());
        appendImport(null, batch);
        appendImport(ImportMarker.createClosing(1).encodeKey(), new ImportBatch());
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        mirrorTopic(getImportTopic(), 100);
        mirrorAndReseed(machine.getDisk(), 70, 80, 100);
        Consumer<DamagedLog> move = moveInput(readTopic(OUTPUT).size());

        assertThatThrownBy(() -> runAction(move)).hasMessageContaining("move the import topic first");
        runAction(log ->
                MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), 3L), false, ResultPolicy.EXACT));
        runAction(move);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        runAndCheckResults();

        int resultCount = readTopic(OUTPUT).size();
        byte[] payment =
                "{\"payment_id\":\"a\",\"amount_minor\":1,\"currency\":\"EUR\"}".getBytes(StandardCharsets.UTF_8);
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        input, 0, readDiskCommit().progress().streamTimeMs(), merchant, payment));
        runFor(5_000);
        assertThat(parseTotal(readTopic(OUTPUT).get(resultCount)))
                .isEqualTo("\"total_minor\":1001,\"payment_count\":2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mirrorOfAnOutputWithAppendTimesIsRewound(boolean isMatchConfirmed) {
        var originalResults = readTopic(OUTPUT);
        mirrorTopic(OUTPUT, 100, timestampMs -> scheduler.getEpochMs());
        mirrorAndReseed(machine.getDisk(), 70, 80, 100);
        long offset = readTopic(OUTPUT).size();

        assertThatThrownBy(() -> runAction(moveInput(offset + 1))).hasMessageContaining("have no results");
        assertThatThrownBy(() -> runAction(moveInput(0))).hasMessageContaining("is already in the state");
        runAction(log -> MoveInput.movePositions(
                log, PARTITIONS, Map.of(input, offset), false, new ResultPolicy(false, false, isMatchConfirmed)));
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        var results = new ArrayList<>(runUnderLoad());
        // The model expects the timestamps of the input.
        IntStream.range(0, (int) offset).forEach(index -> results.set(index, originalResults.get(index)));
        checkResults(results);
    }

    @Test
    void mirrorRefusesAnOffsetAfterPaymentsThatWereSentAgain() {
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        readTopic(input)
                .forEach(record -> environment
                        .cluster()
                        .append(new ProducerRecord<>(input, 0, scheduler.getEpochMs(), record.key(), record.value())));

        assertThatThrownBy(() -> runAction(moveInput(readTopic(input).size()))).hasMessageContaining("have no results");
    }

    @Test
    void mirrorWhoseOutputStartsAfterTheStateRefusesTheReplay() {
        var results = readTopic(OUTPUT);
        environment
                .getPartition(OUTPUT, 0)
                .deleteBefore(results.get(results.size() - 5).offset());
        mirrorAndReseed(olderDisk, 10, 100, 100);

        assertThatThrownBy(() -> runAction(moveInput(results.size()))).hasMessageContaining("Reseed from a newer disk");
    }

    @Test
    void mirrorThatHasRepeatedRecordsAfterTheStateRefusesTheReplay() {
        mirrorAndReseed(olderDisk, 10, 100, 100);
        for (String topic : List.of(input, OUTPUT)) {
            var records = readTopic(topic);
            records.subList(records.size() - 40, records.size())
                    .forEach(record -> environment
                            .cluster()
                            .append(new ProducerRecord<>(
                                    topic, 0, Math.max(0, record.timestamp()), record.key(), record.value())));
        }

        assertThatThrownBy(() -> runAction(moveInput(readTopic(input).size())))
                .hasMessageContaining("Reseed from a newer disk");
    }

    @Test
    void secondMirrorReplaysNoResultOfTheFirstCluster() {
        for (int count = 0; count < 2; count++) {
            mirrorAndReseed(machine.getDisk(), 100, 100, 100);
            runAction(RecoveryTestBase::setCopiesAside);
            runAction(moveInput(readTopic(OUTPUT).size()));
            runAction(RecoveryTestBase::resumeTask);
            machine.setEnabled(true);
            runFor(20_000);
            stopWorker();
        }

        runAndCheckResults();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mirrorWhoseOutputEndsBeforeTheTakeoverNeedsAcceptance(boolean hasLaterPayments) {
        commitTakeover();
        if (hasLaterPayments) {
            assertThat(countResultsOfOneMoreInput()).isOne();
        }
        machine.setEnabled(true);
        stopWorker();
        mirrorAndReseed(machine.getDisk(), 100, 80, 100);

        assertThatThrownBy(() -> runAction(moveInput(readTopic(OUTPUT).size())))
                .hasMessageContaining("before its takeover");
        skipMissingResults();
    }

    @Test
    void mirrorWithoutAResultAfterTheTakeoverNeedsConfirmation() {
        commitTakeover();
        machine.setEnabled(true);
        stopWorker();
        mirrorAndReseed(machine.getDisk(), 100, 0, 100);

        assertThatThrownBy(() -> runAction(moveInput(0))).hasMessageContaining("no result that locates them");
    }

    @Test
    void outputThatLostResultsBeforeTheTakeoverNeedsAcceptance() {
        commitTakeover();
        loseTail(OUTPUT, 80);
        publishHalt();
        runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("before its takeover");
        runAction(log -> Resume.clearHalts(log, PARTITIONS, SKIP));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondMirrorThatEndsBeforeTheFirstFailoverNeedsAcceptance(boolean hasExpiredRecords) {
        if (hasExpiredRecords) {
            int index = readTopic(OUTPUT).size() * 3 / 4;
            for (String topic : List.of(input, OUTPUT)) {
                environment
                        .getPartition(topic, 0)
                        .deleteBefore(readTopic(topic).get(index).offset());
            }
        }
        completeFailover();
        mirrorAndReseed(machine.getDisk(), 100, 95, 100);

        assertThatThrownBy(() -> runAction(moveInput(readTopic(OUTPUT).size())))
                .hasMessageContaining("lacks the last result before the previous move");
        skipMissingResults();
    }

    @Test
    void secondMirrorWhoseFormerResultsHaveExpiredNeedsNoOption() {
        failOverAgainAfterExpiry(/* isOldestResultLate= */ false);
    }

    @Test
    @KnownBug("Pass --results-match instead if retention has deleted that result")
    void secondMirrorThatStartsWithALatePaymentNeedsNoOption() {
        failOverAgainAfterExpiry(/* isOldestResultLate= */ true);
    }

    private void failOverAgainAfterExpiry(boolean isOldestResultLate) {
        completeFailover();
        int formerCount = readTopic(OUTPUT).size();
        long formerTimeMs = producer.getLastEventTimeMs();
        int resultCount = runUnderLoad().size() + 1;
        // A mirror cannot show that a state is only a transaction marker ahead of its results.
        producer.appendToAll();
        stopWorker();
        long startOffset = readTopic(OUTPUT).stream()
                .skip((formerCount + resultCount) / 2)
                .filter(result -> (result.timestamp() <= formerTimeMs) == isOldestResultLate)
                .findFirst()
                .orElseThrow()
                .offset();
        environment.getPartition(OUTPUT, 0).deleteBefore(startOffset);
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);

        runAction(RecoveryTestBase::setCopiesAside);
        runAction(moveInput(resultCount));
        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void rewindKeepsAnImportThatTheMirrorLacks() {
        int resultCount = 0;
        for (int importId = 1; importId <= 2; importId++) {
            resultCount = readTopic(OUTPUT).size();
            assertThat(countResultsOfOneMoreInput()).isOne();
            appendImport(ImportMarker.createOpening(importId, 0).encodeKey(), new ImportBatch());
            appendImport(null, new ImportBatch());
            appendImport(ImportMarker.createClosing(importId).encodeKey(), new ImportBatch());
            runFor(5_000);
            assertThat(countResultsOfOneMoreInput()).isOne();
        }
        stopWorker();
        environment
                .getPartition(OUTPUT, 0)
                .loseTail(readTopic(OUTPUT).get(resultCount).offset());
        mirrorTopic(getImportTopic(), 50);
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(getImportTopic(), 3L), false, MATCH));

        assertThatThrownBy(() -> runAction(moveInput(readTopic(OUTPUT).size())))
                .hasMessageContaining("would remove an import");
        skipMissingResults();
    }

    /** What the task's input has at the offset that another application's result names. */
    enum ForeignOffset {
        NO_RECORD,
        OTHER_RECORD,
        DELETED,
        BEYOND_END
    }

    @ParameterizedTest
    @EnumSource
    void resultOfAnotherApplicationCausesNoRewind(ForeignOffset kind) {
        loseCommits(50);
        List<Long> offsets =
                readTopic(input).stream().map(ConsumerRecord::offset).toList();
        long offset = switch (kind) {
            case NO_RECORD ->
                LongStream.iterate(0, next -> next + 1)
                        .filter(next -> !offsets.contains(next))
                        .findFirst()
                        .orElseThrow();
            case OTHER_RECORD, DELETED -> offsets.get(0);
            case BEYOND_END -> 1_000_000;
        };
        if (kind == ForeignOffset.DELETED) {
            environment.getPartition(input, 0).deleteBefore(offset + 1);
        }
        String result = "{\"status\":\"accepted\",\"payment_id\":\"other\",\"currency\":\"EUR\",\"total_minor\":1,"
                + "\"payment_count\":1,\"partition\":0,\"offset\":" + offset + "}";
        environment
                .cluster()
                .append(new ProducerRecord<>(OUTPUT, 0, new byte[1], result.getBytes(StandardCharsets.UTF_8)));
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("another application");
        runAction(log -> Resume.clearHalts(log, PARTITIONS, MATCH));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    private void commitTakeover() {
        commitHandover(new HandoverState(
                0, readDiskCommit().progress().positions().get(input).offset(), true));
    }

    private void completeFailover() {
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(moveInput(readTopic(OUTPUT).size()));
        runAction(RecoveryTestBase::resumeTask);
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
    }

    /** Continues on a mirror whose whole input is in the state. {@code --skip-results} must process no record again. */
    private void skipMissingResults() {
        LongConsumer move = offset ->
                runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, offset), false, SKIP));
        assertThatThrownBy(() -> move.accept(readTopic(OUTPUT).size())).hasMessageContaining("count as a duplicate");
        move.accept(readTopic(input).size());
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void mirrorRefusesTheFirstOffsetIfLaterRecordsHaveResults() {
        environment
                .getPartition(OUTPUT, 0)
                .deleteBefore(readTopic(OUTPUT).get(500).offset());
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);

        assertThatThrownBy(() -> runAction(moveInput(0))).hasMessageContaining("is already in the state");
    }

    @Test
    void reseedThatEndsAfterItsCommitIsCompletedWithoutTheDisk() {
        mirrorAndReseed(machine.getDisk(), 100, 100, 100);
        ControlRecord.Halt halt = readPublishedHalt();
        var append = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(halt.withRecovery(halt.recovery().withNotes(List.of(), List.of(HaltNote.RESEEDED))));
        assertThat(scheduler.runUntil(append::isDone, 1_000)).isTrue();
        Consumer<DamagedLog> move = moveInput(readTopic(OUTPUT).size());
        assertThatThrownBy(() -> runAction(move)).hasMessageContaining("Reseed it first");

        runAction(StateDisk.createEmpty(2), RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(move);
        runAction(RecoveryTestBase::resumeTask);

        runAndCheckResults();
    }

    @Test
    void resultsOfAFormerInputDoNotBlockALaterReseed() {
        recreateTopic(input);
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::resumeTask);
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
        recreateTopic(getChangelog());
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void importDuringTheReplayChangesNoDecidedPayment() {
        var results = readTopic(OUTPUT);
        int index = IntStream.range(0, results.size())
                .filter(candidate ->
                        new String(results.get(candidate).value(), StandardCharsets.UTF_8).contains("\"accepted\""))
                .max()
                .orElseThrow();
        var payment = readTopic(input).get(index);
        long streamTimeMs = readDiskCommit().progress().streamTimeMs();
        loseCommits(50);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);

        ImportBatch batch = new ImportBatch();
        batch.addId(
                payment.key(),
                PaymentResults.parsePaymentId(payment.value()).getBytes(StandardCharsets.UTF_8),
                streamTimeMs);
        appendImport(ImportMarker.createOpening(1, streamTimeMs).encodeKey(), new ImportBatch());
        appendImport(null, batch);
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        input, 0, streamTimeMs, payment.key(), payment.value(), payment.headers()));
        machine.setEnabled(true);
        runFor(30_000);

        assertThat(parseTotal(readTopic(OUTPUT).get(results.size())))
                .as("the total after the replay")
                .isEqualTo(parseTotal(results.get(index)));
    }

    private static String parseTotal(ConsumerRecord<byte[], byte[]> result) {
        return new String(result.value(), StandardCharsets.UTF_8).replaceAll(".*(\"total_minor.*),\"partition.*", "$1");
    }

    private void appendImportOfThreeBatches() {
        for (int index = 0; index < 5; index++) {
            appendImport(index % 4 == 0 ? ImportMarker.createClosing(1).encodeKey() : null, new ImportBatch());
        }
    }

    /** Some of these payments are retries, whose IDs have expired in the workload's window, but not in a hundred times that. */
    private void acceptExpiredIds() {
        long eventTimeMs = readDiskCommit().progress().streamTimeMs() + 200_000;
        for (int count = 0; count < 50; count++) {
            environment.cluster().append(environment.workload().createInput(0, eventTimeMs));
        }
        machine.setEnabled(true);
        runFor(20_000);
        stopWorker();
    }

    private void loseCommits(int keptPercent) {
        loseTail(getChangelog(), keptPercent);
        machine.setEnabled(true);
        stopWorker();
    }

    private String getChangelog() {
        return environment.getTopics().getChangelog();
    }

    private List<ConsumerRecord<byte[], byte[]>> readTopic(String topic) {
        return environment.getPartition(topic, 0).readCommitted(0);
    }

    private Consumer<DamagedLog> moveInput(long offset) {
        return log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, offset), false, ResultPolicy.EXACT);
    }

    /** As the command does, it leaves a task alone that has been resumed. */
    private void runWithCrashes(StateDisk disk, Consumer<DamagedLog> action) {
        RecoverProcess process;
        do {
            process = new RecoverProcess(environment, fleet, history, disk);
            if (scheduler.drawChance(0.7)) {
                process.scheduleCrash();
            }
        } while (!process.runAction(log -> {
            if (Diagnosis.printFindings(log)) {
                action.accept(log);
            }
        }));
    }

    /** Cuts after a transaction marker. */
    private void loseTail(String topic, int keptPercent) {
        var records = readTopic(topic);
        IntStream.range(records.size() * keptPercent / 100, records.size())
                .filter(index ->
                        records.get(index).offset() > records.get(index - 1).offset() + 1)
                .findFirst()
                .ifPresent(index -> environment
                        .getPartition(topic, 0)
                        .loseTail(records.get(index).offset()));
    }

    private void mirrorAndReseed(StateDisk disk, int changelogPercent, int outputPercent, int inputPercent) {
        mirrorTopics(changelogPercent, outputPercent, inputPercent);
        runAction(Repin::replaceIdentity);
        runAction(disk, RecoveryTestBase::reseedTask);
    }

    /** The copies have lower offsets, because they lack markers and aborted records. */
    private void mirrorTopics(int changelogPercent, int outputPercent, int inputPercent) {
        collectPayments();
        environment.cluster().setClusterId("mirror");
        mirrorTopic(getChangelog(), changelogPercent);
        mirrorTopic(OUTPUT, outputPercent);
        mirrorTopic(input, inputPercent);
    }

    private void mirrorTopic(String topic, int percent) {
        mirrorTopic(topic, percent, LongUnaryOperator.identity());
    }

    private void mirrorTopic(String topic, int percent, LongUnaryOperator timestampMapping) {
        var records = readTopic(topic);
        recreateTopic(topic);
        records.subList(0, records.size() * percent / 100)
                .forEach(record -> environment
                        .cluster()
                        .append(ProducerRecords.createRecord(
                                topic,
                                0,
                                timestampMapping.applyAsLong(record.timestamp()),
                                record.key(),
                                record.value(),
                                List.of(record.headers().toArray()))));
    }

    private void collectPayments() {
        readTopic(input).forEach(record -> payments.put(getIndex(record), record));
    }

    private static int getIndex(ConsumerRecord<byte[], byte[]> record) {
        return Integer.parseInt(new String(record.headers().lastHeader("index").value(), StandardCharsets.UTF_8));
    }

    private void runAndCheckResults() {
        checkResults(runUnderLoad());
    }

    private List<ConsumerRecord<byte[], byte[]>> runUnderLoad() {
        machine.setEnabled(true);
        producer.start(300);
        runFor(5_000);
        producer.stop();
        runFor(30_000);
        return readTopic(OUTPUT);
    }

    private void checkResults(List<ConsumerRecord<byte[], byte[]>> results) {
        collectPayments();
        assertThat(results.stream().map(ResultAlignmentTest::getIndex).toList())
                .isEqualTo(List.copyOf(payments.keySet()));
        var inputs = results.stream()
                .map(result -> {
                    var payment = payments.get(getIndex(result));
                    long offset =
                            Long.parseLong(new String(result.value(), StandardCharsets.UTF_8).replaceAll(".*:|}", ""));
                    return new ConsumerRecord<>(
                            input,
                            0,
                            offset,
                            payment.timestamp(),
                            payment.timestampType(),
                            0,
                            0,
                            payment.key(),
                            payment.value(),
                            payment.headers(),
                            Optional.empty());
                })
                .toList();
        environment.workload().createModel(0).applyCommit(new TreeMap<>(Map.of(input, inputs)), results);
    }
}
