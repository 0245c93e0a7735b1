package dev.attest.payments;

import dev.attest.api.BatchProcessor;
import dev.attest.api.ByteSlice;
import dev.attest.api.Counter;
import dev.attest.api.CounterSpec;
import dev.attest.api.InputBatch;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.PartitionCheck;
import dev.attest.api.TaskContext;
import dev.attest.api.TransientException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each payment of one task its result: validation, then the tests for misrouting, a duplicate and overflow. */
final class PaymentProcessor implements BatchProcessor<byte[], ParsedValue> {
    private final InputFormats formats;
    private final SeenIds seenIds;
    private final boolean needsAllEarlierIds;
    private final KeyValueStore<ByteSlice, ByteSlice> totals;
    private final IntFunction<ResultOutput> outputFactory;
    private final Map<Integer, ResultOutput> outputsByPartition = new HashMap<>();
    private final TaskContext task;

    private final PartitionCheck partitionCheck;
    private final Predicate<byte[]> hasTotal;
    private final Counter acceptedCount;
    private final Counter duplicateCount;
    private final Counter rejectedCount;
    private final PaymentView view = new PaymentView();
    private final byte[] totalBytes = new byte[Total.MAX_ENCODED_BYTES];
    private final ByteSlice encodedTotal = new ByteSlice();

    /** Belongs to the partition of the current record. */
    private ResultOutput results;

    /** {@code outputFactory} gives the output for the results of one input partition. */
    PaymentProcessor(
            TaskContext task,
            InputFormats formats,
            SeenIds seenIds,
            boolean needsAllEarlierIds,
            IntFunction<ResultOutput> outputFactory) {
        this.needsAllEarlierIds = needsAllEarlierIds;
        this.task = task;
        this.formats = formats;
        this.seenIds = seenIds;
        totals = task.getKeyValueStore(KeyValueSpec.of(Payments.TOTALS.name(), ByteSlice.SERDE, ByteSlice.SERDE));
        this.outputFactory = outputFactory;
        results = outputFactory.apply(task.getPartition());
        partitionCheck = task.getPartitionCheck();
        hasTotal = TotalKeys.createMerchantTest(task.getKeyValueStore(Payments.TOTALS))
                .or(task::isErased);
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
            prefetchPayment(view.selectPayment(merchant, payment));
        }
    }

    private void prefetchPayment(PaymentView payment) {
        seenIds.prefetch(payment.merchant, payment.id);
        totals.prefetch(payment.totalKey);
    }

    @Override
    public PreparedBatch prepareBatch(InputBatch batch) {
        PaymentBatch payments = new PaymentBatch(batch);
        // A new view is in the young generation, where a change of its arrays costs no memory fence.
        PaymentView payment = new PaymentView();
        for (int index = 0; index < batch.getSize(); index++) {
            if (payments.selectPayment(index, payment)) {
                prefetchPayment(payment);
            }
        }
        int partition = batch.getPartition();
        return index -> {
            if (!payments.selectPayment(index, payment)) {
                return false;
            }
            long offset = batch.getOffset(index);
            long timestampMs = batch.getTimestampMs(index);
            beginRecord(partition, timestampMs);
            results.emitResult(payment.merchant, offset, timestampMs, applyPayment(payment, offset));
            return true;
        };
    }

    @Override
    public void process(InputRecord<byte[], ParsedValue> record) {
        beginRecord(record.getPartition(), record.getTimestampMs());
        ByteSlice result = computeResult(record.getKey(), record.getValue(), record.getOffset());
        results.emitResult(wrapKey(record), record.getOffset(), record.getTimestampMs(), result);
    }

    private void beginRecord(int partition, long timestampMs) {
        if (timestampMs < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            task.raiseWriteTimeToBrokerClock();
        }
        selectPartition(partition);
    }

    private static @Nullable ByteSlice wrapKey(InputRecord<byte[], ?> record) {
        byte[] key = record.getKey();
        return key == null ? null : ByteSlice.wrap(key);
    }

    /** Another system has decided this payment, so only its ID counts. */
    @Override
    public void processLookback(InputRecord<byte[], ParsedValue> record) {
        beginRecord(record.getPartition(), record.getTimestampMs());
        byte[] merchant = record.getKey();
        byte[] id = findPaymentId(record);
        if (merchant == null || id == null) {
            return;
        }
        OptionalInt expectedPartition = partitionCheck.findExpectedPartition(merchant, hasTotal);
        if (expectedPartition.isEmpty()) {
            partitionCheck.addKey(merchant);
            var unused = seenIds.add(merchant, id);
        } else if (needsAllEarlierIds) {
            throw new TransientException(
                    "the payment precedes the start, and the partitioner puts its merchant in partition "
                            + expectedPartition.getAsInt()
                            + ", whose task would accept its retry. To accept that such IDs do not count,"
                            + " restart the workers with --earlier-ids retained. If the input has grown to a multiple since, a new application"
                            + " with the former partition count as task.count keeps them. Give it a new output, because it repeats this one's"
                            + " results, and a --start-from time that is not after this one's start, or it skips payments");
        }
    }

    /** These IDs expire before the start, so their partitions do not matter. One without a plausible timestamp would not. */
    @Override
    public void processLookbackExtension(InputRecord<byte[], ParsedValue> record) {
        byte[] merchant = record.getKey();
        byte[] id = findPaymentId(record);
        if (merchant != null && id != null && record.getTimestampMs() >= Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            var unused = seenIds.add(merchant, id);
        }
    }

    /** Returns null unless the key and the value are valid. */
    private byte @Nullable [] findPaymentId(InputRecord<byte[], ParsedValue> record) {
        byte[] merchant = record.getKey();
        ParsedValue value =
                record.getValue() instanceof ParsedValue.Formatted formatted && findRefusedFormat(formatted) == null
                        ? formatted.content()
                        : record.getValue();
        return merchant != null && Identifiers.isValid(merchant) && value instanceof ParsedValue.Payment payment
                ? payment.id
                : null;
    }

    @Override
    public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
        selectPartition(record.getPartition());
        // The writer takes printable ASCII that needs no escape.
        ByteSlice result = writeRejected(
                ResultCounters.REMOVED, reason.replace('"', '\'').replaceAll("[^ -~]|\\\\", "?"), record.getOffset());
        results.emitRemoval(wrapKey(record), record.getOffset(), record.getTimestampMs(), result);
        return true;
    }

    private void selectPartition(int partition) {
        if (partition != results.partition()) {
            results = outputsByPartition.computeIfAbsent(partition, outputFactory::apply);
        }
    }

    private ByteSlice computeResult(byte @Nullable [] merchant, @Nullable ParsedValue value, long offset) {
        if (merchant == null) {
            return writeRejected(ResultCounters.INVALID_KEY, "key is null", offset);
        }
        if (!Identifiers.isValid(merchant)) {
            return writeRejected(ResultCounters.INVALID_KEY, "key must be 1 to 256 bytes of valid UTF-8", offset);
        }
        if (value instanceof ParsedValue.Payment payment) {
            return applyPayment(view.selectPayment(merchant, payment), offset);
        }
        if (value instanceof ParsedValue.Formatted formatted) {
            InputFormat refused = findRefusedFormat(formatted);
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

    private @Nullable InputFormat findRefusedFormat(ParsedValue.Formatted value) {
        boolean acceptsUnusualJson = value.formats().contains(InputFormat.UNUSUAL_JSON) && !isStrict();
        return (acceptsUnusualJson ? formats.withFormat(InputFormat.UNUSUAL_JSON) : formats)
                .findRefused(value.formats(), task.getStreamTimeMs());
    }

    private boolean isStrict() {
        return InputFormats.isStrict(
                task.predatesFeatureLevel5(),
                ImportLedger.decodeValue(
                        task.getKeyValueStore(Payments.IMPORTED_TOTALS).get(ImportLedger.getStoreKey())));
    }

    private boolean isRefusedWrappedKey(byte[] merchant) {
        return Identifiers.isWrapped(merchant)
                && formats.refusesWrappedKeys(task.getStreamTimeMs())
                && !isStrict()
                && !hasTotal.test(merchant);
    }

    private ByteSlice writeRejected(CounterSpec cause, String reason, long offset) {
        countResult(rejectedCount, offset);
        countResult(task.getCounter(cause), offset);
        return results.writer().writeRejected(reason, offset);
    }

    private void countResult(Counter counter, long offset) {
        if (!results.handover().isReplayed(offset)) {
            counter.increment();
        }
    }

    private ByteSlice applyPayment(PaymentView payment, long offset) {
        ByteSlice stored = totals.get(payment.totalKey);
        long totalMinor = 0;
        long paymentCount = 0;
        byte[] newMerchant = null;
        if (stored != null) {
            Total before = Total.readFields(ByteBuffer.wrap(stored.getArray(), stored.getStart(), stored.getLength()));
            totalMinor = before.totalMinor();
            paymentCount = before.paymentCount();
        } else {
            newMerchant = payment.merchant.toByteArray();
            if (isRefusedWrappedKey(newMerchant)) {
                String label = InputFormat.WRAPPED_KEY.getLabel();
                return writeRejected(
                        ResultCounters.describeCause(label),
                        "key must be the plain merchant ID, without quotes, an envelope or a prefix; see --input-format "
                                + label,
                        offset);
            }
            OptionalInt expected = partitionCheck.findExpectedPartition(newMerchant, hasTotal);
            if (expected.isPresent()) {
                return writeRejected(
                        ResultCounters.MISROUTED,
                        "the merchant is misrouted; expected partition " + expected.getAsInt(),
                        offset);
            }
        }
        long sumMinor = totalMinor + payment.amountMinor;
        boolean isOverflow = ((totalMinor ^ sumMinor) & (payment.amountMinor ^ sumMinor)) < 0;
        if (isOverflow && !seenIds.contains(payment.merchant, payment.id)) {
            return writeRejected(ResultCounters.OVERFLOW, "total_minor would overflow 64 bits", offset);
        }
        if (isOverflow || !seenIds.add(payment.merchant, payment.id)) {
            countResult(duplicateCount, offset);
            return results.writer().writeDuplicate(payment, totalMinor, paymentCount, offset);
        }
        ByteBuffer after = ByteBuffer.wrap(totalBytes);
        new Total(sumMinor, paymentCount + 1).writeFields(after);
        totals.put(payment.totalKey, encodedTotal.setRange(totalBytes, 0, after.position()));
        if (newMerchant != null) {
            partitionCheck.addKey(newMerchant);
            if (Identifiers.isWrapped(newMerchant)) {
                countResult(task.getCounter(ResultCounters.WRAPPED_KEY), offset);
            }
        }
        countResult(acceptedCount, offset);
        return results.writer().writeAccepted(payment, sumMinor, paymentCount + 1, offset);
    }
}
