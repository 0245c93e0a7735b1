package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.program.RecordId;
import dev.attest.recovery.Recovery;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failover whose mirror has other timestamps or writers, has expired, or has results that follow a lost import. */
class MirroredContentTest extends RegionTestBase {
    private static final String IMPORTS = Payments.IMPORTS.resolveName("app");

    private int paymentCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsWithoutATimestampKeepTheirMirroredResults(boolean hasOtherProducer) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(20);
        run.mirrorAll();
        run.sendPayments(run.target, hasOtherProducer ? 5 : 0);
        processWithoutSnapshot(8);
        run.mirror.replaceTimestamps();
        run.mirrorAll();
        failOver();
    }

    /** The first snapshot is empty. The mirror continues at its stored offsets in recreated topics, as after a drill. */
    @ParameterizedTest
    @CsvSource({
        "100, true, 20, true",
        "100, false, 20, true",
        "5, true, 20, true",
        "100, true, 20, false",
        "100, true, 0, false"
    })
    void emptySnapshotDoesNotFitAMirrorThatHasBegunLater(
            int earlierCount, boolean hasLaterSnapshot, int laterCount, boolean mirrorsResults) {
        startRegions(1);
        if (!hasLaterSnapshot) {
            rejectSourceWrites();
        }
        run.sendPayments(run.source, earlierCount);
        run.runUntil(run.source::hasAllResults, run.source);
        if (hasLaterSnapshot) {
            takeSnapshot();
        }
        List.of(INPUT, OUTPUT)
                .forEach(name -> run.mirror.rewindTo(
                        name, getPartition(run.source, name).getOffsets().end()));
        run.runFor(120_000);
        processWithoutSnapshot(laterCount);
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        run.mirrorTopic(Region.OUTPUT, mirrorsResults ? Long.MAX_VALUE : 0);
        run.target.isMirrorFirst = true;

        Plan plan = expectPlan(hasLaterSnapshot ? Loss.Kind.UNVERIFIED_RESULTS : Loss.Kind.INCOMPLETE_STATE);
        assertThat(plan.losses().get(0).description())
                .contains(hasLaterSnapshot ? "gets its latest state" : "the mirror has skipped them");
    }

    @Test
    void failoverAfterAnAbortedFirstTransactionIsExactOnceAccepted() {
        mirrorAfterAnAbortedFirstTransaction();

        failOver(expectPlan(Loss.Kind.INCOMPLETE_STATE).computeHash());
    }

    @Test
    @KnownBug("needs an acceptance")
    void failoverAfterAnAbortedFirstTransactionNeedsNoAcceptance() {
        mirrorAfterAnAbortedFirstTransaction();
        run.stopSource();

        assertThatCode(this::restoreTasks).as("needs an acceptance").doesNotThrowAnyException();
    }

    @Test
    @KnownBug("needs an acceptance")
    void failoverBeforeTheFirstMirroredRecordNeedsNoAcceptance() {
        startRegions(1);
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.stopSource();

        assertThatCode(this::restoreTasks).as("needs an acceptance").doesNotThrowAnyException();
    }

    @Test
    void laterSnapshotProvesThatTheMirrorHasSkippedOnlyAbortedRecords() {
        startRegions(1);
        abortFirstTransaction();
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorTopic(Region.INPUT, 50);
        run.mirrorTopic(Region.OUTPUT, 40);
        run.target.isMirrorFirst = true;
        failOver();
    }

    private void mirrorAfterAnAbortedFirstTransaction() {
        startRegions(1);
        rejectSourceWrites();
        abortFirstTransaction();
        processWithoutSnapshot(100);
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorAll();
        run.target.isMirrorFirst = true;
    }

    private void abortFirstTransaction() {
        var aborted = run.source.getCluster().beginTransaction();
        IntStream.range(0, 50)
                .forEach(index -> aborted.append(new ProducerRecord<>(Region.INPUT, 0, new byte[1], new byte[1])));
        aborted.abort();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptySnapshotFitsAMirrorThatIsBehindTheNextOne(boolean mirrorsResults) {
        startRegions(1);
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.mirror.replaceProducer(List.of(INPUT, OUTPUT));
        run.mirrorTopic(Region.INPUT, 50);
        run.mirrorTopic(Region.OUTPUT, mirrorsResults ? 40 : 0);
        run.target.isMirrorFirst = true;
        failOver();
    }

    @Test
    void snapshotWithAnExpiredTailIsExactOnlyWithinTheRetention() {
        mirrorUpToSnapshot();
        deleteRecords(run.source);
        takeSnapshot();
        processWithoutSnapshot(50);
        run.mirrorAll();
        deleteRecords(run.target);
        run.stopSource();
        RecoverProcess process = run.target.createProcess();
        // The workers' clocks are wrong by years.
        process.setRetentionMs(Long.MIN_VALUE);

        Plan plan = catchThrowableOfType(
                        AcceptanceRequiredException.class,
                        () -> run.target.runRestore(process, /* isSourceStopped= */ true, Set.of()))
                .getPlan();
        assertThat(plan.losses()).extracting(Loss::kind).containsExactly(Loss.Kind.INCOMPLETE_STATE);
    }

    @Test
    void resultsAfterASnapshotWithAShorterWindowAreAPrintedLoss() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.sendPayments(run.source, 100);
        takeSnapshot();
        processWithoutSnapshot(20);
        run.startTarget(workload -> workload.awaitCutover(/* windowFactor= */ 2));
        run.waitForRunningTasks(run.target);
        run.mirrorAll();

        expectPlan(Loss.Kind.LATE_EXPIRY);
    }

    @Test
    void mirroredResultRenewsAnIdThatIsPresent() {
        long reuseMs = reuseIdUnderAShorterWindow();
        run.mirrorTopic(Region.OUTPUT, Long.MAX_VALUE);
        restoreTasks(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        assertThat(sendPayment(run.target, "reused", reuseMs + 1000 * run.getWindowSeconds()))
                .contains("duplicate");
    }

    @Test
    @KnownBug("its replay of payments differs")
    void replayUnderALongerWindowAcceptsAReusedId() {
        reuseIdUnderAShorterWindow();
        run.mirrorAll();
        restoreTasks(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        assertThat(sendPayment(run.target)).contains("\"total_minor\":6,\"payment_count\":3,");
    }

    /** The source reuses an ID that has expired, and stops. The target has twice its window. Returns the reuse's timestamp. */
    private long reuseIdUnderAShorterWindow() {
        run = new FailoverRun(/* seed= */ 5, 1, 1);
        assertThat(run.getWindowSeconds()).isGreaterThan(4);
        long startMs = run.scheduler.getEpochMs();
        long windowMs = 1000 * run.getWindowSeconds();
        sendPayment(run.source, "reused", startMs);
        run.waitForSnapshots();
        run.waitForSnapshots();
        rejectSourceWrites();
        run.startTarget(workload -> workload.awaitCutover(/* windowFactor= */ 2));
        run.waitForRunningTasks(run.target);
        run.mirrorAll();
        run.runFor(3 * windowMs + 10_000);
        assertThat(sendPayment(run.source, "reused", startMs + windowMs + 2_000))
                .contains("accepted");
        run.source.stopWorkers();
        return startMs + windowMs + 2_000;
    }

    /** The mirror has begun after the only result of the added partition, as if a start position had skipped its record. */
    @Test
    void addedPartitionWithoutAResultIsRestoredInPlaceAfterAFailover() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.source.getCluster().addPartition(Region.INPUT);
        run.runFor(40_000);
        run.source.getCluster().append(new ProducerRecord<>(Region.INPUT, 1, new byte[1], new byte[1]));
        run.runFor(5_000);
        SimulatedPartition output = getPartition(run.source, OUTPUT);
        output.deleteBefore(output.getOffsets().end());
        sendPayment(run.source);
        run.waitForSnapshots();
        run.waitForSnapshots();
        run.startTarget();
        run.mirrorAll();
        run.source.stopWorkers();
        run.source = run.target;
        restoreTasks();
        run.waitForSnapshots();
        run.waitForSnapshots();
        loseChangelog(run.target, /* losesControl= */ false);

        restoreTasks();

        assertThat(sendPayment(run.target)).contains("\"total_minor\":4,");
    }

    private void deleteRecords(Region region) {
        List.of(INPUT, OUTPUT).stream()
                .map(name -> getPartition(region, name))
                .forEach(partition ->
                        partition.deleteBefore(partition.getOffsets().end()));
    }

    @Test
    void listedProducerIsAPrintedLossDespiteMirrorFirst() {
        writeBeforeTheMirrorReachesASnapshot(() -> {
            var transaction = run.target.getCluster().beginTransaction();
            transaction.append(run.ledger.createPayment());
            transaction.commit();
        });
        expectPlan(Loss.Kind.MISSING_RESULTS);
    }

    @Test
    void recordOfAProducerWithoutAnIdGetsItsResultDespiteMirrorFirst() {
        writeBeforeTheMirrorReachesASnapshot(() -> run.target.getCluster().append(run.ledger.createPayment()));
        assertOneResultForEachRecord();
    }

    /** The aborted records stand for a long time of mirrored ones. */
    @Test
    @KnownBug("results of the second cluster")
    void muchEarlierRecordOfAProducerWithoutAnIdGetsItsResultDespiteMirrorFirst() {
        writeBeforeTheMirrorReachesASnapshot(() -> {
            run.target.getCluster().append(run.ledger.createPayment());
            IntStream.range(0, 850).forEach(index -> run.mirror.abortCopy(INPUT));
        });
        assertOneResultForEachRecord();
    }

    private void assertOneResultForEachRecord() {
        restoreTasks();
        run.runFor(10_000);
        assertThat(run.target.readRecords(Region.OUTPUT, 0).size())
                .as("results of the second cluster")
                .isEqualTo(run.target.readRecords(Region.INPUT, 0).size());
    }

    private void writeBeforeTheMirrorReachesASnapshot(Runnable write) {
        mirrorUpToSnapshot();
        run.sendPayments(run.source, 1_200);
        takeSnapshot();
        write.run();
        run.runFor(500);
        run.mirrorAll();
        run.target.isMirrorFirst = true;
        run.stopSource();
    }

    /** Writes a result of another payments application to the source's output. */
    private void appendForeignResult(long inputOffset) {
        String result = "{\"status\":\"accepted\",\"payment_id\":\"p0\",\"currency\":\"EUR\",\"total_minor\":500,"
                + "\"payment_count\":1,\"partition\":0,\"offset\":" + inputOffset + "}";
        var transaction = run.source.getCluster().beginTransaction();
        transaction.append(new ProducerRecord<>(
                Region.OUTPUT, 0, run.scheduler.getEpochMs(), "acme".getBytes(UTF_8), result.getBytes(UTF_8)));
        transaction.commit();
        run.runFor(1_000);
    }

    private void shareOutput() {
        startRegions(1);
        appendForeignResult(500);
        run.sendPayments(run.source, 50);
        run.runFor(5_000);
        takeSnapshot();
        processWithoutSnapshot(20);
        run.runFor(5_000);
        appendForeignResult(501);
    }

    @Test
    void resultOfAnotherApplicationDoesNotReachTheState() {
        shareOutput();
        run.mirrorAll();
        run.source.stopWorkers();
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan();

        restoreTasks(plan.computeHash());
        assertThat(sendPayment(run.target)).contains("accepted", "\"total_minor\":2,");
    }

    @Test
    @KnownBug("the plan was not applied")
    void restoreInPlaceBesideAnotherApplicationIsExact() {
        shareOutput();
        loseChangelog(run.source, /* losesControl= */ false);
        assertThat(run.source.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH))
                .isTrue();
    }

    private void importOpening(Region region, Total opening) {
        ImportBatch batch = new ImportBatch();
        batch.addTotal("acme".getBytes(UTF_8), "EUR".getBytes(UTF_8), opening);
        region.getCluster().append(new ProducerRecord<>(IMPORTS, 0, 0L, null, batch.toByteArray()));
        run.runFor(2_000);
    }

    /** Returns the result, once the region has written it. */
    private String sendPayment(Region region) {
        return sendPayment(region, "p" + paymentCount++, run.scheduler.getEpochMs());
    }

    private String sendPayment(Region region, String id, long timestampMs) {
        return sendPayment(region, id, 2, timestampMs);
    }

    private String sendPayment(Region region, String id, long amountMinor, long timestampMs) {
        String value = "{\"payment_id\":\"" + id + "\",\"amount_minor\":" + amountMinor + ",\"currency\":\"EUR\"}";
        region.getCluster()
                .append(new ProducerRecord<>(
                        Region.INPUT, 0, timestampMs, "acme".getBytes(UTF_8), value.getBytes(UTF_8)));
        run.runFor(5_000);
        var results = region.readRecords(Region.OUTPUT, 0);
        return new String(results.get(results.size() - 1).value(), UTF_8);
    }

    /** Fails over with a result whose payment is not mirrored. The second region gets no snapshot. */
    private void failOverWithAResultAlone() {
        mirrorUpToSnapshot();
        run.bucket.setInterceptor((process, operation, key, call) -> {
            if (operation == SimulatedBucket.Operation.PUT && (key.endsWith(".run") || key.endsWith(".manifest"))) {
                throw new IOException("the store accepts no snapshot");
            }
            call.apply();
        });
        sendPayment(run.source);
        run.mirrorTopic(Region.OUTPUT, 1);
        run.source.stopWorkers();
        restoreTasks();
    }

    private void repeatFailover() {
        loseChangelog(run.target, /* losesControl= */ true);
        run.runFor(10_000);
        new CommandRunner(run.target.environment, run.target.fleet, run.target.history)
                .runCommand(
                        "restore",
                        StateDisk.createEmpty(0),
                        (process, recovery) -> run.target.restoreTasks(process, recovery, /* isSourceStopped= */ true),
                        plan -> {});
    }

    @Test
    void repeatedFailoverKeepsThisClustersResultsAfterOneWithoutARecord() {
        failOverWithAResultAlone();
        // The offsets in this cluster's results then continue those of the source.
        var aborted = run.target.getCluster().beginTransaction();
        IntStream.range(0, 5)
                .forEach(index -> aborted.append(new ProducerRecord<>(Region.INPUT, 0, new byte[1], new byte[1])));
        aborted.abort();
        sendPayment(run.target);
        int resultCount = run.target.readRecords(Region.OUTPUT, 0).size();

        repeatFailover();

        assertThat(sendPayment(run.target)).contains("\"total_minor\":6,");
        assertThat(run.target.readRecords(Region.OUTPUT, 0)).hasSize(resultCount + 1);
    }

    @Test
    void amountOfARetryIsNotTakenForThatOfAnUnmirroredPayment() {
        failOverWithAResultAlone();
        // The ID has expired, so this counts too.
        String retry = "{\"payment_id\":\"p0\",\"amount_minor\":5,\"currency\":\"EUR\"}";
        run.target
                .getCluster()
                .append(new ProducerRecord<>(
                        Region.INPUT, 0, run.scheduler.getEpochMs(), "acme".getBytes(UTF_8), retry.getBytes(UTF_8)));
        run.runFor(5_000);

        repeatFailover();

        importOpening(run.target, new Total(5_000, 1));
        assertThat(sendPayment(run.target)).contains("\"total_minor\":5009,");
    }

    /** The input of a region that has failed over has the retry, but not the payment of the first result. */
    @Test
    void retryIsNotReplayedInPlaceOfAnUnmirroredPayment() {
        mirrorUpToSnapshot();
        processWithoutSnapshot(0);
        long timestampMs = run.scheduler.getEpochMs();
        sendPayment(run.source, "retried", timestampMs);
        var input = run.source.environment.getPartition(Region.INPUT, 0);
        input.deleteBefore(input.getOffsets().end());
        assertThat(sendPayment(run.source, "retried", 5, timestampMs + 1)).contains("duplicate");
        run.source.stopWorkers();
        run.mirrorAll();

        restoreTasks();

        assertThat(sendPayment(run.target)).contains("\"total_minor\":4,");
        assertThat(run.target.readRecords(Region.OUTPUT, 0))
                .hasSize(run.source.readRecords(Region.OUTPUT, 0).size() + 1);
    }

    private void loseImport(Total opening) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(0);
        importOpening(run.source, opening);
        sendPayment(run.source);
        sendPayment(run.source);
        run.source.stopWorkers();
    }

    @Test
    void repeatedImportCountsOnceIfThePaymentsAreMirrored() {
        loseImport(new Total(5_000, 0));
        // Another producer's record keeps the task from replaying the mirror's.
        run.sendPayments(run.target, 1);
        run.mirrorAll();
        restoreTasks();

        importOpening(run.target, new Total(5_000, 0));
        assertThat(sendPayment(run.target)).contains("\"total_minor\":5006,\"payment_count\":3,");
    }

    @Test
    void oneSkipPassesTheResultsThatFollowALostImport() {
        loseImport(new Total(5_000, 10));
        run.sendPayments(run.target, 1);
        run.mirrorAll();
        restorePastALostImport();
        importOpening(run.target, new Total(5_000, 10));

        assertThat(sendPayment(run.target)).contains("\"total_minor\":5006,\"payment_count\":13,");
    }

    @Test
    void repeatedResultWithALaterTimestampCountsOnceAfterALostImport() {
        restoreWithARepeatedResult(/* gapWindowCount= */ 0, /* shiftMs= */ 500);

        assertThat(sendPayment(run.target)).contains("\"total_minor\":5006,\"payment_count\":13,");
    }

    @Test
    @KnownBug("the total after the repeat")
    void repeatedResultOfAnExpiredIdCountsOnceAfterALostImport() {
        restoreWithARepeatedResult(/* gapWindowCount= */ 3, /* shiftMs= */ 0);

        assertThat(sendPayment(run.target))
                .as("the total after the repeat")
                .contains("\"total_minor\":5006,\"payment_count\":13,");
    }

    /** The mirror repeats the first of two results that follow a lost import, and stops before it repeats the second. */
    private void restoreWithARepeatedResult(int gapWindowCount, long shiftMs) {
        mirrorUpToSnapshot();
        processWithoutSnapshot(0);
        importOpening(run.source, new Total(5_000, 10));
        long timestampMs = run.scheduler.getEpochMs() / 1000 * 1000;
        sendPayment(run.source, "first", timestampMs);
        sendPayment(run.source, "second", timestampMs + 1000L * gapWindowCount * run.getWindowSeconds());
        run.source.stopWorkers();
        run.sendPayments(run.target, 1);
        run.mirrorAll();
        var results = run.source.readRecords(Region.OUTPUT, 0);
        run.mirror.rewindTo(OUTPUT, results.get(results.size() - 2).offset());
        run.mirror.replaceTimestamps(shiftMs);
        run.mirrorTopic(Region.OUTPUT, 1);
        restorePastALostImport(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());
    }

    /** The result, whose payment is not mirrored, has only the second balance's payment count. */
    @Test
    void earlierOfTwoLostBalancesDoesNotCount() {
        List<Total> openings = List.of(new Total(2_000, 5), new Total(3_000, 7));
        mirrorUpToSnapshot();
        processWithoutSnapshot(0);
        openings.forEach(opening -> importOpening(run.source, opening));
        sendPayment(run.source);
        run.source.stopWorkers();
        run.mirrorTopic(Region.OUTPUT, Long.MAX_VALUE);
        restorePastALostImport();

        for (Total opening : openings) {
            importOpening(run.target, opening);
            ImportBatch batch = new ImportBatch();
            batch.addStatedTotal("acme".getBytes(UTF_8), "EUR".getBytes(UTF_8), opening, /* isInTotal= */ true);
            run.target.getCluster().append(new ProducerRecord<>(IMPORTS, 0, 0L, null, batch.toByteArray()));
        }

        assertThat(sendPayment(run.target)).contains("\"total_minor\":3004,\"payment_count\":9,");
    }

    /** Only the workers name the output of a task whose snapshot precedes its first result. */
    @Test
    void restoreInPlaceWaitsForTheWorkersThatARepinHasStopped() {
        run = new FailoverRun(/* seed= */ 5, 1, 1);
        run.waitForSnapshots();
        rejectSourceWrites();
        sendPayment(run.source);
        loseChangelog(run.source, /* losesControl= */ true);
        run.source.stopWorkers();
        run.source.createProcess().runCommand(Set.of(), Recovery::pinTopics);
        run.scheduler.schedule(10_000, run.source::startWorkers);

        assertThat(run.source.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH))
                .isTrue();

        assertThat(sendPayment(run.source)).contains("\"total_minor\":4,");
        assertThat(run.source.readRecords(Region.OUTPUT, 0)).hasSize(2);
    }

    @Test
    @KnownBug("the restore after an import and an election")
    void restoreAcrossAnImportedBalanceAndAnElectionNeedsNoAcceptance() {
        run = new FailoverRun(/* seed= */ 5, 1, 1);
        sendPayment(run.source);
        run.waitForSnapshots();
        rejectSourceWrites();
        sendPayment(run.source);
        importOpening(run.source, new Total(5_000, 0));
        run.source.environment.getPartition(Region.INPUT, 0).electLeader();
        sendPayment(run.source);
        loseChangelog(run.source, /* losesControl= */ false);

        assertThat(catchThrowableOfType(
                        AcceptanceRequiredException.class,
                        () -> run.source.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH)))
                .as("the restore after an import and an election")
                .isNull();
    }

    /** The second import lowers the payment count, so the reuse of the ID looks like a repeated result. */
    @Test
    @KnownBug("the total after the reuse")
    void reusedIdCountsAfterALostImportUnderALongerWindow() {
        run = new FailoverRun(/* seed= */ 5, 1, 1);
        long startMs = run.scheduler.getEpochMs();
        long windowMs = 1000 * run.getWindowSeconds();
        sendPayment(run.source, "first", startMs);
        run.waitForSnapshots();
        run.waitForSnapshots();
        rejectSourceWrites();
        run.startTarget(workload -> workload.awaitCutover(/* windowFactor= */ 2));
        run.waitForRunningTasks(run.target);
        run.mirrorAll();
        run.runFor(3 * windowMs + 10_000);
        importOpening(run.source, new Total(5_000, 10));
        sendPayment(run.source, "reused", startMs);
        importOpening(run.source, new Total(5_000, 0));
        assertThat(sendPayment(run.source, "reused", startMs + windowMs + 2_000))
                .contains("accepted");
        run.source.stopWorkers();
        // Another producer's record keeps the task from replaying the mirror's.
        run.sendPayments(run.target, 1);
        run.mirrorAll();
        restorePastALostImport(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        importOpening(run.target, new Total(5_000, 0));

        assertThat(sendPayment(run.target))
                .as("the total after the reuse")
                .contains("\"total_minor\":5008,\"payment_count\":4,");
    }

    private void restorePastALostImport(String... acceptedHashes) {
        assertThatThrownBy(() -> restoreTasks(acceptedHashes)).hasMessageContaining("FAILED_RECORD");
        RecoverProcess process = run.target.createProcess();
        Topics topics = run.target.environment.getTopics();
        var topicId = run.target
                .getCluster()
                .describeTopics(List.of(IMPORTS))
                .topics()
                .get(IMPORTS)
                .id();
        try (Log log = process.connectForWriting(topics)) {
            var append = new ControlWriter(log, topics.getControl())
                    .append(new RecordDecision(new RecordId(IMPORTS, 0, 0), topicId, RecordDecision.Action.SKIP));
            assertThat(process.getScheduling().waitForResult("the decision", append))
                    .isPositive();
        }
        run.runFor(10_000);
        restoreTasks();
    }
}
