package org.example;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Bean;
import org.springframework.core.env.Environment;
import org.springframework.kafka.support.serializer.ParseStringDeserializer;
import org.springframework.kafka.support.serializer.ToStringSerializer;

/** Counts each customer's orders. */
@SpringBootApplication
public class OrderCounts {
    public static void main(String[] arguments) {
        try (var context = SpringApplication.run(OrderCounts.class, arguments)) {
            // A failure of the worker ends the application, so that its supervisor restarts it.
            context.getBean(RunningWorker.class).awaitTermination();
        }
    }

    /** Spring closes the worker at shutdown, which hands its tasks over. */
    @Bean
    RunningWorker startWorker(Environment environment) {
        Properties settings = Binder.get(environment).bindOrCreate("attest", Properties.class);
        return Attest.start(createApplication(), AttestConfig.of(settings));
    }

    private static Application createApplication() {
        var countSerde = Serdes.serdeFrom(
                new ToStringSerializer<Long>(), new ParseStringDeserializer<>(text -> Long.valueOf(text)));
        var results = Topic.of("order-counts", Serdes.String(), countSerde);
        var counts = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
        return Application.builder()
                .addStore(counts)
                .addOutput(results)
                .addInput(Topic.of("orders", Serdes.String(), Serdes.String()), context -> {
                    var store = context.getKeyValueStore(counts);
                    var output = context.getOutput(results);
                    return order -> {
                        long count = Objects.requireNonNullElse(store.get(order.requireKey()), 0L) + 1;
                        store.put(order.requireKey(), count);
                        output.emit(order.getKey(), count);
                    };
                })
                .build();
    }
}
