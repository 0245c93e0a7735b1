package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.backup.ErasureSteps;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.program.Erasure;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.io.RecordCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failover repeats an erasure that follows the last snapshot between the same payments. */
class FailoverErasureTest extends RegionTestBase {
    private int paymentCount;
    private long timestampMs;

    /** All payments have one timestamp, so only offsets order them against the erasure. */
    private ProducerRecord<byte[], byte[]> createPayment(String currency) {
        String value =
                "{\"payment_id\":\"p" + paymentCount++ + "\",\"amount_minor\":1,\"currency\":\"" + currency + "\"}";
        return new ProducerRecord<>(Region.INPUT, 0, timestampMs, "acme".getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private void sendPayments(Region region, int count, String currency) {
        for (int index = 0; index < count; index++) {
            region.getCluster().append(createPayment(currency));
        }
        run.runFor(5_000);
    }

    private void mirrorLastSnapshot() {
        mirrorUpToSnapshot();
        timestampMs = run.scheduler.getEpochMs();
        run.bucket.setInterceptor((process, operation, key, call) -> {
            if (operation == SimulatedBucket.Operation.PUT
                    && !key.contains("/erasures/")
                    && !key.endsWith(".takeover")) {
                throw new IOException("the store accepts no snapshot");
            }
            call.apply();
        });
        run.runFor(1_000);
    }

    private void eraseMerchant() {
        assertThat(ErasureSteps.eraseSubject(run.source.createProcess(), "acme".getBytes(UTF_8), Duration.ofMinutes(1)))
                .hasSize(1);
    }

    private String readNextResult(String currency) {
        run.runFor(10_000);
        sendPayments(run.target, 1, currency);
        var results = run.target.readRecords(Region.OUTPUT, 0);
        return new String(results.get(results.size() - 1).value(), UTF_8);
    }

    /** The source has 3 payments, the erasure and 2 payments. The mirror has some of those records and results. */
    @ParameterizedTest
    @CsvSource({
        "5, 5, EUR",
        "0, 5, EUR",
        "0, 5, USD",
        "2, 5, EUR",
        "3, 5, USD",
        "4, 5, EUR",
        "5, 0, EUR",
        "5, 3, EUR",
        "5, 4, USD"
    })
    void laterPaymentsKeepTheirTotal(int recordCount, int resultCount, String currency) {
        mirrorLastSnapshot();
        sendPayments(run.source, 3, "EUR");
        eraseMerchant();
        sendPayments(run.source, 2, currency);
        run.source.stopWorkers();
        run.mirrorTopic(Region.INPUT, recordCount);
        run.mirrorTopic(Region.OUTPUT, resultCount);
        run.target.isMirrorFirst = true;
        restoreTasks();

        assertThat(readNextResult(currency)).contains("\"total_minor\":3,");
        assertThat(readNextResult("EUR"))
                .contains(currency.equals("EUR") ? "\"total_minor\":4," : "\"total_minor\":1,");
    }

    /** The second region has no snapshot. The erasure there directly precedes a late payment or a timely one. */
    @ParameterizedTest
    @CsvSource({"0, 5", "1000, 5", "0, 0", "1000, 0"})
    void erasureOfTheRegionInBetweenKeepsLaterPayments(long gapMs, int recordCount) {
        mirrorLastSnapshot();
        run.stopSource();
        restoreTasks();
        run.source = run.target;
        run.startTarget();
        run.mirrorAll();
        sendPayments(run.source, 3, "EUR");
        eraseMerchant();
        timestampMs += gapMs;
        sendPayments(run.source, 2, "EUR");
        run.source.stopWorkers();
        run.mirrorTopic(Region.INPUT, recordCount);
        run.mirrorTopic(Region.OUTPUT, 5);
        run.target.isMirrorFirst = true;
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan();
        assertThat(plan.losses()).noneMatch(loss -> loss.kind() == Loss.Kind.INCOMPLETE_STATE);

        restoreTasks(plan.computeHash());

        assertThat(readNextResult("EUR")).contains("\"total_minor\":3,");
    }

    /** The aborted records put the tombstone's offset above those in the second region's results. */
    @Test
    void erasureAfterTheMirroredResultsKeepsThePaymentsOfTheRegionInBetween() {
        mirrorLastSnapshot();
        var aborted = run.source.getCluster().beginTransaction();
        IntStream.range(0, 8).forEach(index -> aborted.append(createPayment("EUR")));
        aborted.abort();
        sendPayments(run.source, 3, "EUR");
        eraseMerchant();
        run.source.stopWorkers();
        run.mirrorAll();
        run.target.isMirrorFirst = true;
        restoreTasks();
        run.source = run.target;
        run.startTarget();
        timestampMs += 1_000;
        sendPayments(run.source, 2, "EUR");
        run.source.stopWorkers();
        run.mirrorAll();

        restoreTasks(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        assertThat(readNextResult("EUR")).contains("\"total_minor\":3,");
    }

    /** Each attempt appends the mirrored results again, at other offsets. */
    @Test
    void interruptedCommandsKeepThePosition() throws IOException {
        mirrorLastSnapshot();
        for (int count = 3; count > 1; count--) {
            sendPayments(run.source, count, "EUR");
            eraseMerchant();
        }
        sendPayments(run.source, 4, "EUR");
        run.source.stopWorkers();
        run.mirrorTopic(Region.OUTPUT, Long.MAX_VALUE);
        long crashPauseCount = 0;
        while (!run.target.runRestore(/* isSourceStopped= */ true, Set.of(), crashPauseCount)) {
            crashPauseCount += 3;
        }
        assertThat(readNextResult("EUR")).contains("\"total_minor\":5,");

        assertThat(StoredErasure.readAll(run.bucket.connect(null), "app"))
                .extracting(StoredErasure::changelogId)
                .containsExactlyInAnyOrder(
                        run.source.getChangelogId(),
                        run.source.getChangelogId(),
                        run.target.getChangelogId(),
                        run.target.getChangelogId());
    }

    /** The markers make the source's offsets too high a limit for the records before the erasure. */
    @Test
    void latePaymentWithoutAMirroredResultSurvivesAfterTransactions() {
        eraseBetweenLatePayments();
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        run.target.isMirrorFirst = true;
        restoreTasks();

        assertThat(readNextResult("EUR")).as("the total of the late payment").contains("\"total_minor\":2,");
    }

    private void eraseBetweenLatePayments() {
        mirrorLastSnapshot();
        var transaction = run.source.getCluster().beginTransaction();
        transaction.append(createPayment("EUR"));
        transaction.commit();
        eraseMerchant();
        sendPayments(run.source, 1, "EUR");
        run.source.stopWorkers();
    }

    /** The mirror ends before the erasure. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void latePaymentOnTheSecondClusterSurvives(int mirroredCount) {
        eraseBetweenLatePayments();
        run.mirrorTopic(Region.INPUT, mirroredCount);
        sendPayments(run.target, 1, "EUR");

        restoreTasks();

        assertThat(readNextResult("EUR")).contains("\"total_minor\":2,");
    }

    /** Release 0.4.0 stores no tails. */
    @Test
    void latePaymentAfterATombstoneWithoutTailsIsAPrintedLoss() throws IOException {
        eraseBetweenLatePayments();
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        removeTails();

        assertThat(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                        .getPlan()
                        .losses())
                .singleElement()
                .satisfies(loss -> assertThat(loss.description()).contains("have preceded an erasure"));
    }

    @Test
    @KnownBug("the total of the late payment")
    void latePaymentSurvivesATombstoneWithoutTails() throws IOException {
        eraseBetweenLatePayments();
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        removeTails();

        restoreTasks(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        assertThat(readNextResult("EUR")).as("the total of the late payment").contains("\"total_minor\":2,");
    }

    private void removeTails() throws IOException {
        ObjectStore store = run.bucket.connect(null);
        StoredErasure stored = StoredErasure.readAll(store, "app").get(0);
        run.bucket.objects.keySet().removeIf(key -> key.contains("/erasures/"));
        store.putObject(
                "app/erasures/" + stored.tombstone().id() + "-0",
                ObjectContent.fromBytes(new RecordCodec<>(StoredErasure.class)
                        .encode(new StoredErasure(
                                0, stored.tombstone(), stored.changelogId(), List.of(), Optional.empty()))));
    }

    /** Another merchant's record is two hours ahead, or was written to the second cluster between the mirror's. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void laterTimestampBeforeTheErasureDoesNotAdvanceIt(boolean isOfSecondCluster, boolean hasTails)
            throws IOException {
        mirrorLastSnapshot();
        var other = new ProducerRecord<>(
                Region.INPUT,
                0,
                timestampMs + 7_200_000,
                "other".getBytes(UTF_8),
                createPayment("EUR").value());
        (isOfSecondCluster ? run.target : run.source).getCluster().append(other);
        for (int index = 0; index < 3; index++) {
            timestampMs++;
            sendPayments(run.source, 1, "EUR");
        }
        eraseMerchant();
        run.source.stopWorkers();
        run.mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        if (!hasTails) {
            removeTails();
        }

        restoreTasks();

        assertThat(readNextResult("EUR")).contains("\"total_minor\":1,");
    }

    @Test
    void withdrawnTakeoverKeepsTheErasureOfTheFirstRegion() {
        mirrorLastSnapshot();
        sendPayments(run.source, 3, "EUR");
        eraseMerchant();
        run.source.stopWorkers();
        run.mirrorAll();
        restoreTasks();
        run.runFor(10_000);
        run.target.stopWorkers();
        run.bucket.objects.keySet().removeIf(key -> key.endsWith(".takeover"));

        loseChangelog(run.source, /* losesControl= */ true);
        assertThat(run.source.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH))
                .isTrue();

        run.runFor(10_000);
        sendPayments(run.source, 1, "EUR");
        var results = run.source.readRecords(Region.OUTPUT, 0);
        assertThat(new String(results.get(results.size() - 1).value(), UTF_8)).contains("\"total_minor\":1,");
    }

    /** The task has imported a dump, and can have begun its replay. A request would follow every payment until the takeover. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureIsRefusedUntilTheTakeover(boolean isReplaying) {
        startRegions(1);
        ImportBatch batch = new ImportBatch();
        batch.addTotal("acme".getBytes(UTF_8), "EUR".getBytes(UTF_8), new Total(100, 1));
        if (isReplaying) {
            batch.addHandover(0, 0, /* isFinal= */ false, 0);
        }
        appendImport(batch);

        assertThatThrownBy(() -> ErasureSteps.eraseSubject(
                        run.target.createProcess(), "acme".getBytes(UTF_8), Duration.ofSeconds(5)))
                .hasMessageContaining("waits for a failover or a cut-over");

        batch.clear();
        batch.addHandover(0, 0, /* isFinal= */ true, 0);
        appendImport(batch);
        assertThat(ErasureSteps.eraseSubject(run.target.createProcess(), "acme".getBytes(UTF_8), Duration.ofMinutes(1)))
                .hasSize(1);
    }

    private void appendImport(ImportBatch batch) {
        run.target
                .getCluster()
                .append(new ProducerRecord<>(Payments.IMPORTS.resolveName("app"), 0, 0L, null, batch.toByteArray()));
        run.runFor(5_000);
    }

    @Test
    void erasureInTheWaitingRegionDeletesNoLaterPayment() {
        mirrorLastSnapshot();
        assertThatThrownBy(() -> ErasureSteps.eraseSubject(
                        run.target.createProcess(), "acme".getBytes(UTF_8), Duration.ofSeconds(5)))
                .hasMessageContaining("waits for a failover");
        // A library call, or the command of release 0.4.0, leaves its request.
        var unused = new ControlWriter(
                        run.target.getCluster().connect(),
                        run.target.environment.getTopics().getControl())
                .append(new ControlRecord.ErasureRequest(
                        Erasure.createRequest(new UUID(1, 1), Erasure.hashSubject("app", "acme".getBytes(UTF_8)))));
        sendPayments(run.source, 2, "EUR");
        run.source.stopWorkers();
        run.mirrorAll();

        restoreTasks(catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan()
                .computeHash());

        assertThat(readNextResult("EUR")).contains("\"total_minor\":3,");
    }
}
