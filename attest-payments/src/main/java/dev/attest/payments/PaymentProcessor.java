package dev.attest.payments;

import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each payment of one partition its result: validation, then the tests for misrouting, a duplicate and overflow. */
final class PaymentProcessor implements Processor<byte[], ParsedValue> {
    private final SeenIds seenIds;
    private final KeyValueStore<byte[], Total> totals;
    private final ResultOutput results;
    private final TaskContext task;
    private final ResultWriter writer;

    private final PartitionCheck partitionCheck;
    private final Predicate<byte[]> hasTotal;

    PaymentProcessor(TaskContext task, SeenIds seenIds, ResultOutput results) {
        this.task = task;
        this.seenIds = seenIds;
        totals = task.getKeyValueStore(Payments.TOTALS);
        this.results = results;
        partitionCheck = task.getPartitionCheck();
        hasTotal = TotalKeys.createMerchantTest(totals);
        writer = new ResultWriter(task.getPartition());
    }

    @Override
    public void prefetch(InputRecord<byte[], ParsedValue> record) {
        byte[] merchant = record.getKey();
        if (merchant != null
                && merchant.length <= Payments.MAX_ID_BYTES
                && record.getValue() instanceof ParsedValue.Payment payment) {
            seenIds.prefetch(merchant, payment.id);
            totals.prefetch(payment.getTotalKey(merchant));
        }
    }

    @Override
    public void process(InputRecord<byte[], ParsedValue> record) {
        if (record.getTimestampMs() < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            task.raiseWriteTimeToBrokerClock();
        }
        results.emitResult(record, computeResult(record.getKey(), record.getValue(), record.getOffset()));
    }

    @Override
    public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
        // The writer takes printable ASCII that needs no escape.
        byte[] result =
                writer.writeRejected(reason.replace('"', '\'').replaceAll("[^ -~]|\\\\", "?"), record.getOffset());
        results.emitRemoval(record, result);
        return true;
    }

    private byte[] computeResult(byte @Nullable [] merchant, @Nullable ParsedValue value, long offset) {
        if (merchant == null) {
            return writer.writeRejected("key is null", offset);
        }
        if (!Identifiers.isValid(merchant)) {
            return writer.writeRejected("key must be 1 to 256 bytes of valid UTF-8", offset);
        }
        if (value instanceof ParsedValue.Payment payment) {
            return applyPayment(merchant, payment, offset);
        }
        return writer.writeRejected(
                value instanceof ParsedValue.Invalid invalid ? invalid.reason() : "value is null", offset);
    }

    private byte[] applyPayment(byte[] merchant, ParsedValue.Payment payment, long offset) {
        byte[] totalKey = payment.getTotalKey(merchant);
        Total stored = totals.get(totalKey);
        if (stored == null) {
            OptionalInt expected = partitionCheck.findExpectedPartition(merchant, hasTotal);
            if (expected.isPresent()) {
                return writer.writeRejected(
                        "the merchant is misrouted; expected partition " + expected.getAsInt(), offset);
            }
        }
        Total before = Objects.requireNonNullElse(stored, Total.ZERO);
        long totalMinor = before.totalMinor() + payment.amountMinor;
        boolean isOverflow = ((before.totalMinor() ^ totalMinor) & (payment.amountMinor ^ totalMinor)) < 0;
        if (isOverflow && !seenIds.contains(merchant, payment.id)) {
            return writer.writeRejected("total_minor would overflow 64 bits", offset);
        }
        if (isOverflow || !seenIds.add(merchant, payment.id)) {
            return writer.writeDuplicate(payment, before, offset);
        }
        Total after = new Total(totalMinor, before.paymentCount() + 1);
        totals.put(totalKey, after);
        if (stored == null) {
            partitionCheck.addKey(merchant);
        }
        return writer.writeAccepted(payment, after, offset);
    }
}
