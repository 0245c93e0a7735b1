package dev.attest.examples;

import static dev.attest.examples.UnpaidOrders.ORDERS;
import static dev.attest.examples.UnpaidOrders.RECEIPTS;
import static dev.attest.examples.UnpaidOrders.REMINDERS;
import static dev.attest.examples.UnpaidOrders.UNPAID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.InputRecord;
import dev.attest.testkit.TestDriver;
import org.junit.jupiter.api.Test;

class UnpaidOrdersTest {
    private static final long MINUTE_MS = 60_000;

    @Test
    void onlyTheUnpaidOrderGetsAReminder() {
        TestDriver driver = new TestDriver(UnpaidOrders.createApplication());
        driver.send(ORDERS, "order-1", "ada", 0);
        driver.send(ORDERS, "order-2", "grace", MINUTE_MS);
        driver.send(RECEIPTS, "order-1", "paid", 5 * MINUTE_MS);
        driver.crashAndRecover();
        driver.send(ORDERS, "order-3", "edsger", 20 * MINUTE_MS);

        assertThat(driver.readOutput(REMINDERS))
                .extracting(InputRecord::getValue)
                .containsExactly("grace");
        String customer =
                driver.readCommitted(0, state -> state.getKeyValueStore(UNPAID).get("order-3"));
        assertThat(customer).isEqualTo("edsger");
    }
}
