package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.CommittedState;
import dev.attest.api.KeyValueSpec;
import dev.attest.faults.eventtime.CallTime;
import dev.attest.faults.simulation.workload.OrdersApplication.Order;
import dev.attest.program.EventTimeState;
import dev.attest.store.InputProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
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
import java.util.function.BooleanSupplier;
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

    /** {@code content} has the form of {@link #describeSale}. */
    private record ProcessedSale(String content, long sequence) {}

    private record Visits(long count, long expiryMs) {}

    static final String SALES_TOPIC = OrdersApplication.SALES.resolveName(Workload.APPLICATION_ID);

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
    private final Map<Long, ProcessedSale> uncoveredSales = new HashMap<>();
    private final Map<String, Long> saleSequencesBySource = new HashMap<>();
    private final List<String> expectedDeadLetters = new ArrayList<>();
    private final InputTimestamps timestamps;
    private final BooleanSupplier isLogDamaged;
    private final OperatorTime time;

    /** The stream time that sales see, which follows that of the sources. */
    private long salesTimeMs;

    private long processedSaleCount;

    OrdersModel(
            OrdersApplication application, int partition, InputTimestamps timestamps, BooleanSupplier isLogDamaged) {
        this.timestamps = timestamps;
        this.isLogDamaged = isLogDamaged;
        time = new OperatorTime(application.visits().name(), timestamps, isLogDamaged);
        this.application = application;
        this.periodMs = application.periodMs();
        this.partition = partition;
    }

    @Override
    public void prepareCommit(InputProgress progress) {
        time.beginCommit(progress);
        EventTimeState state = EventTimeState.findInProgress(progress);
        if (state != null) {
            state.stages().values().forEach(stage -> timestamps.addPromise(stage.promise()));
        }
    }

    @Override
    public int getBufferedCount() {
        return isLogDamaged.getAsBoolean() ? 0 : bufferedSales.size();
    }

    @Override
    public void applyCommit(
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        Map<String, Deque<ConsumerRecord<byte[], byte[]>>> queues = new TreeMap<>();
        inputs.forEach((topic, records) -> {
            if (topic.equals(SALES_TOPIC)) {
                bufferedSales.addAll(records);
            } else {
                queues.put(topic, new ArrayDeque<>(records));
            }
        });
        expectedDeadLetters.clear();
        expectedSales.clear();
        selectTopic(outputs, OrdersApplication.TRACE.name()).forEach(line -> followLine(getText(line.value()), queues));
        queues.values().forEach(this::removeBadOrders);
        time.endCommit();
        matchSales();
        queues.forEach((topic, queue) ->
                TaskModel.checkEqual(0, queue.size(), () -> "the number of skipped records of " + topic));
        TaskModel.checkEqual(
                expectedDeadLetters,
                selectTopic(outputs, OrdersApplication.DEAD_LETTERS)
                        .map(OrdersModel::describeRecord)
                        .toList(),
                () -> "the list of dead letters");
        TaskModel.checkEqual(
                expectedSales.stream().map(this::omitRaisedTime).sorted().toList(),
                selectTopic(outputs, SALES_TOPIC)
                        .map(OrdersModel::describeSale)
                        .map(this::omitRaisedTime)
                        .sorted()
                        .toList(),
                () -> "the list of sales");
    }

    /** A task whose input was moved back sends no record below its earlier promise. */
    private String omitRaisedTime(String sale) {
        return isLogDamaged.getAsBoolean() ? sale.substring(0, sale.lastIndexOf(", time ")) : sale;
    }

    @Override
    public void checkState(CommittedState state) {
        long timeMs = time.getTimeMs();
        TaskModel.checkEqual(Math.max(timeMs, salesTimeMs), state.getStreamTimeMs(), () -> "the stream time");
        checkStore(state, OrdersApplication.PROFILE_TABLE, profiles);
        checkStore(state, OrdersApplication.ITEMS, items);
        checkStore(state, OrdersApplication.REVENUE, revenue);
        windowsByCloseTime.forEach((due, sum) -> TaskModel.checkEqual(
                sum,
                state.getWindowValue(application.spending(), due.customer(), due.timeMs() - 3 * periodMs),
                () -> "the window " + due));
        SortedMap<String, Long> liveVisits = new TreeMap<>();
        visits.forEach((customer, entry) ->
                liveVisits.compute(customer, (key, absent) -> timeMs <= entry.expiryMs() ? entry.count() : null));
        checkStore(state, application.visits(), liveVisits);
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

        if (fields[0].equals(SALES_TOPIC)) {
            processSale(Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3]);
            return;
        }
        long timerMs = timers.isEmpty() ? Long.MAX_VALUE : timers.first().timeMs();
        long windowMs = windowsByCloseTime.isEmpty()
                ? Long.MAX_VALUE
                : windowsByCloseTime.firstKey().timeMs();
        long lineTimeMs = Long.parseLong(fields[2]);
        String expected;
        if (Math.min(timerMs, windowMs) <= Math.max(time.getTimeMs(), lineTimeMs)) {
            time.addHandlerCall(Math.min(timerMs, windowMs));
            expected = timerMs < windowMs ? fireTimer() : closeWindow();
        } else {
            Deque<ConsumerRecord<byte[], byte[]>> queue = queues.getOrDefault(fields[0], new ArrayDeque<>(0));
            removeBadOrders(queue);
            expected = queue.isEmpty() ? "no line" : processRecord(queue.remove(), lineTimeMs);
        }
        TaskModel.checkEqual(expected, line, () -> "the trace line");
    }

    /** Removes the first records of {@code queue} that become dead letters. They have no trace line. */
    private void removeBadOrders(Deque<ConsumerRecord<byte[], byte[]>> queue) {
        while (!queue.isEmpty()
                && queue.element().topic().equals(OrdersApplication.ORDERS.name())
                && Order.parse(getText(queue.element().value())).isBad()) {
            time.addFailedCall(queue.element());
            expectedDeadLetters.add(describeRecord(queue.remove()));
        }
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

    private String processRecord(ConsumerRecord<byte[], byte[]> record, long timeMs) {
        time.addRecordCall(record, timeMs);
        String key = getText(record.key());
        Object result = "";
        if (record.topic().equals(OrdersApplication.ORDERS.name())) {
            result = processOrder(key, Order.parse(getText(record.value())), record.timestamp());
        } else {
            profiles.compute(key, (customer, previous) -> record.value() == null ? null : getText(record.value()));
        }
        return formatLine(record.topic(), record.offset(), result);
    }

    /** {@code result} is "product=source,amount at timestamp: revenue". */
    private void processSale(long offset, long timeMs, String result) {
        String[] fields = result.split("=|,| at |: ", -1);
        salesTimeMs = Math.max(salesTimeMs, Math.max(timeMs, Long.parseLong(fields[3])));
        TaskModel.checkEqual(
                true,
                timestamps.containsTimestamp(timeMs)
                        || (isLogDamaged.getAsBoolean() && timestamps.precedesPromisedHandler(timeMs)),
                () -> "whether a record has the stream time " + timeMs + " of sale " + result);
        TaskModel.checkEqual(salesTimeMs, timeMs, () -> "the stream time of sale " + result);
        TaskModel.checkEqual(
                revenue.merge(fields[0], Long.parseLong(fields[2]), Long::sum),
                Long.valueOf(fields[4]),
                () -> "the revenue after sale " + result);
        ProcessedSale sale =
                new ProcessedSale(result.substring(0, result.indexOf(':')) + ", time " + timeMs, processedSaleCount++);
        if (!isLogDamaged.getAsBoolean()) {
            TaskModel.checkEqual(null, uncoveredSales.put(offset, sale), () -> "the earlier call for offset " + offset);
        }
    }

    /**
     * The position in the stage can pass a sale before or after its call. Once both have happened, the call must have had that
     * record, and have followed those of the earlier sales of its source task. After damage, the oracle matches calls and records.
     */
    private void matchSales() {
        if (isLogDamaged.getAsBoolean()) {
            return;
        }
        Set<String> waitingSources = new HashSet<>();
        for (Iterator<ConsumerRecord<byte[], byte[]>> sales = bufferedSales.iterator(); sales.hasNext(); ) {
            ConsumerRecord<byte[], byte[]> sale = sales.next();
            String source = getText(sale.value()).split(",", -1)[0];
            ProcessedSale processed = uncoveredSales.remove(sale.offset());
            if (processed == null) {
                waitingSources.add(source);
                continue;
            }
            sales.remove();
            TaskModel.checkEqual(describeSale(sale), processed.content(), () -> "the sale at offset " + sale.offset());
            TaskModel.checkEqual(
                    true,
                    !waitingSources.contains(source)
                            && saleSequencesBySource.merge(source, processed.sequence(), Math::max)
                                    == processed.sequence(),
                    () -> "whether offset " + sale.offset() + " follows the earlier sales of task " + source);
        }
    }

    private Object processOrder(String customer, Order order, long timestampMs) {
        long streamTimeMs = time.getTimeMs();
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
        expectedSales.add(order.product() + "=" + partition + "," + order.amount() + " at " + timestampMs + ", time "
                + streamTimeMs);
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
        return subject + "|" + position + "|" + time.getTimeMs() + "|" + result;
    }

    private static Stream<ConsumerRecord<byte[], byte[]>> selectTopic(
            List<ConsumerRecord<byte[], byte[]>> records, String topic) {
        return records.stream().filter(record -> record.topic().equals(topic));
    }

    private static String describeSale(ConsumerRecord<byte[], byte[]> sale) {
        return describeRecord(sale) + ", time " + CallTime.readHeader(sale).ms();
    }

    private static String describeRecord(ConsumerRecord<byte[], byte[]> record) {
        return getText(record.key()) + "=" + getText(record.value()) + " at " + record.timestamp();
    }

    private static String getText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
