package dev.attest.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.check.PartitioningModel;
import dev.attest.faults.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** {@code attest check} for a task with two partitions. Each has one payment, and the broker has appended them an hour apart. */
class PartitionOrderCheckTest {
    private static final long START_TIME_MS = 1_700_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    private TimestampType timestampType = TimestampType.LOG_APPEND_TIME;

    private ConsumerRecord<byte[], byte[]> createRecord(int partition, long offset, int inputPartition, String value) {
        return new ConsumerRecord<>(
                "topic",
                partition,
                offset,
                START_TIME_MS + inputPartition * HOUR_MS,
                timestampType,
                0,
                0,
                "shop".getBytes(UTF_8),
                value.getBytes(UTF_8),
                new RecordHeaders(),
                Optional.empty());
    }

    /** The results have the totals of a task that processes the input partitions in the order of {@code partitions}. */
    private CheckReport checkResults(int... partitions) {
        PaymentModel model = new PaymentModel(
                Duration.ofDays(7), new PartitioningModel("any", 0, 1), (merchant, id) -> false, merchant -> null);
        TaskChecker checker = new TaskChecker(0, 1, model, new AcceptedMerchants("any", 1), Map.of());
        long nowMs = START_TIME_MS + 2 * HOUR_MS;
        for (int partition : partitions) {
            String payment = "{\"payment_id\":\"p%d\",\"amount_minor\":1,\"currency\":\"EUR\"}".formatted(partition);
            checker.addInputs(partition, List.of(createRecord(partition, 0, partition, payment)), 1, nowMs);
        }
        for (int index = 0; index < partitions.length; index++) {
            String result = """
                    {"status":"accepted","payment_id":"p%1$d","currency":"EUR","total_minor":%2$d,"payment_count":%2$d,\
                    "partition":%1$d,"offset":0}""".formatted(partitions[index], index + 1);
            checker.addResults(List.of(createRecord(0, index, partitions[index], result)), index + 1, nowMs);
        }
        return checker.getReport();
    }

    @Test
    void acceptsResultsInTimestampOrder() {
        CheckReport report = checkResults(0, 1);

        assertThat(report.acceptedCount()).isEqualTo(2);
        assertThat(report.violationCount()).isZero();
    }

    @Test
    void reportsAResultThatOvertakesAnEarlierPaymentOfAnotherPartition() {
        assertThat(checkResults(1, 0).violationCount())
                .as("violations of the order between partitions")
                .isPositive();
    }

    @Test
    @KnownBug("violations of the order of producers' timestamps")
    void reportsAResultThatOvertakesAPaymentWithAnEarlierProducerTimestamp() {
        timestampType = TimestampType.CREATE_TIME;

        assertThat(checkResults(1, 0).violationCount())
                .as("violations of the order of producers' timestamps")
                .isPositive();
    }
}
