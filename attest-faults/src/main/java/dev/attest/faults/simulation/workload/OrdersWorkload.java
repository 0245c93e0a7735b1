package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Generates orders and profile updates for {@link OrdersApplication}. */
public final class OrdersWorkload implements Workload {
    private final Scheduler scheduler;
    private final OrdersApplication application;
    private final ApplicationProgram program;
    private final long keyCount;
    private final InputTimestamps timestamps = new InputTimestamps();

    /** The last sale with each partition, offset and content. */
    private final Map<List<Object>, ConsumerRecord<byte[], byte[]>> sales = new HashMap<>();

    /** Also those that a tear has aborted. If the stage loses that marker, the audit writes the changelog's commit marker. */
    private final Map<List<Object>, ConsumerRecord<byte[], byte[]>> decidedSales = new HashMap<>();

    private boolean isLogDamaged;

    public OrdersWorkload(Scheduler scheduler) {
        this.scheduler = scheduler;
        application = OrdersApplication.create(Duration.ofSeconds(1 + scheduler.drawLogUniform(60)));
        program = new ApplicationProgram(application.build(), APPLICATION_ID);
        keyCount = 1 + scheduler.drawLogUniform(60);
    }

    /** Makes the timer handler throw after its writes, which halts its task. */
    public void setTimerHandlerFailing(boolean isFailing) {
        application.isTimerHandlerFailing().set(isFailing);
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        byte[] customer = ("customer-" + scheduler.drawLogUniform(keyCount)).getBytes(UTF_8);
        long timestampMs = eventTimeMs - scheduler.drawLogUniform(5 * application.periodMs());
        if (scheduler.drawChance(0.3)) {
            String profile = eventTimeMs + "x".repeat((int) scheduler.drawLogUniform(6_000));
            byte[] value = scheduler.drawChance(0.3) ? null : profile.getBytes(UTF_8);
            return new ProducerRecord<>(OrdersApplication.PROFILES.name(), partition, timestampMs, customer, value);
        }
        OrdersApplication.Order order = new OrdersApplication.Order(
                "order-" + scheduler.drawLogUniform(100),
                "product-" + scheduler.drawLogUniform(keyCount),
                scheduler.getRandom().nextLong(-300, 1_000),
                scheduler.drawChance(0.05));

        return new ProducerRecord<>(
                OrdersApplication.ORDERS.name(),
                partition,
                timestampMs,
                customer,
                order.format().getBytes(UTF_8));
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        if (!output.topic().equals(OrdersApplication.SALES.resolveName(APPLICATION_ID))) {
            return output.partition();
        }
        String value = new String(output.value(), UTF_8);
        return Integer.parseInt(value.substring(0, value.indexOf(',')));
    }

    @Override
    public void observeInput(ConsumerRecord<byte[], byte[]> record) {
        if (record.topic().equals(OrdersModel.SALES_TOPIC)) {
            sales.put(createKey(record), record);
        } else {
            timestamps.addRecord(record);
        }
    }

    @Override
    public void observeOutput(ConsumerRecord<byte[], byte[]> record) {
        if (record.topic().equals(OrdersModel.SALES_TOPIC)) {
            decidedSales.put(createKey(record), record);
        }
    }

    private static List<Object> createKey(ConsumerRecord<byte[], byte[]> sale) {
        return List.of(sale.partition(), sale.offset(), Result.describeRecord(sale));
    }

    @Override
    public List<ConsumerRecord<byte[], byte[]>> selectProcessedInputs(
            List<ConsumerRecord<byte[], byte[]>> coveredInputs, List<ConsumerRecord<byte[], byte[]>> outputs) {
        return Stream.concat(
                        coveredInputs.stream().filter(input -> !input.topic().equals(OrdersModel.SALES_TOPIC)),
                        outputs.stream()
                                .filter(output -> output.topic().equals(OrdersApplication.TRACE.name()))
                                .flatMap(this::findSale))
                .toList();
    }

    private Stream<ConsumerRecord<byte[], byte[]>> findSale(ConsumerRecord<byte[], byte[]> traceLine) {
        String[] fields = new String(traceLine.value(), UTF_8).split("[|:]", -1);
        return fields[0].equals(OrdersModel.SALES_TOPIC)
                ? Stream.of(Objects.requireNonNull(
                        (isLogDamaged ? decidedSales : sales)
                                .get(List.<Object>of(traceLine.partition(), Long.parseLong(fields[1]), fields[3])),
                        () -> "no transaction has committed the sale " + fields[3] + " at offset " + fields[1]))
                : Stream.empty();
    }

    @Override
    public void markLogDamaged() {
        isLogDamaged = true;
    }

    @Override
    public TaskModel createModel(int partition) {
        return new OrdersModel(application, partition, timestamps, () -> isLogDamaged);
    }
}
