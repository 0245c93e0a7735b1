package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.api.KeyValueSpec;
import dev.attest.faults.simulation.workload.OrdersApplication.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * {@link OrdersApplication} on plain maps. The interleaving of inputs depends on fetch timing, so the model follows the
 * trace topic, and checks that each line is the next record of its input or the next entry that is due.
 */
final class OrdersModel implements TaskModel {
    private record Due(long timeMs, String customer) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return timeMs != other.timeMs ? Long.compare(timeMs, other.timeMs) : customer.compareTo(other.customer);
        }
    }

    private record Visits(long count, long expiryMs) {}

    private static final String SALES_TOPIC = OrdersApplication.SALES.resolveName(Workload.APPLICATION_ID);

    private final OrdersApplication application;
    private final long periodMs;
    private final int partition;
    private final SortedMap<String, String> profiles = new TreeMap<>();
    private final NavigableMap<String, Long> items = new TreeMap<>();
    private final SortedMap<String, Long> revenue = new TreeMap<>();
    private final SortedMap<String, Visits> visits = new TreeMap<>();
    private final Map<List<String>, Long> orderTimestampsMs = new LinkedHashMap<>();
    private final TreeSet<Due> timers = new TreeSet<>();
    private final TreeMap<Due, Long> windowsByCloseTime = new TreeMap<>();
    private final List<String> expectedSales = new ArrayList<>();
    private final List<ConsumerRecord<byte[], byte[]>> bufferedSales = new ArrayList<>();
    private final ReachedTimes reachedTimes;
    private long streamTimeMs;

    /** The stream time that sales see, which follows that of the sources. */
    private long salesTimeMs;

    private boolean isBuffering;

    OrdersModel(OrdersApplication application, int partition, ReachedTimes reachedTimes) {
        this.reachedTimes = reachedTimes;
        this.application = application;
        this.periodMs = application.periodMs();
        this.partition = partition;
    }

    @Override
    public void prepareCommit(Set<String> attributeNames) {
        salesTimeMs = isBuffering ? salesTimeMs : streamTimeMs;
        isBuffering |= attributeNames.contains("stage-time");
    }

    @Override
    public int getBufferedCount() {
        return bufferedSales.size();
    }

    @Override
    public void applyCommit(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        Map<String, Deque<ConsumerRecord<byte[], byte[]>>> queues = new TreeMap<>();
        List<String> expectedDeadLetters = new ArrayList<>();
        inputs.forEach((topic, records) -> {
            Deque<ConsumerRecord<byte[], byte[]>> queue = new ArrayDeque<>();
            queues.put(topic, queue);
            for (ConsumerRecord<byte[], byte[]> record : records) {
                reachedTimes.addProcessedRecord(record);
                if (topic.equals(OrdersApplication.ORDERS.name())
                        && Order.parse(getText(record.value())).isBad()) {
                    expectedDeadLetters.add(describeRecord(record));
                } else if (isBuffering && topic.equals(SALES_TOPIC)) {
                    bufferedSales.add(record);
                } else {
                    queue.add(record);
                }
            }
        });
        expectedSales.clear();
        selectTopic(outputs, OrdersApplication.TRACE.name()).forEach(line -> followLine(getText(line.value()), queues));
        queues.forEach((topic, queue) ->
                TaskModel.checkEqual(0, queue.size(), () -> "the number of skipped records of " + topic));
        TaskModel.checkEqual(
                expectedDeadLetters,
                selectTopic(outputs, OrdersApplication.DEAD_LETTERS)
                        .map(OrdersModel::describeRecord)
                        .toList(),
                () -> "the list of dead letters");
        TaskModel.checkEqual(
                expectedSales.stream().sorted().toList(),
                selectTopic(outputs, SALES_TOPIC)
                        .map(OrdersModel::describeRecord)
                        .sorted()
                        .toList(),
                () -> "the list of sales");
    }

    @Override
    public void checkState(CommittedState state) {
        long timeMs = state.getStreamTimeMs();
        TaskModel.checkEqual(
                true, timeMs >= streamTimeMs, () -> "whether stream time " + timeMs + " has reached " + streamTimeMs);
        checkStore(state, OrdersApplication.PROFILE_TABLE, profiles);
        checkStore(state, OrdersApplication.ITEMS, items);
        checkStore(state, OrdersApplication.REVENUE, revenue);
        SortedMap<String, Long> liveVisits = new TreeMap<>();
        visits.forEach((customer, entry) ->
                liveVisits.compute(customer, (key, absent) -> timeMs <= entry.expiryMs() ? entry.count() : null));
        checkStore(state, application.visits(), liveVisits);
        windowsByCloseTime.forEach((due, sum) -> TaskModel.checkEqual(
                sum,
                state.getWindowValue(application.spending(), due.customer(), due.timeMs() - 3 * periodMs),
                () -> "the window " + due));
        orderTimestampsMs
                .keySet()
                .forEach(pair -> TaskModel.checkEqual(
                        isSeen(pair, timeMs),
                        state.containsMember(application.seenOrders(), pair.get(0), pair.get(1)),
                        () -> "the presence of " + pair));
    }

    private static <V> void checkStore(
            CommittedState state, KeyValueSpec<String, V> spec, SortedMap<String, V> expected) {
        TaskModel.checkEqual(
                List.copyOf(expected.entrySet()),
                state.getKeyValueStore(spec).scan(null, null).toList(),
                () -> "store " + spec.name());
    }

    private void followLine(String line, Map<String, Deque<ConsumerRecord<byte[], byte[]>>> queues) {
        String[] fields = line.split("\\|", 4);
        long timerMs = timers.isEmpty() ? Long.MAX_VALUE : timers.first().timeMs();
        long windowMs = windowsByCloseTime.isEmpty()
                ? Long.MAX_VALUE
                : windowsByCloseTime.firstKey().timeMs();
        // A handler sees the time at which it is due.
        streamTimeMs = Math.max(streamTimeMs, Math.min(Long.parseLong(fields[2]), Math.min(timerMs, windowMs)));
        String expected;
        if (Math.min(timerMs, windowMs) <= streamTimeMs) {
            reachedTimes.addTime(Math.min(timerMs, windowMs));
            boolean isTimer = timerMs == windowMs ? fields[0].equals("timer") : timerMs < windowMs;
            expected = isTimer ? fireTimer() : closeWindow();
        } else if (isBuffering && fields[0].equals(SALES_TOPIC)) {
            expected = processBufferedSale(Long.parseLong(fields[1]), Long.parseLong(fields[2]));
        } else {
            Deque<ConsumerRecord<byte[], byte[]>> queue = queues.get(fields[0]);
            expected = queue == null || queue.isEmpty() ? "no line" : processRecord(queue.remove());
        }
        TaskModel.checkEqual(expected, line, () -> "the trace line");
        TaskModel.checkEqual(
                true,
                reachedTimes.containsTime(Long.parseLong(fields[2])),
                () -> "whether a committed record or handler has the stream time of line " + line);
    }

    private String fireTimer() {
        Due due = Objects.requireNonNull(timers.pollFirst());
        Optional<String> first = getItems(due.customer()).keySet().stream().findFirst();
        first.ifPresent(items::remove);
        return formatLine("timer", due.timeMs(), List.of(due.customer(), first));
    }

    private String closeWindow() {
        Map.Entry<Due, Long> window = Objects.requireNonNull(windowsByCloseTime.pollFirstEntry());
        return formatLine(
                "window",
                window.getKey().timeMs() - 3 * periodMs,
                List.of(window.getKey().customer(), window.getValue()));
    }

    private String processRecord(ConsumerRecord<byte[], byte[]> record) {
        streamTimeMs = Math.max(streamTimeMs, record.timestamp());
        String key = getText(record.key());
        Object result = "";
        if (record.topic().equals(OrdersApplication.ORDERS.name())) {
            result = processOrder(key, Order.parse(getText(record.value())), record.timestamp());
        } else if (record.topic().equals(OrdersApplication.PROFILES.name())) {
            profiles.compute(key, (customer, previous) -> record.value() == null ? null : getText(record.value()));
        } else {
            result = addRevenue(record);
        }
        return formatLine(record.topic(), record.offset(), result);
    }

    /** The sale at {@code offset} must be the first buffered one of its source task. */
    private String processBufferedSale(long offset, long timeMs) {
        Set<String> sources = new HashSet<>();
        for (int index = 0; index < bufferedSales.size(); index++) {
            ConsumerRecord<byte[], byte[]> sale = bufferedSales.get(index);
            if (sources.add(getText(sale.value()).split(",", -1)[0]) && sale.offset() == offset) {
                bufferedSales.remove(index);
                salesTimeMs = Math.max(salesTimeMs, Math.max(timeMs, sale.timestamp()));
                return SALES_TOPIC + "|" + offset + "|" + salesTimeMs + "|" + addRevenue(sale);
            }
        }
        return "no line";
    }

    private long addRevenue(ConsumerRecord<byte[], byte[]> sale) {
        return revenue.merge(
                getText(sale.key()), Long.parseLong(getText(sale.value()).split(",", -1)[1]), Long::sum);
    }

    private Object processOrder(String customer, Order order, long timestampMs) {
        boolean isNew = !isSeen(List.of(customer, order.id()), streamTimeMs) && isInWindow(timestampMs, streamTimeMs);
        if (isNew) {
            orderTimestampsMs.put(List.of(customer, order.id()), timestampMs);
        }
        long periodStartMs = timestampMs - timestampMs % periodMs;
        if (order.amount() < 0) {
            items.remove(customer + "/" + order.product());
            timers.remove(new Due(periodStartMs + periodMs, customer));
        } else {
            items.put(customer + "/" + order.product(), order.amount());
            timers.add(new Due(periodStartMs + periodMs, customer));
            // A handler that fails leaves stream time at its timer, without a trace line.
            reachedTimes.addTime(periodStartMs + periodMs);
        }
        boolean isOnTime = false;
        for (long closeMs : List.of(periodStartMs + 2 * periodMs, periodStartMs + 3 * periodMs)) {
            if (closeMs > streamTimeMs) {
                windowsByCloseTime.merge(new Due(closeMs, customer), order.amount(), Long::sum);
                isOnTime = true;
            }
        }
        Visits previous = visits.get(customer);
        long visitCount = previous == null || previous.expiryMs() < streamTimeMs ? 1 : previous.count() + 1;
        visits.put(customer, new Visits(visitCount, streamTimeMs + periodMs));
        expectedSales.add(order.product() + "=" + partition + "," + order.amount() + " at " + timestampMs);
        return List.of(
                isNew,
                isOnTime,
                visitCount,
                String.valueOf(profiles.get(customer)),
                getItems(customer).entrySet());
    }

    private boolean isSeen(List<String> pair, long timeMs) {
        Long timestampMs = orderTimestampsMs.get(pair);
        return timestampMs != null && isInWindow(timestampMs, timeMs);
    }

    private boolean isInWindow(long timestampMs, long timeMs) {
        return timeMs / 1000 - timestampMs / 1000 <= periodMs / 1000;
    }

    private SortedMap<String, Long> getItems(String customer) {
        return items.subMap(customer + "/", customer + "/\u007f");
    }

    private String formatLine(String subject, long position, Object result) {
        return subject + "|" + position + "|" + streamTimeMs + "|" + result;
    }

    private static Stream<ConsumerRecord<byte[], byte[]>> selectTopic(
            List<ConsumerRecord<byte[], byte[]>> records, String topic) {
        return records.stream().filter(record -> record.topic().equals(topic));
    }

    private static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return getText(record.key()) + "=" + getText(record.value()) + " at " + record.timestamp();
    }

    private static String getText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
