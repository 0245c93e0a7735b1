package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.api.Partitioner;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.task.PhaseName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen states of a mirror, and mistakes of the operator, in a failover of the payments job. */
class RegionFailoverTest extends RegionTestBase {
    @ParameterizedTest
    @CsvSource({"100, 100, 100, 0", "100, 40, 40, 0", "40, 100, 40, 60", "0, 100, 0, 100", "100, 0, 0, 0"})
    void topicsLagIndependently(int inputCount, int resultCount, int replayCount, int importCount) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.INPUT, inputCount);
        run.mirrorTopic(Region.OUTPUT, resultCount);
        run.sendPayments(run.target, 20);
        failOver();
        assertThat(printedLines)
                .anyMatch(line -> line.endsWith(
                        "a replay of " + replayCount + " records, and " + importCount + " further mirrored results"));
    }

    /** The latest snapshot's tail is whole in the input, behind the other producer's records. */
    @ParameterizedTest
    @ValueSource(strings = {"plain", "transactional", "transactional before and after"})
    void producerWritesWhileTheMirrorIsFarBehindASnapshot(String producer) {
        mirrorUpToSnapshot();
        long producerId = 1L << 50;
        Runnable sendPayment = () -> {
            if (producer.equals("plain")) {
                run.target.getCluster().append(run.ledger.createPayment());
            } else {
                var transaction = run.target.getCluster().beginTransaction(producerId);
                transaction.append(run.ledger.createPayment());
                transaction.commit();
            }
            run.runFor(500);
        };
        run.sendPayments(run.source, 1_200);
        takeSnapshot();
        sendPayment.run();
        if (!producer.equals("transactional")) {
            run.mirror.replaceProducer(INPUT);
        }
        run.mirrorAll();
        if (producer.endsWith("after")) {
            sendPayment.run();
        }
        run.stopSource();
        assertThat(run.restoreAfterProducerChange(NO_CRASH)).isTrue();
        run.checkTarget();
    }

    @Test
    void transactionBetweenTwoProducerIdsOfTheMirrorIsAPrintedLoss() {
        mirrorUpToSnapshot();
        run.sendPayments(run.source, 1_200);
        takeSnapshot();
        var transaction = run.target.getCluster().beginTransaction();
        transaction.append(run.ledger.createPayment());
        transaction.commit();
        run.mirror.replaceProducer(INPUT);
        run.mirrorAll();
        expectPlan(Loss.Kind.MISSING_RESULTS);
    }

    /** The resend has the position of the next mirrored record, so it looks like a mirror with a new producer ID. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void resendOfTheFirstUnmirroredPaymentIsAPrintedLoss(boolean isMirrorFirst, boolean isTransactional) {
        resendPaymentWhoseResultAloneIsMirrored(1_500, isTransactional);
        run.target.isMirrorFirst = isMirrorFirst;
        expectPlan(Loss.Kind.MISSING_RESULTS);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void resendAfterTheMirrorHasStoppedGetsItsOwnResult(boolean isMirrorFirst, boolean isTransactional) {
        resendPaymentWhoseResultAloneIsMirrored(1_550, isTransactional);
        run.target.isMirrorFirst = isMirrorFirst;
        failOver();
    }

    private void resendPaymentWhoseResultAloneIsMirrored(int minIndex, boolean isTransactional) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.OUTPUT, 100);
        ProducerRecord<byte[], byte[]> resend = run.ledger.createCoincidentPayment(findValidPayment(minIndex));
        if (isTransactional) {
            appendTransaction(resend);
        } else {
            run.target.getCluster().append(resend);
        }
    }

    private int findValidPayment(int minIndex) {
        return PaymentLedger.listNumbers(run.source.readRecords(Region.INPUT, 0)).stream()
                .skip(minIndex)
                .filter(candidate -> !run.ledger.isMalformed(candidate))
                .findFirst()
                .orElseThrow();
    }

    private void appendTransaction(ProducerRecord<byte[], byte[]> payment) {
        var transaction = run.target.getCluster().beginTransaction();
        transaction.append(payment);
        transaction.commit();
        run.runFor(500);
    }

    /** The snapshot precedes all records, so only the first result and its record show whether results keep their timestamps. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void transactionalRetryIsNotTakenForAnOutputWithAppendTimes(int mirroredInputCount) {
        startRegions(1);
        processWithoutSnapshot(100);
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorTopic(Region.OUTPUT, 100);
        appendTransaction(run.ledger.createRetry(findValidPayment(0)));
        run.mirrorTopic(Region.INPUT, mirroredInputCount);
        if (mirroredInputCount > 0) {
            failOver();
        } else {
            // Nothing tells the retry from the record of a mirror whose other task copies the output.
            run.target.isMirrorFirst = true;
            expectPlan(Loss.Kind.INCOMPLETE_STATE, Loss.Kind.MISSING_RESULTS);
        }
    }

    private void restoreWithoutResultFormat(String... acceptedHashes) {
        RecoverProcess process = run.target.createProcess();
        process.disableResultFormat();
        assertThat(run.target.runRestore(process, /* isSourceStopped= */ true, Set.of(acceptedHashes)))
                .isTrue();
    }

    @Test
    void jobWithoutResultFormatIsExactIfNoLaterResultIsMirrored() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.INPUT, 60);
        run.stopSource();
        restoreWithoutResultFormat();
        run.checkTarget();
    }

    @Test
    void jobWithoutResultFormatRepeatsLaterResultsAfterAcceptance() {
        mirrorUpToSnapshot();
        int resultCount = run.target.readRecords(Region.OUTPUT, 0).size();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.INPUT, 100);
        run.mirrorTopic(Region.OUTPUT, 40);
        run.stopSource();
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreWithoutResultFormat)
                .getPlan();
        assertThat(plan.losses()).extracting(Loss::kind).containsExactly(Loss.Kind.REPEATED_RESULTS);

        restoreWithoutResultFormat(plan.computeHash());
        run.runFor(10_000);
        var results = new ArrayList<>(run.target.readRecords(Region.OUTPUT, 0));
        results.subList(resultCount, resultCount + 40).clear();
        assertThat(PaymentLedger.listNumbers(results))
                .isEqualTo(PaymentLedger.listNumbers(run.target.readRecords(Region.INPUT, 0)));
        run.ledger.checkResults(results);
    }

    @Test
    void outputThatTasksShareContinuesFromTheSnapshotsAfterAcceptance() {
        run = new FailoverRun(/* seed= */ 7, 2, 2, cluster -> cluster.addPartition(Region.OUTPUT));
        run.startTarget();
        run.sendPayments(run.source, 500);
        run.runFor(10_000);
        run.waitForSnapshots();
        run.waitForSnapshots();
        run.mirrorAll();
        run.sendPayments(run.target, 100);

        restoreTasks(expectPlan(Loss.Kind.UNVERIFIED_RESULTS, Loss.Kind.UNVERIFIED_RESULTS)
                .computeHash());
        run.runFor(10_000);
        var results = IntStream.range(0, 3)
                .boxed()
                .flatMap(partition -> run.target.readRecords(Region.OUTPUT, partition).stream())
                .collect(Collectors.toMap(
                        result -> PaymentLedger.listNumbers(List.of(result)).get(0), result -> result));
        assertThat(results).hasSize(600);
        for (int task = 0; task < 2; task++) {
            run.ledger.checkResults(PaymentLedger.listNumbers(run.target.readRecords(Region.INPUT, task)).stream()
                    .map(results::get)
                    .toList());
        }
    }

    private void interleaveProducers() {
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.OUTPUT, 80);
        for (int round = 0; round < 3; round++) {
            run.mirrorTopic(Region.INPUT, 20);
            run.sendPayments(run.target, 5);
        }
    }

    @Test
    void producersSwitchBeforeTheMirrorStops() {
        mirrorUpToSnapshot();
        interleaveProducers();
        failOver();
        assertThat(printedLines)
                .anyMatch(line -> line.endsWith("a replay of 20 records, and 60 further mirrored results"));
    }

    /** The other producer's first record has the position that the next result's record would have. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void recordOfAnotherProducerCanHaveTheTimestampOfAResult(boolean isRejection, boolean isMirroredLater) {
        mirrorUpToSnapshot();
        int firstNumber = run.ledger.getPaymentCount();
        processWithoutSnapshot(200);
        List<Integer> numbers = PaymentLedger.listNumbers(run.source.readRecords(Region.INPUT, 0)).stream()
                .filter(number -> number >= firstNumber)
                .toList();
        int index = IntStream.range(1, 200)
                .filter(candidate -> run.ledger.isMalformed(numbers.get(candidate)) == isRejection)
                .findFirst()
                .orElseThrow();
        run.mirrorTopic(Region.OUTPUT, 200);
        run.mirrorTopic(Region.INPUT, index);
        run.target.getCluster().append(run.ledger.createCoincidentPayment(numbers.get(index)));
        run.mirrorTopic(Region.INPUT, isMirroredLater ? 10 : 0);
        failOver();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void replayContinuesAfterTheMirrorHasGotANewProducerId(boolean isMirrorFirst, boolean writesOutput) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.INPUT, 20);
        run.mirror.replaceProducer(writesOutput ? List.of(INPUT, OUTPUT) : List.of(INPUT));
        run.mirrorAll();
        run.target.isMirrorFirst = isMirrorFirst;
        if (writesOutput) {
            failOver();
        } else {
            failOver(expectPlan(Loss.Kind.MISSING_RESULTS).computeHash());
        }
        assertThat(printedLines)
                .anyMatch(line -> line.endsWith("a replay of 100 records, and 0 further mirrored results"));
    }

    @Test
    void laterRecordOfTheMirrorProvesItsEarlierProducerIdsUnderMirrorFirst() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirror.replaceProducer(INPUT);
        run.mirrorTopic(Region.INPUT, 50);
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorAll();
        expectPlan(Loss.Kind.MISSING_RESULTS);
        run.target.isMirrorFirst = true;
        failOver();
    }

    @Test
    void commandCanCrashInEveryWait() {
        mirrorUpToSnapshot();
        interleaveProducers();
        run.stopSource();
        int crashCount = 0;
        while (!run.target.runRestore(/* isSourceStopped= */ true, Set.of(), crashCount)) {
            crashCount++;
        }
        assertThat(crashCount).isGreaterThan(30);
        run.checkTarget();
    }

    @ParameterizedTest
    @ValueSource(strings = {Region.INPUT, Region.OUTPUT})
    void earlierSnapshotServesAMirrorThatIsBehindTheLatest(String completeTopic) {
        mirrorUpToSnapshot();
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.mirrorTopic(Region.INPUT, 99);
        run.mirrorTopic(Region.OUTPUT, 99);
        run.mirrorTopic(completeTopic, 1);
        failOver();
    }

    @Test
    void waitingWorkersHaveTheFilesAndLeaveTheSourcesObjects() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(10);
        run.runFor(5_000);
        run.stopSource();
        Set<String> sourceKeys = Set.copyOf(run.bucket.objects.keySet());
        assertThat(sourceKeys).anyMatch(key -> key.endsWith(".run"));
        run.bucket.setInterceptor((process, operation, key, call) -> {
            if (sourceKeys.contains(key) && key.endsWith(".run")) {
                run.recorder.recordViolation("FilesArePrefetched", operation + " " + key, null);
            }
            call.apply();
        });
        restoreTasks();
        run.checkTarget();
        run.waitForSnapshots();
        run.waitForSnapshots();

        assertThat(run.bucket.objects.keySet()).containsAll(sourceKeys);
        assertThat(run.target.fleet.listEnabled().stream()
                        .filter(machine -> !machine.getProcess()
                                .getStatus()
                                .report()
                                .copies()
                                .isEmpty())
                        .flatMap(machine -> machine.getDisk().device().listFiles().stream()))
                .noneMatch(file -> file.toString().contains("prefetched"));
    }

    @Test
    void earlierSnapshotReplacesOneThatNoWorkerCanLoad() {
        mirrorUpToSnapshot();
        Set<String> earlierKeys = Set.copyOf(run.bucket.objects.keySet());
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.mirrorAll();
        run.stopSource();
        run.bucket.objects.replaceAll(
                (key, bytes) -> key.endsWith(".run") && !earlierKeys.contains(key) ? new byte[bytes.length] : bytes);
        loseDisks(run.target);
        failOver();
        assertThat(printedLines).anyMatch(line -> line.contains("is damaged"));
    }

    @Test
    void workersWithoutAStoreWriteTheStateToTheChangelog() {
        mirrorUpToSnapshot();
        run.stopSource();
        run.bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        loseDisks(run.target);
        failOver();
        run.bucket.objects.clear();
        loseDisks(run.target);
        run.checkTarget();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 20", "false, 0"})
    void secondRegionCanBeRestoredInPlace(boolean hasOwnSnapshot, int laterCount) {
        restoreSecondRegionInPlace(hasOwnSnapshot, laterCount, /* finalCount= */ laterCount);
    }

    @Test
    void taskWhoseLastRecordWasSkippedIsRestoredInPlaceWithoutALoss() {
        restoreSecondRegionInPlace(/* hasOwnSnapshot= */ true, /* laterCount= */ 20, /* finalCount= */ 0);
    }

    private void restoreSecondRegionInPlace(boolean hasOwnSnapshot, int laterCount, int finalCount) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.OUTPUT, 100);
        run.mirrorTopic(Region.INPUT, 20);
        run.sendPayments(run.target, laterCount);
        run.mirrorTopic(Region.INPUT, 20);
        run.stopSource();
        run.source = run.target;
        if (!hasOwnSnapshot) {
            processWithoutSnapshot(0);
        }
        restoreTasks();
        if (hasOwnSnapshot) {
            run.bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
            takeSnapshot();
            processWithoutSnapshot(finalCount);
        }
        restoreTargetInPlace();
    }

    @Test
    void grownInputIsRestoredInPlaceAfterAFailoverWithoutALoss() {
        mirrorGrownInput();
        run.stopSource();
        run.source = run.target;
        restoreTasks();
        run.bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        takeSnapshot();
        restoreTargetInPlace();
    }

    /** The last result of each input partition names an offset of the source, whose aborted records the mirror lacks. */
    @Test
    void grownInputIsRestoredInPlaceBeforeItsFirstResultAfterAFailover() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.source.getCluster().addPartition(Region.INPUT);
        run.runFor(40_000);
        var aborted = run.source.getCluster().beginTransaction();
        for (int partition = 0; partition < 2; partition++) {
            aborted.append(new ProducerRecord<>(Region.INPUT, partition, new byte[0], new byte[0]));
        }
        aborted.abort();
        run.sendPayments(run.source, 200);
        takeSnapshot();
        run.startTarget();
        run.mirrorAll();
        run.stopSource();
        run.source = run.target;
        restoreTasks();
        takeSnapshot();

        restoreTargetInPlace();
    }

    @Test
    void grownInputFailsOver() {
        mirrorGrownInput();
        failOver();
    }

    private void mirrorGrownInput() {
        run = new FailoverRun(/* seed= */ 7, 2, 2);
        run.sendPayments(run.source, 200);
        IntStream.range(0, 2).forEach(index -> run.source.getCluster().addPartition(Region.INPUT));
        run.runFor(40_000);
        run.sendPayments(run.source, 200);
        takeSnapshot();
        run.startTarget();
        run.mirrorAll();
        interleaveProducers();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleTaskFailsOverAfterRetention(boolean hasMirrorDeleted) {
        mirrorUpToSnapshot();
        int resultCount = run.target.readRecords(Region.OUTPUT, 0).size();
        for (Region region : hasMirrorDeleted ? List.of(run.source, run.target) : List.of(run.source)) {
            for (TopicPartition name : List.of(INPUT, OUTPUT)) {
                getPartition(region, name)
                        .deleteBefore(getPartition(region, name).getOffsets().end());
            }
        }
        run.waitForSnapshots();
        Set<String> earlierKeys = Set.copyOf(run.bucket.objects.keySet());
        run.waitForSnapshots();
        run.stopSource();
        run.bucket.objects.keySet().removeIf(key -> key.endsWith(".confirmed") && earlierKeys.contains(key));
        run.sendPayments(run.target, 3);
        restoreTasks();
        run.runFor(5_000);
        assertThat(run.target.readRecords(Region.OUTPUT, 0)).hasSize(3 + (hasMirrorDeleted ? 0 : resultCount));
    }

    @Test
    void importTriggersASnapshotThatTakesItAlong() {
        startRegions(1);
        run.bucket.setSettings(process -> new SnapshotSettings(Region.STORE, false, 200_000, FailoverRun.RETENTION_MS));
        run.sendPayments(run.source, 10);
        run.source.fleet.crashAll(/* isPowerLoss= */ false);
        run.waitForSnapshots(300_000);
        ProducerRecord<byte[], byte[]> batch = ((PaymentsWorkload) run.source.environment.workload()).createImport(0);
        run.source.getCluster().append(batch);
        run.waitForSnapshots(10_000);
        run.mirrorAll();
        failOver();

        List<String> keys = new ArrayList<>();
        run.recorder.addInvariant(event -> {
            if (event instanceof Event.StateRead read) {
                read.state()
                        .getKeyValueStore("totals")
                        .scan(new byte[0], null, 1_000)
                        .forEach(entry -> keys.add(new String(entry.getKey(), UTF_8)));
            }
        });
        run.target.fleet.listProcesses().forEach(process -> process.readCommitted(0));
        run.runFor(1_000);
        assertThat(keys).anyMatch(key -> key.contains("imported-0"));
    }

    @Test
    void importOfASnapshotThatTheMirrorHasNotReachedIsAPrintedLoss() {
        mirrorUpToSnapshot();
        run.sendPayments(run.source, 10);
        run.source.getCluster().append(((PaymentsWorkload) run.source.environment.workload()).createImport(0));
        takeSnapshot();
        restoreTasks(expectPlan(Loss.Kind.MISSING_IMPORTS).computeHash());
        run.checkTarget();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayThatLacksAnImportHaltsUntilItsStateIsAccepted(boolean isRepeated) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(0);
        ImportBatch batch = new ImportBatch();
        batch.addTotal("other".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(100, 1));
        run.source
                .getCluster()
                .append(new ProducerRecord<>(Payments.IMPORTS.resolveName("app"), 0, 0L, null, batch.toByteArray()));
        run.runFor(1_000);
        ProducerRecord<byte[], byte[]> payment = run.ledger.createPayment();
        run.source
                .getCluster()
                .append(new ProducerRecord<>(
                        Region.INPUT,
                        0,
                        payment.timestamp(),
                        "other".getBytes(UTF_8),
                        // The ledger's value can be malformed, and a rejection does not depend on the import.
                        "{\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}".getBytes(UTF_8),
                        payment.headers()));
        run.sendPayments(run.source, 50);
        run.runUntil(run.source::hasAllResults, run.source);
        run.mirrorTopic(Region.OUTPUT, 51);
        run.mirrorTopic(Region.INPUT, 10);
        run.sendPayments(run.target, 50);
        run.stopSource();
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan();
        if (isRepeated) {
            run.target.createProcess().runAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
            run.runFor(10_000);
            plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                    .getPlan();
        }
        assertThat(plan.losses()).extracting(Loss::kind).containsExactly(Loss.Kind.INCOMPLETE_STATE);
        restoreTasks(plan.computeHash());

        run.runUntil(run.target::hasAllResults, run.target);
        run.ledger.checkResults(run.target.readRecords(Region.OUTPUT, 0).stream()
                .filter(result -> !new String(result.key(), UTF_8).equals("other"))
                .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedInputOfTheMirrorIsAPrintedLoss(boolean hasNewProducer) {
        mirrorUpToSnapshot();
        long offset = getPartition(run.source, INPUT).getOffsets().end();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.INPUT, 50);
        run.mirror.rewindTo(INPUT, offset + 20);
        if (hasNewProducer) {
            run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        }
        run.mirrorAll();
        run.target.isMirrorFirst = hasNewProducer;
        expectPlan(Loss.Kind.UNVERIFIED_RESULTS);
    }

    @Test
    void repeatedResultsOfTheMirrorAreAPrintedLossThatLeavesRightTotals() {
        mirrorUpToSnapshot();
        long offset = getPartition(run.source, OUTPUT).getOffsets().end();
        processWithoutSnapshot(100);
        run.mirrorTopic(Region.OUTPUT, 50);
        run.mirror.rewindTo(OUTPUT, offset + 20);
        run.mirrorAll();
        restoreTasks(expectPlan(Loss.Kind.REPEATED_RESULTS).computeHash());
        run.sendPayments(run.target, 50);
        run.runFor(5_000);

        List<ConsumerRecord<byte[], byte[]>> results = run.target.readRecords(Region.OUTPUT, 0);
        List<Integer> numbers = PaymentLedger.listNumbers(results);
        List<ConsumerRecord<byte[], byte[]>> distinct = IntStream.range(0, results.size())
                .filter(index -> numbers.indexOf(numbers.get(index)) == index)
                .mapToObj(results::get)
                .toList();
        assertThat(distinct).hasSize(1_650);
        run.ledger.checkResults(distinct);
    }

    @Test
    void unmirroredOutputIsAPrintedLoss() {
        startRegions(1);
        run.sendPayments(run.source, 50);
        deleteSnapshotsAndTakeOne();
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        restoreTasks(expectPlan(Loss.Kind.MISSING_RESULTS, Loss.Kind.REPEATED_RESULTS)
                .computeHash());
        run.sendPayments(run.target, 20);
        run.runFor(5_000);

        List<ConsumerRecord<byte[], byte[]>> results = new ArrayList<>(run.source.readRecords(Region.OUTPUT, 0));
        results.addAll(run.target.readRecords(Region.OUTPUT, 0));
        assertThat(results).hasSize(70);
        run.ledger.checkResults(results);
    }

    private void deleteSnapshotsAndTakeOne() {
        takeSnapshot();
        Set<String> earlierKeys = Set.copyOf(run.bucket.objects.keySet());
        run.waitForSnapshots();
        run.source.stopWorkers();
        run.bucket.objects.keySet().removeIf(key -> key.endsWith(".confirmed") && earlierKeys.contains(key));
    }

    @Test
    void operatorGivesThePositionInAnInputThatIsBehindEverySnapshot() {
        startRegions(1);
        run.sendPayments(run.source, 50);
        deleteSnapshotsAndTakeOne();
        run.mirrorTopic(Region.INPUT, 40);
        run.mirrorTopic(Region.OUTPUT, 50);
        String hash = expectPlan(Loss.Kind.UNVERIFIED_RESULTS).computeHash();
        assertThatThrownBy(() -> restoreTasks(hash)).hasMessageContaining("move-input");

        long endOffset = getPartition(run.target, INPUT).getOffsets().end();
        run.target
                .createProcess()
                .runAction(log -> MoveInput.movePositions(
                        log,
                        List.of(0),
                        Map.of(Region.INPUT, endOffset),
                        /* keepsOffsets= */ false,
                        new ResultPolicy(/* mayRepeat= */ false, /* maySkip= */ false, /* isMatchConfirmed= */ true)));
        restoreTasks();
        run.checkTarget();
    }

    @Test
    void failoverNeedsTheStatementThatTheSourceHasStopped() {
        mirrorUpToSnapshot();
        assertThatThrownBy(() -> run.target.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH))
                .hasMessageContaining("--source-stopped");
    }

    @Test
    void runningMirrorIsRefusedBeforeAnyTaskRuns() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(100);
        run.source.stopWorkers();
        run.mirrorTopic(Region.INPUT, 100);
        run.recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted && noted.detail().startsWith("Done: halt")) {
                run.mirror.copyRecords(OUTPUT, 100);
            }
        });
        assertThatThrownBy(this::restoreTasks).hasMessageContaining("Stop the mirror");
        assertThatThrownBy(() -> run.target.createProcess().runCommand(Set.of(), recovery -> recovery.resumeTasks()))
                .hasMessageContaining("Run 'attest restore' again");
        failOver();
    }

    @Test
    void oldRegionHaltsWhenItReturns() {
        mirrorUpToSnapshot();
        Region old = run.source;
        failOver();
        old.startWorkers();
        run.runUntil(() -> old.fleet.countCopies(0, PhaseName.HALTED) > 0, old);
        assertThat(old.fleet.listCopies(0))
                .anyMatch(copy ->
                        copy.verdict() != null && copy.verdict().reason().contains("has failed over"));
    }

    @Test
    void noTaskAcceptsAMerchantOfOneThatStillLoads() {
        run = new FailoverRun(/* seed= */ 7, 2, 2);
        byte[] merchant = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> ("merchant-" + index).getBytes(UTF_8))
                .filter(key -> Partitioner.MURMUR2.selectPartition(key, 2) == 0
                        && Partitioner.CRC32.selectPartition(key, 2) == 1)
                .findFirst()
                .orElseThrow();
        byte[] value = "{\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}".getBytes(UTF_8);
        run.source
                .getCluster()
                .append(new ProducerRecord<>(Region.INPUT, 0, run.scheduler.getEpochMs(), merchant, value));
        run.runFor(10_000);
        run.source.stopWorkers();
        run.bucket.setInterceptor((process, operation, key, call) -> {
            if (process != null && key.contains("/0/")) {
                throw new IOException("the objects of task 0 are unavailable");
            }
            call.apply();
        });
        run.startTarget();
        // The first start waits for its search of the store.
        run.runFor(20_000);
        run.mirrorAll();
        run.target
                .getCluster()
                .append(new ProducerRecord<>(Region.INPUT, 1, run.scheduler.getEpochMs(), merchant, value));
        run.target
                .createProcess()
                .runCommand(
                        Set.of(),
                        recovery ->
                                recovery.restoreMirroredTasks(run.bucket.createSource(), /* isSourceStopped= */ true));
        run.runFor(20_000);

        assertThat(run.target.fleet.countCopies(1, PhaseName.RUNNING)).isOne();
        assertThat(run.target.readRecords(Region.OUTPUT, 1)).isEmpty();
    }

    @Test
    void longerWindowIsAccepted() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.source.stopWorkers();
        run.startTarget(workload -> workload.awaitCutover(/* windowFactor= */ 2));
        restoreTasks();
        assertThat(run.target.fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @Test
    void workersThatDoNotWaitAreRefused() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.source.stopWorkers();
        run.startTarget(workload -> {});
        assertThatThrownBy(this::restoreTasks).hasMessageContaining("--await-cutover");
    }
}
