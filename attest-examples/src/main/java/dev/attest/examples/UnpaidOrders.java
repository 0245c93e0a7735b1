package dev.attest.examples;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerHandler;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;

/** Sends a reminder for each order that has no receipt 15 minutes after it was placed. */
public final class UnpaidOrders {
    public static final Topic<String, String> ORDERS = Topic.of("orders", Serdes.String(), Serdes.String());
    public static final Topic<String, String> RECEIPTS = Topic.of("receipts", Serdes.String(), Serdes.String());
    public static final Topic<String, String> REMINDERS = Topic.of("reminders", Serdes.String(), Serdes.String());

    public static final KeyValueSpec<String, String> UNPAID =
            KeyValueSpec.of("unpaid", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> DEADLINES = TimerSpec.of("deadlines", Serdes.String());

    private static final long PAYMENT_PERIOD_MS = Duration.ofMinutes(15).toMillis();

    private UnpaidOrders() {}

    public static Application createApplication() {
        return Application.builder()
                .addStore(UNPAID)
                .addOutput(REMINDERS)
                .addInput(ORDERS, UnpaidOrders::recordOrders)
                .addInput(RECEIPTS, UnpaidOrders::recordReceipts)
                .addTimers(DEADLINES, UnpaidOrders::sendReminders)
                .build();
    }

    private static Processor<String, String> recordOrders(TaskContext task) {
        KeyValueStore<String, String> unpaid = task.getKeyValueStore(UNPAID);
        Timers<String> deadlines = task.getTimers(DEADLINES);
        return order -> {
            unpaid.put(order.requireKey(), order.requireValue());
            deadlines.schedule(order.requireKey(), order.getTimestampMs() + PAYMENT_PERIOD_MS);
        };
    }

    private static Processor<String, String> recordReceipts(TaskContext task) {
        KeyValueStore<String, String> unpaid = task.getKeyValueStore(UNPAID);
        return receipt -> unpaid.delete(receipt.requireKey());
    }

    private static TimerHandler<String> sendReminders(TaskContext task) {
        KeyValueStore<String, String> unpaid = task.getKeyValueStore(UNPAID);
        Output<String, String> reminders = task.getOutput(REMINDERS);
        return (orderId, timeMs) -> {
            String customer = unpaid.get(orderId);
            if (customer != null) {
                reminders.emit(orderId, customer);
                unpaid.delete(orderId);
            }
        };
    }

    public static void main(String[] arguments) {
        Attest.run(createApplication(), AttestConfig.load(Path.of(arguments[0])));
    }
}
