package dev.attest.faults.simulation.workload;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.serialization.Serdes;

/**
 * An application that uses every feature which the payments job does not: a stream-table join, time to live, scans and
 * deletions, timers, hopping windows, a repartition stage and dead letters. Each call writes one line to the trace
 * topic, "subject|position|stream time|result", which tells the model the order of the calls.
 */
record OrdersApplication(
        long periodMs,
        KeyValueSpec<String, Long> visits,
        WindowSpec<String, Long> spending,
        WindowedSetSpec<String, String> seenOrders,
        AtomicBoolean isTimerHandlerFailing) {
    /** The value of an order. A negative amount removes the item; a bad order throws after all its writes. */
    record Order(String id, String product, long amount, boolean isBad) {
        static Order parse(String text) {
            String[] fields = text.split(",", -1);
            return new Order(fields[0], fields[1], Long.parseLong(fields[2]), Boolean.parseBoolean(fields[3]));
        }

        String format() {
            return id + "," + product + "," + amount + "," + isBad;
        }
    }

    static final Topic<String, String> ORDERS = Topic.of("orders", Serdes.String(), Serdes.String());
    static final Topic<String, String> PROFILES = Topic.of("profiles", Serdes.String(), Serdes.String());
    static final Topic<String, String> SALES = Topic.managed("sales", Serdes.String(), Serdes.String());
    static final Topic<String, String> TRACE = Topic.of("trace", Serdes.String(), Serdes.String());
    static final String DEAD_LETTERS = "dead-letters";
    static final KeyValueSpec<String, String> PROFILE_TABLE =
            KeyValueSpec.of("profiles", Serdes.String(), Serdes.String());
    static final KeyValueSpec<String, Long> ITEMS = KeyValueSpec.of("items", Serdes.String(), Serdes.Long());
    static final KeyValueSpec<String, Long> REVENUE = KeyValueSpec.of("revenue", Serdes.String(), Serdes.Long());
    static final TimerSpec<String> REMINDERS = TimerSpec.of("reminders", Serdes.String());

    /** {@code period} is the time to live, the timer step, the window advance and the grace; windows span two. */
    static OrdersApplication create(Duration period) {
        return new OrdersApplication(
                period.toMillis(),
                KeyValueSpec.of("visits", Serdes.String(), Serdes.Long()).withTimeToLive(period),
                WindowSpec.tumbling("spending", Serdes.String(), Serdes.Long(), period.multipliedBy(2), period)
                        .withAdvance(period),
                WindowedSetSpec.of("seen-orders", Serdes.String(), Serdes.String(), period),
                new AtomicBoolean());
    }

    Application build() {
        return Application.builder()
                .addStore(PROFILE_TABLE)
                .addStore(ITEMS)
                .addStore(REVENUE)
                .addStore(visits)
                .addStore(seenOrders)
                .addOutput(TRACE, Partitioning.SAME_AS_INPUT)
                .setDeadLetterTopic(DEAD_LETTERS)
                .addInput(ORDERS, InputMode.MERGED, task -> record -> trace(task, record, processOrder(task, record)))
                .uses(PROFILE_TABLE, ITEMS, REMINDERS, visits, spending, seenOrders, SALES)
                .addInput(PROFILES, InputMode.MERGED, task -> record -> {
                    task.getKeyValueStore(PROFILE_TABLE).put(record.requireKey(), record.getValue());
                    trace(task, record, "");
                })
                .uses(PROFILE_TABLE)
                .addRepartition(SALES, task -> record -> {
                    long amount = Long.parseLong(record.requireValue()
                            .substring(record.requireValue().indexOf(',') + 1));
                    long revenue = addToValue(task.getKeyValueStore(REVENUE), record.requireKey(), amount);
                    trace(
                            task,
                            record,
                            record.getKey() + "=" + record.getValue() + " at " + record.getTimestampMs() + ": "
                                    + revenue);
                })
                .uses(REVENUE)
                .addTimers(REMINDERS, task -> (customer, timeMs) -> {
                    KeyValueStore<String, Long> items = task.getKeyValueStore(ITEMS);
                    Optional<String> first = items.scanPrefix(customer + "/")
                            .map(Map.Entry::getKey)
                            .findFirst();
                    first.ifPresent(items::delete);
                    trace(task, "timer", timeMs, List.of(customer, first));
                    if (isTimerHandlerFailing.get()) {
                        throw new IllegalStateException(Workload.INJECTED_FAILURE);
                    }
                })
                .addWindows(
                        spending,
                        task -> (customer, window, sum) ->
                                trace(task, "window", window.startMs(), List.of(customer, sum)))
                .build();
    }

    private Object processOrder(TaskContext task, InputRecord<String, String> record) {
        String customer = record.requireKey();
        Order order = Order.parse(record.requireValue());
        boolean isNew = task.getWindowedSet(seenOrders).add(customer, order.id(), record.getTimestampMs());
        KeyValueStore<String, Long> items = task.getKeyValueStore(ITEMS);
        items.put(customer + "/" + order.product(), order.amount() < 0 ? null : order.amount());
        long reminderMs = (record.getTimestampMs() / periodMs + 1) * periodMs;
        if (order.amount() < 0) {
            task.getTimers(REMINDERS).cancel(customer, reminderMs);
        } else {
            task.getTimers(REMINDERS).schedule(customer, reminderMs);
        }
        boolean isOnTime = task.getWindowStore(spending)
                .update(customer, record.getTimestampMs(), () -> 0L, sum -> sum + order.amount());
        long visitCount = addToValue(task.getKeyValueStore(visits), customer, 1);
        task.getOutput(SALES).emit(order.product(), task.getPartition() + "," + order.amount());
        if (order.isBad()) {
            throw new IllegalArgumentException("order " + order.id() + " is bad");
        }
        return List.of(
                isNew,
                isOnTime,
                visitCount,
                String.valueOf(task.getKeyValueStore(PROFILE_TABLE).get(customer)),
                items.scanPrefix(customer + "/").toList());
    }

    private static long addToValue(KeyValueStore<String, Long> store, String key, long amount) {
        long sum = Objects.requireNonNullElse(store.get(key), 0L) + amount;
        store.put(key, sum);
        return sum;
    }

    private static void trace(TaskContext task, InputRecord<String, String> record, Object result) {
        trace(task, record.getTopic(), record.getOffset(), result);
    }

    private static void trace(TaskContext task, String subject, long position, Object result) {
        task.getOutput(TRACE).emit(null, subject + "|" + position + "|" + task.getStreamTimeMs() + "|" + result);
    }
}
