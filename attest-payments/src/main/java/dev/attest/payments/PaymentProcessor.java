package dev.attest.payments;

import dev.attest.api.Counter;
import dev.attest.api.CounterSpec;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each payment of one task its result: validation, then the tests for misrouting, a duplicate and overflow. */
final class PaymentProcessor implements Processor<byte[], ParsedValue> {
    private final InputFormats formats;
    private final SeenIds seenIds;
    private final KeyValueStore<byte[], Total> totals;
    private final IntFunction<ResultOutput> outputFactory;
    private final Map<Integer, ResultOutput> outputsByPartition = new HashMap<>();
    private final TaskContext task;

    private final PartitionCheck partitionCheck;
    private final Predicate<byte[]> hasTotal;
    private final Counter acceptedCount;
    private final Counter duplicateCount;
    private final Counter rejectedCount;

    /** Belongs to the partition of the current record. */
    private ResultOutput results;

    /** {@code outputFactory} gives the output for the results of one input partition. */
    PaymentProcessor(TaskContext task, InputFormats formats, SeenIds seenIds, IntFunction<ResultOutput> outputFactory) {
        this.task = task;
        this.formats = formats;
        this.seenIds = seenIds;
        totals = task.getKeyValueStore(Payments.TOTALS);
        this.outputFactory = outputFactory;
        results = outputFactory.apply(task.getPartition());
        partitionCheck = task.getPartitionCheck();
        hasTotal = TotalKeys.createMerchantTest(totals).or(task::isErased);
        acceptedCount = task.getCounter(ResultCounters.ACCEPTED);
        duplicateCount = task.getCounter(ResultCounters.DUPLICATE);
        rejectedCount = task.getCounter(ResultCounters.REJECTED);
    }

    @Override
    public void prefetch(InputRecord<byte[], ParsedValue> record) {
        byte[] merchant = record.getKey();
        ParsedValue value =
                record.getValue() instanceof ParsedValue.Formatted formatted ? formatted.content() : record.getValue();
        if (merchant != null
                && merchant.length <= Payments.MAX_ID_BYTES
                && value instanceof ParsedValue.Payment payment) {
            seenIds.prefetch(merchant, payment.id);
            totals.prefetch(payment.getTotalKey(merchant));
        }
    }

    @Override
    public void process(InputRecord<byte[], ParsedValue> record) {
        if (record.getTimestampMs() < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            task.raiseWriteTimeToBrokerClock();
        }
        selectPartition(record.getPartition());
        results.emitResult(record, computeResult(record.getKey(), record.getValue(), record.getOffset()));
    }

    /** Another system has decided this payment, so only its ID counts. */
    @Override
    public void processLookback(InputRecord<byte[], ParsedValue> record) {
        if (record.getTimestampMs() < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            task.raiseWriteTimeToBrokerClock();
        }
        byte[] merchant = record.getKey();
        ParsedValue value = record.getValue() instanceof ParsedValue.Formatted formatted
                        && formats.findRefused(formatted.formats(), task.getStreamTimeMs()) == null
                ? formatted.content()
                : record.getValue();
        if (merchant != null
                && Identifiers.isValid(merchant)
                && value instanceof ParsedValue.Payment payment
                && partitionCheck.findExpectedPartition(merchant, hasTotal).isEmpty()) {
            partitionCheck.addKey(merchant);
            var unused = seenIds.add(merchant, payment.id);
        }
    }

    @Override
    public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
        selectPartition(record.getPartition());
        // The writer takes printable ASCII that needs no escape.
        byte[] result = writeRejected(
                ResultCounters.REMOVED, reason.replace('"', '\'').replaceAll("[^ -~]|\\\\", "?"), record.getOffset());
        results.emitRemoval(record, result);
        return true;
    }

    private void selectPartition(int partition) {
        if (partition != results.partition()) {
            results = outputsByPartition.computeIfAbsent(partition, outputFactory::apply);
        }
    }

    private byte[] computeResult(byte @Nullable [] merchant, @Nullable ParsedValue value, long offset) {
        if (merchant == null) {
            return writeRejected(ResultCounters.INVALID_KEY, "key is null", offset);
        }
        if (!Identifiers.isValid(merchant)) {
            return writeRejected(ResultCounters.INVALID_KEY, "key must be 1 to 256 bytes of valid UTF-8", offset);
        }
        if (value instanceof ParsedValue.Payment payment) {
            return applyPayment(merchant, payment, offset);
        }
        if (value instanceof ParsedValue.Formatted formatted) {
            InputFormat refused = formats.findRefused(formatted.formats(), task.getStreamTimeMs());
            return refused == null
                    ? computeResult(merchant, formatted.content(), offset)
                    : writeRejected(
                            ResultCounters.describeCause(refused.getLabel()),
                            formatted.plain().reason() + "; see --input-format " + refused.getLabel(),
                            offset);
        }
        return writeRejected(
                ResultCounters.INVALID_VALUE,
                value instanceof ParsedValue.Invalid invalid ? invalid.reason() : "value is null",
                offset);
    }

    private byte[] writeRejected(CounterSpec cause, String reason, long offset) {
        countResult(rejectedCount, offset);
        countResult(task.getCounter(cause), offset);
        return results.writer().writeRejected(reason, offset);
    }

    private void countResult(Counter counter, long offset) {
        if (!results.handover().isReplayed(offset)) {
            counter.increment();
        }
    }

    private byte[] applyPayment(byte[] merchant, ParsedValue.Payment payment, long offset) {
        byte[] totalKey = payment.getTotalKey(merchant);
        Total stored = totals.get(totalKey);
        if (stored == null) {
            OptionalInt expected = partitionCheck.findExpectedPartition(merchant, hasTotal);
            if (expected.isPresent()) {
                return writeRejected(
                        ResultCounters.MISROUTED,
                        "the merchant is misrouted; expected partition " + expected.getAsInt(),
                        offset);
            }
        }
        Total before = Objects.requireNonNullElse(stored, Total.ZERO);
        long totalMinor = before.totalMinor() + payment.amountMinor;
        boolean isOverflow = ((before.totalMinor() ^ totalMinor) & (payment.amountMinor ^ totalMinor)) < 0;
        if (isOverflow && !seenIds.contains(merchant, payment.id)) {
            return writeRejected(ResultCounters.OVERFLOW, "total_minor would overflow 64 bits", offset);
        }
        if (isOverflow || !seenIds.add(merchant, payment.id)) {
            countResult(duplicateCount, offset);
            return results.writer().writeDuplicate(payment, before, offset);
        }
        Total after = new Total(totalMinor, before.paymentCount() + 1);
        totals.put(totalKey, after);
        if (stored == null) {
            partitionCheck.addKey(merchant);
        }
        countResult(acceptedCount, offset);
        return results.writer().writeAccepted(payment, after, offset);
    }
}
