package dev.attest.faults.simulation.life;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.life.PaymentsLifeModel.Row;
import dev.attest.plan.Loss;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives the models right and wrong results of one key. Each payment has the amount 1. */
class LifeModelTest {
    private static final String KEY = "acme";
    private static final long OPENING = PaymentsLifeModel.MIN_OPENING_MINOR;

    private final PaymentsLifeModel payments = new PaymentsLifeModel(1, 40, new Coverage());
    private final CounterLifeModel counter = new CounterLifeModel(1, new Coverage());
    private final List<ConsumerRecord<byte[], byte[]>> input = new ArrayList<>();
    private final List<ConsumerRecord<byte[], byte[]>> output = new ArrayList<>();
    private LifeModel model = payments;

    private static ConsumerRecord<byte[], byte[]> createRecord(SentRecord record, String value) {
        var copy = new ConsumerRecord<>("topic", 0, 0, KEY.getBytes(UTF_8), value.getBytes(UTF_8));
        record.toProducerRecord().headers().forEach(copy.headers()::add);
        return copy;
    }

    private SentRecord sendRecord(String id, long timeSeconds) {
        SentRecord record = model.addRecord(LifeJob.INPUT, KEY, id, 1, 1_000 * timeSeconds);
        input.add(createRecord(record, ""));
        return record;
    }

    private void addResult(SentRecord record, String status, long totalMinor, long count) {
        output.add(createRecord(
                record,
                "{\"status\":\"%s\",\"payment_id\":\"%s\",\"currency\":\"EUR\",\"total_minor\":%d,\"payment_count\":%d,}"
                        .formatted(status, record.id(), totalMinor, count)));
    }

    private boolean checkResults() {
        return model.checkResults(0, output, List.of(input));
    }

    private void expectVerdict(boolean isRight) {
        if (isRight) {
            assertThat(checkResults()).isTrue();
        } else {
            assertThatThrownBy(this::checkResults).isInstanceOf(AssertionError.class);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "40, duplicate, 1, true",
        "40, accepted, 2, false",
        "41, accepted, 2, true",
        "41, duplicate, 1, false",
        "40, duplicate, 2, false"
    })
    void retryFollowsTheWindow(long timeSeconds, String status, long total, boolean isRight) {
        addResult(sendRecord("a", 0), "accepted", 1, 1);
        addResult(sendRecord("a", timeSeconds), status, total, total);
        expectVerdict(isRight);
    }

    @Test
    void forgottenLongerWindowFails() {
        payments.beginDeployment(80);
        payments.endDeployment(80);
        addResult(sendRecord("a", 0), "accepted", 1, 1);
        addResult(sendRecord("a", 60), "accepted", 2, 2);
        expectVerdict(false);
    }

    @Test
    void missingResultIsIncompleteUntilALaterOneFails() {
        sendRecord("a", 0);
        assertThat(checkResults()).isFalse();
        addResult(sendRecord("b", 0), "accepted", 1, 1);
        expectVerdict(false);
    }

    @Test
    void repeatedResultFails() {
        SentRecord record = sendRecord("a", 0);
        addResult(record, "accepted", 1, 1);
        addResult(record, "duplicate", 1, 1);
        assertThatThrownBy(this::checkResults).hasMessageContaining("second result");
    }

    @ParameterizedTest
    @CsvSource({"true, 1, true", "true, 2, false", "false, 1, false"})
    void totalRestartsOnlyAtAnErasure(boolean isErased, long total, boolean isRight) {
        addResult(sendRecord("a", 0), "accepted", 1, 1);
        if (isErased) {
            model.addErasure(KEY);
        }
        addResult(sendRecord("b", 0), "accepted", total, total);
        expectVerdict(isRight);
    }

    @ParameterizedTest
    @CsvSource({"duplicate, 0, true", "accepted, 1, false", "duplicate, 1, false"})
    void lookbackGivesIdsButNoTotal(String status, long total, boolean isRight) {
        sendRecord("a", 0);
        model.setStart(LifeJob.INPUT);
        addResult(sendRecord("a", 1), status, total, total);
        expectVerdict(isRight);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, true", "false, 2, false", "true, 0, false", "true, 1, true", "true, 2, false"})
    void lostImportCountsOnceAfterItsRepetition(boolean isRepeated, long openingCount, boolean isRight) {
        Row row = new Row(KEY, "", 0, OPENING, 0);
        payments.addImport(row);
        payments.doubtImport(row);
        if (isRepeated) {
            payments.addImport(row);
        }
        addResult(sendRecord("a", 0), "accepted", 1 + openingCount * OPENING, 1);
        expectVerdict(isRight);
    }

    @Test
    void lossWithoutAReasonIsNotAccepted() {
        addResult(sendRecord("a", 0), "accepted", 1, 1);
        assertThat(Loss.Kind.values()).noneMatch(kind -> model.acceptLoss(kind, 0, number -> true));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lossOfATaskExcusesNoOtherOne(int task) {
        model.excuseTask(task, "a loss");
        addResult(sendRecord("a", 0), "accepted", 2, 2);
        assertThatThrownBy(this::checkResults)
                .isInstanceOf(task == 0 ? LifeModel.ExcusedFailure.class : AssertionError.class);
    }

    private void addVersion(int countsVersion, boolean hasExtraStore) {
        model = counter;
        counter.addVersion(new CounterVersion(countsVersion, hasExtraStore, List.of(LifeJob.INPUT), Set.of()));
    }

    private void countRecord(String result) {
        SentRecord record = sendRecord("a", 0);
        output.add(createRecord(record, record.number() + " " + result));
    }

    @ParameterizedTest
    @CsvSource({"2 1 1003 1, true", "2 1 2 1, false", "2 1 3005 1, false", "2 1 1003 2, false", "2 2 1003 1, false"})
    void migrationAppliesOnceAndARemovedStoreReturnsEmpty(String result, boolean isRight) {
        addVersion(1, true);
        countRecord("0 0 1 1");
        addVersion(2, false);
        addVersion(2, true);
        countRecord(result);
        expectVerdict(isRight);
    }

    @ParameterizedTest
    @ValueSource(strings = {"named", "not named", "not printed", "outdated"})
    void repeatNeedsALossThatNamesIt(String loss) {
        addVersion(1, false);
        countRecord("0 0 1 0");
        if (!loss.equals("not printed")) {
            assertThat(model.acceptLoss(Loss.Kind.REPEATED_RESULTS, 0, number -> !loss.equals("not named")))
                    .isTrue();
        }
        if (loss.equals("outdated")) {
            countRecord("0 1 2 0");
        }
        output.addAll(List.copyOf(output));
        expectVerdict(loss.equals("named"));
    }
}
