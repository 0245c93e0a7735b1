package dev.attest.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.api.StartPosition;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.Definition;
import dev.attest.control.FirstStartOptions;
import dev.attest.control.LogMonitor;
import dev.attest.control.PatternResultFormat;
import dev.attest.control.RegistrationContext;
import dev.attest.control.ResultFormat;
import dev.attest.control.WorkerId;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.payments.ImportContent;
import dev.attest.payments.InputFormats;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;
import dev.attest.program.Program;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Loop;
import dev.attest.runtime.RandomIds;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The first start of a payments application is refused if it would repeat results. {@code FirstStartIT} uses real workers. */
class FirstStartAdmissionTest {
    private static final int PARTITION_COUNT = 40;
    private static final int LAST_PARTITION = PARTITION_COUNT - 1;

    private Scheduler scheduler;
    private SimulatedCluster cluster;
    private ResultFormat resultFormat = new PatternResultFormat(
            PaymentResults.RESULT_PATTERN, PaymentResults::parsePaymentId, ImportContent::findTakeoverOffsets, null);
    private boolean isHeld;
    private StartPosition start = StartPosition.OLDEST;

    FirstStartAdmissionTest() {
        createCluster(1);
    }

    private void createCluster(long seed) {
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(scheduler);
    }

    @Test
    void secondApplicationIsRefusedAndCanStartWithAnotherOutput() {
        assertAdmitted(new Host("first", "input", "output"));
        assertRefused(
                new Host("second", "input", "output"), "application 'first' also reads [input] and writes [output]");
        assertAdmitted(new Host("second", "input", "other-output"));
        assertAdmitted(new Host("third", "other-input", "output"));
    }

    @Test
    void refusedApplicationBlocksNoOtherOne() {
        assertAdmitted(new Host("first", "input", "output"));
        assertRefused(new Host("second", "input", "output"), "'first'");
        Topics.createInternal("first").listAll().forEach(cluster::deleteTopic);
        assertAdmitted(new Host("third", "input", "output"));
    }

    @Test
    void declarationIsNeededOnlyAtTheFirstStart() {
        assertAdmitted(new Host("first", "input", "output"));
        assertAdmitted(new Host("second", "input", "output", "first"));
        assertAdmitted(new Host("first", "input", "output"));
        assertAdmitted(new Host("second", "input", "output"));
        assertRefused(new Host("third", "input", "output", "first"), "'second'");
        assertAdmitted(new Host("third", "input", "output", "*"));
    }

    @Test
    void recreatedInputIsAnotherTopic() {
        assertAdmitted(new Host("first", "input", "output"));
        cluster.createTopic("input", PARTITION_COUNT, 1 << 20);
        assertAdmitted(new Host("second", "input", "output"));
    }

    @Test
    void unavailableControlTopicOfAnotherApplicationDelaysTheDecision() {
        assertAdmitted(new Host("first", "input", "output"));
        SimulatedPartition control =
                cluster.getPartition(Topics.createInternal("first").getControl());
        control.beginOutage();
        Host second = new Host("second", "input", "output");
        runHosts(30_000, second);
        assertThat(second.monitor.isStarted()).isFalse();
        control.endOutage();
        assertRefused(second, "'first'");
    }

    @Test
    void atMostOneOfTwoConcurrentApplicationsStarts() {
        for (int seed = 0; seed < 60; seed++) {
            createCluster(seed);
            Host first = new Host("first", "input", "output");
            Host peer = new Host("first", "input", "output");
            runHosts(seed / 3, first, peer);
            Host second = new Host("second", "input", "output");
            runHosts(1_000, first, peer, second);
            assertThat(List.of(first, peer, second)).allMatch(host -> host.refusal != null || host.monitor.isStarted());
            assertThat(second.monitor.isStarted() && (first.monitor.isStarted() || peer.monitor.isStarted()))
                    .as("both have started with seed %d", seed)
                    .isFalse();
        }
    }

    @Test
    void existingResultCausesARefusalUntilAReset() {
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").commit();
        scheduler.runFor(100);
        for (int count = 0; count < 3_000; count++) {
            cluster.append(createRecord("output", "another producer's record"));
        }
        assertRefused(host, "offset 0 of output-39 is already the result of offset 0 of input-39");

        assertThat(scheduler.runUntil(cluster.connect("app").clearStateFlag()::isDone, 1_000))
                .isTrue();
        assertAdmitted(new Host("app", "input", "output"));
    }

    @Test
    void abortedResultsAreAccepted() {
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").abort();
        cluster.append(createRecord("output", "another producer's record"));
        scheduler.runFor(100);
        assertAdmitted(host);
    }

    @Test
    void resultBesideAnotherApplicationCausesARefusalUntilAResetOrADeclaration() {
        assertAdmitted(new Host("other", "other-input", "output"));
        appendResult("p-2").commit();
        Host host = new Host("app", "input", "output");
        assertRefused(host, "can be the result of an earlier record of [input]");
        assertThat(host.refusal).contains("application 'other'");

        assertAdmitted(new Host("declared", "empty-input", "output", "other"));
        assertThat(scheduler.runUntil(cluster.connect("app").clearStateFlag()::isDone, 1_000))
                .isTrue();
        assertAdmitted(new Host("app", "input", "output"));
    }

    @Test
    void resultOfAnExpiredPaymentCausesARefusalUntilAReset() {
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").commit();
        appendPayment("p-2");
        scheduler.runFor(100);
        cluster.getPartition(new TopicPartition("input", LAST_PARTITION)).deleteBefore(1);
        assertRefused(host, "offset 0 of output-39 can be the result of an earlier record of [input]");
        assertThat(host.refusal).contains("attest reset", "attest restore", "topics.shared.with");

        assertThat(scheduler.runUntil(cluster.connect("app").clearStateFlag()::isDone, 1_000))
                .isTrue();
        assertAdmitted(new Host("app", "input", "output"));
    }

    @Test
    void outputWhoseRecordsHaveAllExpiredCausesARefusalUntilAReset() {
        Host host = new Host("app", "input", "output");
        appendResult("p-1").commit();
        scheduler.runFor(100);
        cluster.getPartition(new TopicPartition("output", LAST_PARTITION)).deleteBefore(2);

        assertRefused(host, "offset 1 of output-39 has expired");

        assertThat(scheduler.runUntil(cluster.connect("app").clearStateFlag()::isDone, 1_000))
                .isTrue();
        assertAdmitted(new Host("app", "input", "output"));
    }

    @Test
    void markerAfterExpiredResultsCausesARefusal() {
        Host host = new Host("app", "input", "output");
        appendResult("p-1").commit();
        scheduler.runFor(100);
        cluster.getPartition(new TopicPartition("output", LAST_PARTITION)).deleteBefore(1);

        assertRefused(host, "offset 0 of output-39 has expired");
    }

    @Test
    void resultOfARecreatedInputCausesARefusalWhetherItIsEmptyOrRefilled() {
        Host host = new Host("app", "input", "output");
        appendResult("p-1").commit();
        assertRefused(host, "can be the result of an earlier record of [input]");

        appendPayment("p-2");
        assertRefused(new Host("app", "input", "output"), "can be the result of an earlier record of [input]");
        assertAdmitted(new Host("app", "input", "output", "another-system"));
    }

    @Test
    void resultBeforeTheStartPositionCausesARefusal() {
        start = StartPosition.END;
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").commit();
        assertRefused(host, "can be the result of an earlier record of [input]");
    }

    @Test
    void takeoverIsRefusedAfterAResultAtItsStartOffsetWhosePaymentIsGone() {
        takeOverAt(0);
        Host host = new Host("app", "input", "output");
        appendResult("p-1").commit();
        assertRefused(host, "can be the result of an earlier record of [input]");

        takeOverAt(1);
        assertAdmitted(new Host("app", "input", "output"));
    }

    private void takeOverAt(long offset) {
        isHeld = true;
        resultFormat = new PatternResultFormat(
                PaymentResults.RESULT_PATTERN,
                PaymentResults::parsePaymentId,
                ImportContent::findTakeoverOffsets,
                partition -> offset);
    }

    @Test
    void jobWithoutAResultFormatIsRefusedAlsoIfItsInputIsEmpty() {
        resultFormat = null;
        Host host = new Host("app", "input", "output");
        appendResult("p-1").commit();
        assertRefused(host, "offset 0 of output-39 is committed, and can be a result of [input]");
    }

    @Test
    void jobWithoutAResultFormatIsRefusedAfterACommittedTransactionInItsOutput() {
        resultFormat = null;
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-2").commit();
        assertRefused(host, "offset 0 of output-39 is committed, and can be a result of [input]");

        assertAdmitted(new Host("app", "input", "output", "another-system"));
        assertRefused(new Host("without-input", "empty-input", "output"), "application 'app'");
    }

    @Test
    void jobWithoutAResultFormatAcceptsPlainAndAbortedRecords() {
        resultFormat = null;
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").abort();
        cluster.append(createRecord("output", "another producer's record"));
        assertAdmitted(host);
    }

    @Test
    void handoverWithoutAResultFormatAcceptsTheResultsOfTheOldSystem() {
        resultFormat = null;
        isHeld = true;
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").commit();
        assertAdmitted(host);
    }

    @Test
    void takeoverIsRefusedOnlyAfterACommittedResultAtItsStartOffset() {
        takeOverAt(0);
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        appendResult("p-1").commit();
        assertRefused(host, "is already the result of offset 0 of input-39");

        takeOverAt(1);
        assertAdmitted(new Host("app", "input", "output"));
    }

    @Test
    void takeoverAcceptsTheResultsOfASystemWithoutTransactions() {
        takeOverAt(0);
        Host host = new Host("app", "input", "output");
        appendPayment("p-1");
        cluster.append(createResult("p-1"));
        assertAdmitted(host);
    }

    private void appendPayment(String paymentId) {
        cluster.append(createRecord(
                "input", "{\"payment_id\":\"" + paymentId + "\",\"currency\":\"EUR\",\"amount_minor\":1}"));
    }

    private SimulatedTransaction appendResult(String paymentId) {
        SimulatedTransaction transaction = cluster.beginTransaction();
        transaction.append(createResult(paymentId));
        return transaction;
    }

    private static ProducerRecord<byte[], byte[]> createResult(String paymentId) {
        return createRecord(
                "output",
                "{\"status\":\"accepted\",\"payment_id\":\"" + paymentId
                        + "\",\"currency\":\"EUR\",\"total_minor\":1,\"payment_count\":1,\"partition\":"
                        + LAST_PARTITION + ",\"offset\":0}");
    }

    private static ProducerRecord<byte[], byte[]> createRecord(String topic, String value) {
        return new ProducerRecord<>(topic, LAST_PARTITION, "merchant".getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private void assertAdmitted(Host host) {
        runHosts(2_000, host);
        assertThat(host.refusal).isNull();
        assertThat(host.monitor.getRunnableAgreement()).isNotNull();
    }

    private void assertRefused(Host host, String expected) {
        runHosts(2_000, host);
        assertThat(host.refusal).contains(expected);
        assertThat(host.control.getIdentities()).isEmpty();
        assertThat(host.control.getRoster().listMembers()).isEmpty();
    }

    private void runHosts(long durationMs, Host... hosts) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            Stream.of(hosts).filter(host -> host.refusal == null).forEach(Host::step);
            scheduler.runFor(1);
        }
    }

    /** The registration of one worker. */
    private final class Host extends Loop {
        final ControlReader control;
        final LogMonitor monitor;
        String refusal;

        Host(String id, String input, String output, String... sharingIds) {
            super(scheduler);
            Program program = new ApplicationProgram(
                    Payments.createApplication(
                            input, output, Duration.ofDays(7), Partitioner.LEARNED, isHeld, InputFormats.PLAIN, start),
                    id);
            Topics topics = program.getTopics();
            Set<String> existing =
                    cluster.describeTopics(topics.listAll()).topics().keySet();
            topics.listAll().stream()
                    .filter(topic -> !existing.contains(topic))
                    .forEach(topic -> cluster.createTopic(topic, PARTITION_COUNT, 1 << 20));
            Log log = cluster.connect(id);
            Supplier<UUID> ids = () -> RandomIds.createId(scheduler.getRandom());
            control = new ControlReader(log, topics.getControl(), this);
            monitor = new LogMonitor(
                    log,
                    program,
                    control,
                    this,
                    30_000,
                    new RegistrationContext(
                            new ControlRecord.Member(
                                    new WorkerId(ids.get(), ids.get()),
                                    "",
                                    FeatureLevel.LATEST.getNumber(),
                                    Definition.create(topics, program.getStores())),
                            ids,
                            taskCount -> null,
                            taskCount -> null,
                            List::of,
                            FeatureLevel.MINIMUM,
                            () -> true,
                            new FirstStartOptions(Set.of(sharingIds), resultFormat),
                            Clock.SYSTEM,
                            /* snapshotSearch= */ null));
        }

        @Override
        protected void runStep() {
            control.poll(changedPartition -> {});
            try {
                monitor.poll();
            } catch (ConfigurationException e) {
                refusal = e.getMessage();
            }
        }
    }
}
