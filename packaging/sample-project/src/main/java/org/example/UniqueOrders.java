package org.example;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.config.AttestConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;

/** Passes on each customer's order ID once a day. The only argument is a properties file. */
public final class UniqueOrders {
    static final Topic<String, String> ORDERS = Topic.of("orders", Serdes.String(), Serdes.String());
    static final Topic<String, String> UNIQUE_ORDERS = Topic.of("unique-orders", Serdes.String(), Serdes.String());

    private UniqueOrders() {}

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }

    static Application createApplication() {
        var seenIds = WindowedSetSpec.of("seen-ids", Serdes.String(), Serdes.String(), Duration.ofDays(1));
        return Application.builder()
                .addStore(seenIds)
                .addOutput(UNIQUE_ORDERS)
                .addInput(
                        ORDERS,
                        Processors.deduplicate(seenIds, InputRecord::requireValue, Processors.forward(UNIQUE_ORDERS)))
                .build();
    }
}
