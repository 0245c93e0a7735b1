package dev.attest.faults.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.control.PatternResultFormat;
import dev.attest.control.ResultFormat;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.ProducerRecords;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportContent;
import dev.attest.payments.InputFormats;
import dev.attest.payments.PaymentResults;
import dev.attest.payments.Payments;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The payments job under retries, late, future and missing timestamps, overflows and malformed values. */
public final class PaymentsWorkload implements Workload {
    /** One generated input. The record's only header is its index among the payments of its partition. Its format is accepted from stream time {@code minTimeMs} on. */
    record Payment(
            String merchant, String id, long amountMinor, String currency, boolean isMalformed, long minTimeMs) {}

    static final String INDEX_HEADER = "index";
    static final String OUTPUT_TOPIC = "totals";

    public static final String INPUT_TOPIC = "payments";
    private static final List<Long> IMPLAUSIBLE_TIMESTAMPS_MS = List.of(
            -1L,
            Scheduler.START_EPOCH_MS / 1000,
            Scheduler.START_EPOCH_MS + Duration.ofDays(365).toMillis());
    private static final List<String> CURRENCIES = List.of("EUR", "EUR", "EUR", "usd", "USD");

    private final Scheduler scheduler;
    private final Duration window;
    private final int taskCount;
    private final int merchantCount;
    private final Map<String, String> merchantsByPrefix = new HashMap<>();
    private ApplicationProgram program;
    private final Map<Integer, List<Payment>> paymentsByPartition = new HashMap<>();
    private final Map<Integer, ResultRanks> resultRanks = new HashMap<>();
    private final Set<String> generatedIds = new HashSet<>();
    private final Map<Integer, List<String>> importedMerchants = new HashMap<>();
    private @Nullable ResultFormat resultFormat;
    private int idCount;
    /** 0 if all values are plain. */
    private long prefixStartMs;

    private double implausibleTimestampChance = 0.005;
    private int outputPartitionCount;

    /** Generates the payments of a single task. */
    public PaymentsWorkload(Scheduler scheduler) {
        this(scheduler, 1);
    }

    public PaymentsWorkload(Scheduler scheduler, int taskCount) {
        this.taskCount = taskCount;
        this.scheduler = scheduler;
        outputPartitionCount = taskCount;
        window = Duration.ofSeconds(1 + scheduler.drawLogUniform(60));
        merchantCount = 1 + (int) scheduler.drawLogUniform(60);
        program = createProgram(window);
    }

    private static ApplicationProgram createProgram(Duration window) {
        return new ApplicationProgram(Payments.createApplication(INPUT_TOPIC, OUTPUT_TOPIC, window), APPLICATION_ID);
    }

    /**
     * The ID of a payment with an implausible timestamp is stamped with the brokers' clock, which event time never reaches. So
     * its commit stays the rebuild start, and the changelog is never truncated beyond it.
     */
    public PaymentsWorkload omitImplausibleTimestamps() {
        implausibleTimestampChance = 0;
        return this;
    }

    /** Writes some values in Kafka Connect's envelope, and some with a prefix that is accepted from {@code startMs} on. */
    public PaymentsWorkload enableInputFormats(long startMs) {
        prefixStartMs = startMs;
        InputFormats formats = InputFormats.parseList("connect,schema-registry@" + Instant.ofEpochMilli(startMs));
        program = new ApplicationProgram(
                Payments.createApplication(
                        INPUT_TOPIC, OUTPUT_TOPIC, window, Partitioner.LEARNED, /* awaitsHandover= */ false, formats),
                APPLICATION_ID);
        return this;
    }

    /** Gives the workers the format of {@code attest payments}. Without it, they stand for a library job. */
    public PaymentsWorkload enableResultFormat() {
        return enableResultFormat(/* startOffsets= */ null);
    }

    /** {@code startOffsets} are those of a worker with {@code --start-from-group}. */
    public PaymentsWorkload enableResultFormat(@Nullable IntToLongFunction startOffsets) {
        resultFormat = createResultFormat(startOffsets);
        return this;
    }

    /** Returns the format that {@code attest payments} gives its workers. */
    public static ResultFormat createResultFormat(@Nullable IntToLongFunction startOffsets) {
        return new PatternResultFormat(
                PaymentResults.RESULT_PATTERN,
                PaymentResults::parsePaymentId,
                ImportContent::findTakeoverOffsets,
                startOffsets);
    }

    @Override
    public @Nullable ResultFormat getResultFormat() {
        return resultFormat;
    }

    /** Gives the workers that start from now on {@code factor} times the model's window. */
    public void setWindowFactor(int factor) {
        program = createProgram(window.multipliedBy(factor));
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        List<Payment> payments = getPayments(partition);
        Payment payment = drawPayment(partition, payments);
        String value = "{\"payment_id\":\"" + payment.id() + "\",\"amount_minor\":" + payment.amountMinor()
                + (payment.isMalformed() ? "" : ",\"currency\":\"" + payment.currency() + "\"}");
        if (prefixStartMs > 0 && payments.size() % 3 == 1) {
            value = "{\"schema\":null,\"payload\":" + value + "}";
        }
        value = payment.minTimeMs() > 0 ? "\0\0\0\0\7" + value : value;
        long timestampMs = scheduler.drawChance(implausibleTimestampChance)
                ? IMPLAUSIBLE_TIMESTAMPS_MS.get(payments.size() % IMPLAUSIBLE_TIMESTAMPS_MS.size())
                : eventTimeMs - scheduler.drawLogUniform(2 * window.toMillis());
        Header index =
                new RecordHeader(INDEX_HEADER, Integer.toString(payments.size()).getBytes(UTF_8));
        payments.add(payment);
        generatedIds.add(TraceableIds.removePadding(payment.id()));
        return ProducerRecords.createRecord(
                INPUT_TOPIC,
                partition,
                timestampMs,
                payment.merchant().getBytes(UTF_8),
                value.getBytes(UTF_8),
                List.of(index));
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        return outputPartitionCount == taskCount
                ? output.partition()
                : PaymentsModel.parseSourcePartition(output) % taskCount;
    }

    /** Precedes the first result. */
    public void setOutputPartitionCount(int partitionCount) {
        outputPartitionCount = partitionCount;
    }

    /** Returns an import of the total of a new merchant. No payment has that merchant, so their order does not matter. */
    public ProducerRecord<byte[], byte[]> createImport(int partition) {
        String merchant = addImportedMerchant(partition);
        ImportBatch batch = new ImportBatch();
        batch.addTotal(
                merchant.getBytes(UTF_8),
                PaymentsModel.IMPORTED_CURRENCY.getBytes(UTF_8),
                PaymentsModel.IMPORTED_TOTAL);
        return new ProducerRecord<>(
                Payments.IMPORTS.resolveName(APPLICATION_ID),
                partition,
                batch.getTimestampMs(),
                null,
                batch.toByteArray());
    }

    /** Like {@link #createImport}, for the lines of a CSV file with a total for some of the tasks. */
    public List<String> createImportLines() {
        List<String> lines = new ArrayList<>(List.of("merchant_id,currency,total_minor,payment_count"));
        for (long count = 1 + scheduler.drawLogUniform(2L * taskCount); count > 0; count--) {
            lines.add(addImportedMerchant(scheduler.getRandom().nextInt(taskCount)) + ","
                    + PaymentsModel.IMPORTED_CURRENCY + "," + PaymentsModel.IMPORTED_TOTAL.totalMinor() + ","
                    + PaymentsModel.IMPORTED_TOTAL.paymentCount());
        }
        return lines;
    }

    private String addImportedMerchant(int partition) {
        List<String> merchants = getImportedMerchants(partition);
        String merchant = findMerchant("imported-" + partition + "-" + merchants.size() + "-", partition);
        merchants.add(merchant);
        return merchant;
    }

    public Partitioner getPartitioner() {
        return Partitioner.HASHES.get(merchantCount % Partitioner.HASHES.size());
    }

    @Override
    public Partitioner usePartitioner() {
        return getPartitioner();
    }

    /** Lets the workers that start from now on wait for a cut-over. */
    public void awaitCutover() {
        awaitCutover(1);
    }

    /** Like {@link #awaitCutover()}, with {@code windowFactor} times the model's window. */
    public void awaitCutover(int windowFactor) {
        program = new ApplicationProgram(
                Payments.createApplication(
                        INPUT_TOPIC,
                        OUTPUT_TOPIC,
                        window.multipliedBy(windowFactor),
                        Partitioner.LEARNED,
                        /* awaitsHandover= */ true),
                APPLICATION_ID);
    }

    private List<String> getImportedMerchants(int partition) {
        return importedMerchants.computeIfAbsent(partition, key -> new ArrayList<>());
    }

    private int selectOutputPartition(ConsumerRecord<byte[], byte[]> input) {
        return outputPartitionCount == taskCount
                ? input.partition() % taskCount
                : Utils.toPositive(Utils.murmur2(input.key())) % outputPartitionCount;
    }

    @Override
    public TaskModel createModel(int partition) {
        return new PaymentsModel(
                window,
                getPayments(partition),
                getResultRanks(partition),
                getImportedMerchants(partition),
                this::selectOutputPartition);
    }

    private ResultRanks getResultRanks(int task) {
        return resultRanks.computeIfAbsent(task, absent -> new ResultRanks());
    }

    @Override
    public void observeOutput(ConsumerRecord<byte[], byte[]> record) {
        // A test's own payments have no index.
        if (record.headers().lastHeader(INDEX_HEADER) != null) {
            getResultRanks(getSourcePartition(record)).addResult(record);
        }
    }

    @Override
    public String describeResult(ConsumerRecord<byte[], byte[]> output) {
        return PaymentsModel.describeResult(output);
    }

    public static boolean isPayment(ConsumerRecord<byte[], byte[]> input) {
        return input.topic().equals(INPUT_TOPIC);
    }

    /** Returns the ID, as {@link TraceableIds#findIds} gives it, of the payment in {@code input}. */
    public String getPaymentId(ConsumerRecord<byte[], byte[]> input) {
        return TraceableIds.removePadding(
                getPayments(input.partition() % taskCount).get(getIndex(input)).id());
    }

    /** Returns whether {@code id} was generated, as opposed to read from torn or damaged bytes. */
    public boolean isGenerated(String id) {
        return generatedIds.contains(id);
    }

    static int getIndex(ConsumerRecord<byte[], byte[]> record) {
        return Integer.parseInt(
                new String(record.headers().lastHeader(INDEX_HEADER).value(), UTF_8));
    }

    private List<Payment> getPayments(int partition) {
        return paymentsByPartition.computeIfAbsent(partition, key -> new ArrayList<>());
    }

    private String drawMerchant(int partition) {
        return findMerchant("shop-" + partition + "-" + scheduler.drawLogUniform(merchantCount - 1) + "-", partition);
    }

    /** Returns a merchant that this workload's hash puts in {@code partition}. */
    private String findMerchant(String merchantPrefix, int partition) {
        Partitioner hash = getPartitioner();
        return merchantsByPrefix.computeIfAbsent(
                merchantPrefix,
                prefix -> IntStream.iterate(100, suffix -> suffix + 1)
                        .mapToObj(suffix -> prefix + suffix)
                        .filter(merchant -> hash.selectPartition(merchant.getBytes(UTF_8), taskCount) == partition)
                        .findFirst()
                        .orElseThrow());
    }

    private Payment drawPayment(int partition, List<Payment> earlier) {
        String merchant = drawMerchant(partition);
        String id;
        if (!earlier.isEmpty() && scheduler.drawChance(0.3)) {
            Payment original = earlier.get(earlier.size() - 1 - (int) scheduler.drawLogUniform(earlier.size() - 1));
            merchant = scheduler.drawChance(0.9) ? original.merchant() : merchant;
            boolean isCaseChanged = original.id().contains("-") && scheduler.drawChance(0.1);
            id = isCaseChanged ? original.id().toUpperCase(Locale.ROOT) : original.id();
        } else if (scheduler.drawChance(0.5)) {
            id = new UUID(scheduler.getRandom().nextLong(), ++idCount).toString();
        } else {
            id = TraceableIds.createId(++idCount, (int) scheduler.drawLogUniform(200));
        }
        long amountMinor = scheduler.drawChance(0.02)
                ? scheduler.getRandom().nextLong()
                : scheduler.getRandom().nextLong(-1_000, 100_000);
        return new Payment(
                merchant,
                id,
                amountMinor,
                scheduler.drawElement(CURRENCIES),
                scheduler.drawChance(0.02),
                earlier.size() % 4 == 1 ? prefixStartMs : 0);
    }
}
