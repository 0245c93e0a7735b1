package org.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.attest.api.InputRecord;
import dev.attest.testkit.TestDriver;
import java.util.List;
import org.junit.jupiter.api.Test;

class UniqueOrdersTest {
    @Test
    void remembersOrdersAcrossACrash() {
        TestDriver driver = new TestDriver(UniqueOrders.createApplication());
        driver.send(UniqueOrders.ORDERS, "customer", "order-1", 0);
        driver.processInput();
        driver.crashAndRecover();
        driver.send(UniqueOrders.ORDERS, "customer", "order-1", 1);
        driver.send(UniqueOrders.ORDERS, "customer", "order-2", 2);

        assertEquals(
                List.of("order-1", "order-2"),
                driver.readOutput(UniqueOrders.UNIQUE_ORDERS).stream()
                        .map(InputRecord::getValue)
                        .toList());
    }

    @Test
    void inheritsNeitherABrokerNorMicrometer() {
        assertThrows(ClassNotFoundException.class, () -> Class.forName("kafka.Kafka"));
        assertThrows(ClassNotFoundException.class, () -> Class.forName("io.micrometer.core.instrument.Meter"));
    }
}
