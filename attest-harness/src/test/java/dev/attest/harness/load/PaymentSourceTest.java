package dev.attest.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaymentSourceTest {
    private final PaymentSource source = new PaymentSource(Workload.DEFAULT.withMerchants(9_000_000, 1));

    @Test
    void dependsOnTheSeedAlone() {
        assertThat(new PaymentSource(Workload.DEFAULT).getPaymentId(7)).isEqualTo(source.getPaymentId(7));
        assertThat(new PaymentSource(Workload.DEFAULT.withSeed(2)).getPaymentId(7))
                .isNotEqualTo(source.getPaymentId(7));
        assertThat(UUID.fromString(source.getPaymentId(7)).version()).isEqualTo(4);
    }

    @Test
    void skewsTrafficAcrossManyMerchants() {
        Map<String, Long> counts = IntStream.range(0, 100_000)
                .mapToObj(source::getMerchantId)
                .collect(Collectors.groupingBy(merchant -> merchant, Collectors.counting()));
        assertThat(counts.get("merchant-0")).isBetween(4000L, 4700L);
        assertThat(counts.size()).isGreaterThan(40_000);
    }

    @Test
    void recognizesExactlyThePaymentsOfAPrefix() {
        for (long index = 0; index < 200; index++) {
            assertThat(source.containsPayment(100, source.getMerchantId(index), source.getPaymentId(index)))
                    .isEqualTo(index < 100);
            assertThat(source.containsPayment(100, "other", source.getPaymentId(index)))
                    .isFalse();
        }
    }
}
