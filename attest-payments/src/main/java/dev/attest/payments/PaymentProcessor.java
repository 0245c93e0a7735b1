package dev.attest.payments;

import dev.attest.api.Handover;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** Gives each payment of one partition its result: validation, then the tests for misrouting, a duplicate and overflow. */
final class PaymentProcessor implements Processor<byte[], ParsedValue> {
    private final WindowedSet<byte[], byte[]> seenIds;
    private final KeyValueStore<byte[], Total> totals;
    private final Output<byte[], byte[]> results;
    private final TaskContext task;
    private final ResultWriter writer;
    private final Handover handover;
    private final PartitionCheck partitionCheck;
    private final Predicate<byte[]> hasTotal;

    /** Read at the first valid payment, which follows every deferred ID. */
    private long deferredTimeMs = -1;

    PaymentProcessor(
            TaskContext task,
            WindowedSetSpec<byte[], byte[]> seenIdsSpec,
            Topic<byte[], byte[]> resultTopic,
            Handover handover) {
        this.handover = handover;
        this.task = task;
        seenIds = task.getWindowedSet(seenIdsSpec);
        totals = task.getKeyValueStore(Payments.TOTALS);
        results = task.getOutput(resultTopic);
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
        emitResult(record, computeResult(record.getKey(), record.getValue(), record.getOffset()));
    }

    @Override
    public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
        // The writer takes printable ASCII that needs no escape.
        byte[] result =
                writer.writeRejected(reason.replace('"', '\'').replaceAll("[^ -~]|\\\\", "?"), record.getOffset());
        try {
            emitResult(record, result);
        } catch (InvalidRecordException e) {
            // The output refuses the record's timestamp.
            results.emit(record.getKey(), result, task.getStreamTimeMs(), List.of());
        }
        return true;
    }

    private void emitResult(InputRecord<byte[], ?> record, byte[] result) {
        if (handover.isReplayed(record.getOffset())) {
            handover.reportReplayedResult(
                    record.getOffset(), PaymentResults.extractDecision(result), PaymentResults.extractTotal(result));
            return;
        }
        try {
            results.emit(record.getKey(), result);
        } catch (RecordTooLargeException | InvalidRecordException e) {
            // Huge headers, a huge key, or a null key on a compacted topic must not block the partition.
            byte[] key = record.getKey();
            boolean isKeyKept = key != null && key.length <= Payments.MAX_ID_BYTES;
            results.emit(isKeyKept ? key : new byte[0], result, record.getTimestampMs(), List.of());
        }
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
        if (isOverflow || !addId(merchant, payment.id)) {
            return writer.writeDuplicate(payment, before, offset);
        }
        Total after = new Total(totalMinor, before.paymentCount() + 1);
        totals.put(totalKey, after);
        if (stored == null) {
            partitionCheck.addKey(merchant);
        }
        return writer.writeAccepted(payment, after, offset);
    }

    /** An import that a restore has repeated can originally have preceded this payment, and given it a later time. */
    private boolean addId(byte[] merchant, byte[] paymentId) {
        if (deferredTimeMs < 0) {
            deferredTimeMs = ImportLedger.decodeValue(
                            task.getKeyValueStore(Payments.IMPORTED_TOTALS).get(ImportLedger.getStoreKey()))
                    .getDeferredTimeMs();
        }
        return (deferredTimeMs > 0 && task.getWriteTimeMs() < deferredTimeMs)
                ? !seenIds.contains(merchant, paymentId) && seenIds.restorePair(merchant, paymentId, deferredTimeMs)
                : seenIds.add(merchant, paymentId);
    }
}
