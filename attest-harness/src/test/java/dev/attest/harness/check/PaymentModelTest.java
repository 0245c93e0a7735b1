package dev.attest.harness.check;

import static dev.attest.harness.check.Records.createRecord;
import static dev.attest.harness.check.Records.formatPayment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.check.PartitioningModel;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.OpeningTotal;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentModelTest {
    private final PaymentModel model = new PaymentModel(
            Duration.ofSeconds(10),
            new PartitioningModel("any", 0, 1),
            (merchant, id) -> id.equals("imported"),
            merchant -> new OpeningTotal(merchant, "CHF", 70, 2));

    @Test
    void expiresAnIdOneSecondAfterTheWindowAndDoesNotRenewIt() {
        assertThat(applyPayment(1999, "a", 1)).isEqualTo("accepted");
        assertThat(applyPayment(11_999, "a", 1)).isEqualTo("duplicate");
        assertThat(applyPayment(12_000, "a", 1)).isEqualTo("accepted");
    }

    @Test
    void timestampsWithStreamTimeAndIgnoresFarFutureTimestamps() {
        applyPayment(50_000, "a", 1);
        applyPayment(0, "late", 1);
        applyPayment(3_600_001, "future", 1);
        assertThat(applyPayment(60_000, "late", 1)).isEqualTo("duplicate");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 1_900_000_000_000L})
    void timestampsWithTheClockIfTheTimestampIsInvalid(long invalidTimestampMs) {
        long nowMs = 1_800_000_000_000L;
        assertThat(Stream.of(invalidTimestampMs, nowMs + 10_000, nowMs + 11_000)
                        .map(timestampMs -> model.apply(
                                        createRecord(0, timestampMs, "m", formatPayment("a", 1, "EUR")), nowMs)
                                .status()))
                .containsExactly("accepted", "duplicate", "accepted");
    }

    @Test
    void judgesAMisroutedMerchantByThePartitionerSetting() {
        assertThat(applyMisroutedPayment("learned", 3)).isEqualTo(PaymentModel.HALT);
        assertThat(applyMisroutedPayment("learned", 20)).isEqualTo(PaymentModel.HALT);
        assertThat(applyMisroutedPayment("murmur2", 0)).isEqualTo("rejected");
        assertThat(applyMisroutedPayment("any", 20)).isEqualTo("accepted");
    }

    private static String applyMisroutedPayment(String partitioner, int earlierMerchantCount) {
        PaymentModel model = new PaymentModel(
                Duration.ofSeconds(10),
                new PartitioningModel(partitioner, 0, 4),
                (merchant, id) -> false,
                merchant -> null);
        Map<Boolean, List<String>> byOwnership = IntStream.range(0, 200)
                .mapToObj(index -> "m" + index)
                .collect(Collectors.partitioningBy(merchant ->
                        Utils.toPositive(Utils.murmur2(merchant.getBytes(StandardCharsets.UTF_8))) % 4 == 0));
        Function<String, String> apply =
                merchant -> model.apply(createRecord(0, 0, merchant, formatPayment("a", 1, "EUR")), 0)
                        .status();
        assertThat(byOwnership.get(true).subList(0, earlierMerchantCount).stream()
                        .map(apply))
                .allMatch("accepted"::equals);
        return apply.apply(byOwnership.get(false).get(0));
    }

    @Test
    void forgetsAPaymentThatOverflows() {
        applyPayment(0, "a", Long.MAX_VALUE);
        assertThat(applyPayment(0, "b", 1)).isEqualTo("rejected");
        assertThat(applyPayment(0, "a", 1)).isEqualTo("duplicate");
        assertThat(applyPayment(0, "b", -1)).isEqualTo("accepted");
    }

    @Test
    void addsPaymentsToTheOpeningTotalOfTheirCurrency() {
        model.apply(createRecord(0, 0, "m", formatPayment("a", 5, "CHF")), 0);
        assertThat(model.apply(createRecord(1, 0, "m", formatPayment("b", 5, "chf")), 0))
                .isEqualTo(new Result("accepted", "b", "CHF", 80, 4, 0, 1));
    }

    @Test
    void knowsPreloadedIds() {
        assertThat(applyPayment(0, "imported", 1)).isEqualTo("duplicate");
    }

    @Test
    void comparesIdsAfterUnescapingAndIgnoresAByteOrderMark() {
        applyPayment(0, "a", 1);
        String value = "\uFEFF" + formatPayment("\\u0061", 1, "usd");
        assertThat(model.apply(createRecord(1, 0, "m", value), 0))
                .isEqualTo(new Result("duplicate", "a", "USD", 0, 0, 0, 1));
    }

    @Test
    void rejectsEveryMalformedEvent() {
        PaymentSource source =
                new PaymentSource(Workload.DEFAULT.withMalformedShare(1).withIdStyle(IdStyle.MIXED));
        for (int index = 0; index < 2000; index++) {
            assertThat(applyEvent(source.createEvent(index))).isEqualTo("rejected");
        }
    }

    @Test
    void findsTheSameDuplicatesAsAnExactSet() {
        PaymentSource source =
                new PaymentSource(Workload.DEFAULT.withStormShare(0.1).withIdStyle(IdStyle.MIXED));
        Set<String> values = new HashSet<>();
        for (int index = 0; index < 100_000; index++) {
            PaymentSource.Event event = source.createEvent(index);
            boolean isNew = values.add(new String(event.value(), StandardCharsets.UTF_8));
            assertThat(applyEvent(event)).isEqualTo(isNew ? "accepted" : "duplicate");
        }
        assertThat(values.size()).isBetween(87_500, 89_000);
    }

    private String applyEvent(PaymentSource.Event event) {
        return model.apply(createRecord(0, 0, event.key(), event.value()), 0).status();
    }

    private String applyPayment(long timestampMs, String paymentId, long amountMinor) {
        return model.apply(createRecord(0, timestampMs, "m", formatPayment(paymentId, amountMinor, "EUR")), 0)
                .status();
    }
}
