package dev.attest.harness.check;

import static dev.attest.harness.check.Records.createRecord;
import static dev.attest.harness.check.Records.formatPayment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.check.Violation.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskCheckerTest {
    /** Offset 3 belongs to an aborted transaction. */
    private static final List<ConsumerRecord<byte[], byte[]>> INPUTS = List.of(
            createRecord(0, 5, "m", formatPayment("a", 10, "eur")),
            createRecord(1, 5, "m", formatPayment("b", 5, "EUR")),
            createRecord(2, 5, "m", formatPayment("a", 99, "EUR")),
            createRecord(4, 5, "m", "{}"));

    private static final String FIRST = formatResult("accepted", "a", 10, 1, 0);
    private static final String SECOND = formatResult("accepted", "b", 15, 2, 1);
    private static final String THIRD = formatResult("duplicate", "a", 15, 2, 2);
    private static final String LAST = "{\"status\":\"rejected\",\"reason\":\"empty\",\"partition\":0,\"offset\":4}";

    private final TaskChecker checker = new TaskChecker(
            0,
            1,
            new PaymentModel(
                    Duration.ofDays(7), new PartitioningModel("any", 0, 1), (merchant, id) -> false, merchant -> null),
            new AcceptedMerchants("any", 1),
            Map.of());

    @ParameterizedTest
    @CsvSource({"0,1,accepted,0", "1,0,accepted,0", "0,1,duplicate,2", "1,0,duplicate,2"})
    void followsTheResultsOfATaskWithTwoPartitions(int first, int second, String firstStatus, long violationCount) {
        var input = createRecord(0, 5, "m", formatPayment("a", 10, "EUR"));
        String secondStatus = firstStatus.equals("accepted") ? "duplicate" : "accepted";
        checker.addResults(
                List.of(
                        createRecord(
                                0,
                                5,
                                "m",
                                formatResult(firstStatus, "a", 10, 1, 0)
                                        .replace("\"partition\":0", "\"partition\":" + first)),
                        createRecord(
                                1,
                                5,
                                "m",
                                formatResult(secondStatus, "a", 10, 1, 0)
                                        .replace("\"partition\":0", "\"partition\":" + second))),
                2,
                0);
        for (int partition = 0; partition < 2; partition++) {
            checker.addInputs(
                    partition,
                    List.of(new ConsumerRecord<>(input.topic(), partition, 0, input.key(), input.value())),
                    1,
                    0);
        }

        CheckReport report = checker.getReport();
        assertThat(report.violationCount()).isEqualTo(violationCount);
        assertThat(report.acceptedCount() + report.duplicateCount()).isEqualTo(2 - violationCount);
    }

    @ParameterizedTest
    @CsvSource({"learned,1", "any,4"})
    void detectsAMerchantThatIsAcceptedInSeveralPartitions(String partitioner, long expectedAcceptedCount) {
        var merchants = new AcceptedMerchants(partitioner, 4);
        long acceptedCount = 0;
        for (int partition = 0; partition < 4; partition++) {
            var model = new PaymentModel(
                    Duration.ofDays(7),
                    new PartitioningModel(partitioner, partition, 4),
                    (merchant, id) -> false,
                    merchant -> null);
            var taskChecker = new TaskChecker(partition, 4, model, merchants, Map.of());
            // The hashes disagree on this merchant, so no partition can tell by itself.
            var input = createRecord(0, 5, "shop", formatPayment("a", 10, "EUR"));
            taskChecker.addInputs(
                    partition,
                    List.of(new ConsumerRecord<>(input.topic(), partition, 0, input.key(), input.value())),
                    1,
                    0);
            taskChecker.addResults(
                    List.of(createRecord(0, 5, "shop", FIRST.replace("\"partition\":0", "\"partition\":" + partition))),
                    1,
                    0);
            CheckReport report = taskChecker.getReport();
            assertThat(report.acceptedCount() + report.violationCount()).isEqualTo(1);
            acceptedCount += report.acceptedCount();
        }
        assertThat(acceptedCount).isEqualTo(expectedAcceptedCount);
    }

    @Test
    void acceptsTheTimestampThatTheBrokerHasSet() {
        var result = createRecord(0, 5, "m", FIRST);
        checker.addInputs(0, INPUTS.subList(0, 1), 1, 0);

        checker.addResults(
                List.of(new ConsumerRecord<>(
                        result.topic(),
                        0,
                        0,
                        99,
                        TimestampType.LOG_APPEND_TIME,
                        0,
                        0,
                        result.key(),
                        result.value(),
                        result.headers(),
                        Optional.empty())),
                1,
                0);

        assertThat(checker.getReport()).isEqualTo(new CheckReport(1, 0, 0, 0, List.of()));
    }

    @Test
    void acceptsCorrectResults() {
        assertThat(findViolations(FIRST, SECOND, THIRD, LAST)).isEmpty();
        assertThat(checker.getReport()).isEqualTo(new CheckReport(2, 1, 1, 0, List.of()));
    }

    @Test
    void detectsADroppedResult() {
        assertThat(findViolations(FIRST, THIRD, LAST)).containsExactly(Kind.MISSING);
    }

    @Test
    void detectsADroppedLastResult() {
        assertThat(findViolations(FIRST, SECOND, THIRD)).containsExactly(Kind.MISSING);
    }

    @Test
    void detectsRepeatedResults() {
        assertThat(findViolations(FIRST, SECOND, FIRST, THIRD, LAST, LAST))
                .containsExactly(Kind.REPEATED, Kind.REPEATED);
    }

    @Test
    void detectsReorderedResults() {
        assertThat(findViolations(FIRST, THIRD, SECOND, LAST)).containsExactly(Kind.MISSING, Kind.REORDERED);
    }

    @ParameterizedTest
    @CsvSource({"accepted,duplicate", "15,16", ":2,:3", "EUR,eur", "\"b\",\"B\""})
    void detectsAWrongField(String correct, String wrong) {
        assertThat(findViolations(FIRST, SECOND.replace(correct, wrong), THIRD, LAST))
                .containsExactly(Kind.WRONG);
    }

    @Test
    void detectsAWrongKeyAndTimestamp() {
        checker.addInputs(0, INPUTS, 5, 0);
        checker.addResults(List.of(createRecord(0, 5, "other", FIRST), createRecord(1, 6, "m", SECOND)), 2, 0);
        assertThat(checker.getReport().violations())
                .extracting(Violation::kind)
                .containsExactly(Kind.WRONG, Kind.WRONG);
    }

    @Test
    void detectsAResultOfAbortedInputAndAnUnreadableResult() {
        assertThat(findViolations(FIRST, SECOND, THIRD, formatResult("accepted", "c", 16, 3, 3), "{", LAST))
                .containsExactly(Kind.UNEXPECTED, Kind.UNEXPECTED);
    }

    @Test
    void recordsWaitsByTheTimeOfTheInput() {
        WaitRecorder waits = new WaitRecorder(WaitRecorder.Origin.INPUT_VISIBLE);
        checker.setWaitRecorder(waits);
        checker.addInputs(0, INPUTS.subList(0, 1), 1, 1000);
        checker.addInputs(0, INPUTS.subList(1, 2), 2, 2000);
        checker.addResults(List.of(createRecord(0, 5, "m", FIRST), createRecord(1, 5, "m", SECOND)), 2, 2050);
        assertThat(waits.getSeries(1000))
                .containsExactly(
                        new WaitRecorder.Summary(1000, 1, 1050, 1050, 1050),
                        new WaitRecorder.Summary(2000, 1, 50, 50, 50));
    }

    @Test
    void measuresTheWaitOfAnInputThatWasReadLateFromItsArrival() {
        checker.addVisibleEnd(0, 1, 1_000);
        checker.addVisibleEnd(0, 2, 9_000);
        WaitRecorder waits = new WaitRecorder(WaitRecorder.Origin.INPUT_VISIBLE);
        checker.setWaitRecorder(waits);
        checker.addInputs(0, INPUTS.subList(0, 2), 2, 39_000);
        checker.addResults(List.of(createRecord(0, 5, "m", FIRST), createRecord(1, 5, "m", SECOND)), 2, 57_000);
        assertThat(waits.getSeries(1000))
                .extracting(WaitRecorder.Summary::maxMs)
                .containsExactly(56_000L, 48_000L);
    }

    /** Adds the results before the inputs, as happens when the output reader is ahead. */
    private List<Kind> findViolations(String... results) {
        checker.addResults(
                Stream.of(results).map(value -> createRecord(0, 5, "m", value)).toList(), results.length, 0);
        checker.addInputs(0, INPUTS, 5, 0);
        checker.reportMissingResults(0, 5);
        return checker.getReport().violations().stream().map(Violation::kind).toList();
    }

    private static String formatResult(String status, String paymentId, long total, long count, long offset) {
        return """
                {"status":"%s","payment_id":"%s","currency":"EUR","total_minor":%d,"payment_count":%d,\
                "partition":0,"offset":%d}""".formatted(status, paymentId, total, count, offset);
    }
}
