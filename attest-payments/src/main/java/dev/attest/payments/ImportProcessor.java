package dev.attest.payments;

import dev.attest.api.Handover;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Partitioner;
import dev.attest.api.Processor;
import dev.attest.api.TaskContext;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link ImportBatch} values and gives no results. Applying a batch again changes nothing.
 *
 * <p>An ID is added unless it is present or expired. A total is an opening balance: it is added to what live payments
 * have contributed and replaces any earlier opening balance, so the outcome does not depend on their order. A
 * row without an exact result is not applied, which the {@link ImportLedger} tells the command.
 */
final class ImportProcessor implements Processor<byte[], byte[]>, ImportBatch.Visitor {
    private static final Logger LOG = LoggerFactory.getLogger(ImportProcessor.class);

    /** The store refers to its last prefetched IDs until the commit, and collections copy those of every task. */
    private static final int MAX_PREFETCH_COUNT = 512;

    private final WindowedSet<byte[], byte[]> seenIds;
    private final KeyValueStore<byte[], Total> totals;
    private final KeyValueStore<byte[], byte[]> importedTotals;
    private final MirroredTotals mirroredTotals;
    private final OpenImports openImports;
    private final Partitioner partitioner;
    private final IntFunction<Handover> handovers;
    private final PartitionCheck partitionCheck;
    private final Predicate<byte[]> hasTotal;
    private final List<Runnable> additions = new ArrayList<>();
    private final Map<String, String> properties = new HashMap<>();
    private final TaskContext task;
    private final long windowSeconds;
    private Handover handover;
    private final SeenIds acceptedIds;
    private long batchOffset;
    private long batchTimestampMs;
    private long latestRefusedIdMs;
    private long deferredTimeMs;

    ImportProcessor(
            TaskContext task,
            WindowedSetSpec<byte[], byte[]> seenIdsSpec,
            Partitioner partitioner,
            IntFunction<Handover> handovers) {
        this.task = task;
        this.handovers = handovers;
        handover = handovers.apply(task.getPartition());
        windowSeconds = seenIdsSpec.window().toSeconds();
        this.partitioner = partitioner;
        partitionCheck = task.getPartitionCheck();
        seenIds = task.getWindowedSet(seenIdsSpec);
        totals = task.getKeyValueStore(Payments.TOTALS);
        importedTotals = task.getKeyValueStore(Payments.IMPORTED_TOTALS);
        mirroredTotals = new MirroredTotals(importedTotals);
        hasTotal = TotalKeys.createMerchantTest(totals).or(task::isErased);
        acceptedIds = new SeenIds(task, seenIdsSpec);
        openImports = new OpenImports(task);
    }

    @Override
    public boolean hasPriority() {
        return openImports.isAnyOpen();
    }

    @Override
    public byte[] createBarrier() {
        return new ImportBatch().toByteArray();
    }

    @Override
    public void process(InputRecord<byte[], byte[]> record) {
        additions.clear();
        batchOffset = record.getOffset();
        batchTimestampMs = record.getTimestampMs();
        byte[] markers = record.getKey();
        if (markers != null) {
            for (ImportMarker marker : ImportMarker.decodeMarkers(markers)) {
                openImports.applyMarker(marker);
                if (!marker.equals(ImportMarker.createClosing(marker.importId()))) {
                    importedTotals.put(LastOpening.getStoreKey(), LastOpening.encodeValue(batchOffset, markers));
                }
            }
            updateLedger(ledger -> ledger.withMarkerOffset(batchOffset).withoutLostImport());
        }
        visitPartition(task.getPartition());
        properties.clear();
        deferredTimeMs = 0;
        latestRefusedIdMs = -1;
        ImportBatch.visitEntries(record.requireValue(), this);
        applyAdditions();
        if (latestRefusedIdMs >= 0) {
            recordRefusal(
                    "IDs with timestamps up to " + Instant.ofEpochMilli(latestRefusedIdMs)
                            + " were not added, because that time has expired under a former, shorter window. Give them a"
                            + " timestamp inside that window, from which they then expire, or remove them, and run the import again");
        }
        if (!properties.isEmpty()) {
            updateLedger(ledger -> ledger.withProperties(properties));
        }
        if (deferredTimeMs > 0) {
            updateLedger(ledger -> ledger.withDeferredTimeMs(deferredTimeMs));
        }
    }

    @Override
    public boolean reject(InputRecord<byte[], byte[]> record, String reason) {
        if (record.getValue() == null) {
            return false;
        }
        if (ImportContent.hasResult(record.requireValue())) {
            updateLedger(ImportLedger::withLostImport);
            process(record);
            return true;
        }
        batchOffset = record.getOffset();
        recordRefusal("an operator removed the batch at offset " + batchOffset + ". Run the import again");
        return true;
    }

    @Override
    public void visitId(byte[] merchant, byte[] paymentId, long timestampMs) {
        enqueueId(merchant, paymentId, timestampMs, () -> seenIds.add(merchant, paymentId, timestampMs));
    }

    @Override
    public void visitRestoredId(byte[] merchant, byte[] paymentId, long timestampMs) {
        enqueueId(merchant, paymentId, timestampMs, () -> seenIds.restorePair(merchant, paymentId, timestampMs));
    }

    @Override
    public void visitDeferredId(byte[] merchant, byte[] paymentId, long timestampMs) {
        visitRestoredId(merchant, paymentId, timestampMs);
        deferredTimeMs = Math.max(deferredTimeMs, timestampMs);
    }

    private void enqueueId(byte[] merchant, byte[] paymentId, long timestampMs, BooleanSupplier addition) {
        addMerchant(merchant);
        seenIds.prefetch(merchant, paymentId);
        enqueueAddition(() -> {
            if (!addition.getAsBoolean()
                    && task.getStreamTimeMs() / 1000 - timestampMs / 1000 <= windowSeconds
                    && !seenIds.contains(merchant, paymentId)) {
                latestRefusedIdMs = Math.max(latestRefusedIdMs, timestampMs);
            }
        });
    }

    private void enqueueTotal(byte[] merchant, byte[] currency, Runnable addition) {
        byte[] key = TotalKeys.encodeKey(merchant, currency);
        mirroredTotals.prefetchMark(key);
        importedTotals.prefetch(key);
        totals.prefetch(key);
        enqueueAddition(addition);
    }

    private void enqueueAddition(Runnable addition) {
        additions.add(addition);
        if (additions.size() == MAX_PREFETCH_COUNT) {
            applyAdditions();
        }
    }

    private void applyAdditions() {
        additions.forEach(Runnable::run);
        additions.clear();
    }

    @Override
    public void visitTotal(byte[] merchant, byte[] currency, Total opening) {
        enqueueTotal(merchant, currency, () -> applyOpening(merchant, currency, opening));
    }

    private void applyOpening(byte[] merchant, byte[] currency, Total opening) {
        if (task.isErased(merchant)) {
            // The ledger is part of the state, so it must not name the merchant.
            recordRefusal(
                    "a total of an erased merchant was not applied, because it could undo the erasure. Remove the rows of"
                            + " erased merchants, and run the import again. Send a new opening balance as a payment");
            return;
        }
        byte[] key = TotalKeys.encodeKey(merchant, currency);
        if (mirroredTotals.isUnverified(key, opening)) {
            refuseTotal(
                    key,
                    "a failover has taken its total from results whose payments were not mirrored, so it can already"
                            + " include this balance. Import the row with the field in_total: true if the other cluster had"
                            + " imported it before the merchant's last accepted result without a mirrored payment, and else false."
                            + " Of several that it had imported by then, import only the last, and before any later one");
            return;
        }
        updateTotal(merchant, currency, imported -> imported.withOpening(opening));
    }

    @Override
    public void visitStatedTotal(byte[] merchant, byte[] currency, Total opening, boolean isInTotal) {
        enqueueTotal(merchant, currency, () -> {
            if (mirroredTotals.applyStatement(TotalKeys.encodeKey(merchant, currency), opening, isInTotal)) {
                applyOpening(merchant, currency, opening);
            }
        });
    }

    @Override
    public void visitRestoredTotal(byte[] merchant, byte[] currency, RestoredTotal restored) {
        enqueueTotal(
                merchant,
                currency,
                () -> updateTotal(merchant, currency, imported -> imported.withRestoredTotal(restored)));
    }

    /** The record has the result's timestamp, so the ID gets the time that it has on the other cluster. */
    @Override
    public void visitResult(byte[] merchant, byte[] paymentId, byte[] currency, Total total, OptionalLong amountMinor) {
        applyAdditions();
        if (batchTimestampMs < Payments.MIN_PLAUSIBLE_TIMESTAMP_MS) {
            task.raiseWriteTimeToBrokerClock();
        }
        byte[] key = TotalKeys.encodeKey(merchant, currency);
        Total current = Objects.requireNonNullElse(totals.get(key), Total.ZERO);
        if (total.paymentCount() <= current.paymentCount() && acceptedIds.contains(merchant, paymentId)) {
            // The mirror, or an interrupted command, has repeated the result.
            return;
        }
        if (total.paymentCount() != current.paymentCount() + 1
                && !ImportLedger.decodeValue(importedTotals.get(ImportLedger.getStoreKey()))
                        .hasLostImport()) {
            throw new IllegalArgumentException("the mirrored result of payment "
                    + new String(paymentId, StandardCharsets.UTF_8)
                    + " of merchant " + new String(merchant, StandardCharsets.UTF_8) + " has " + total
                    + ", which does not follow "
                    + current + ". The other cluster had an import that the snapshot lacks. 'attest recover skip' for"
                    + " this record takes the task's totals from the results. Then run that import again");
        }
        acceptedIds.renewId(merchant, paymentId);
        mirroredTotals.recordResult(key, current, total, amountMinor);
        totals.put(key, total);
        partitionCheck.addKey(merchant);
    }

    @Override
    public void visitProperty(String name, String value) {
        properties.put(name, value);
    }

    private void updateTotal(byte[] merchant, byte[] currency, UnaryOperator<ImportedTotal> update) {
        if (task.isErased(merchant)) {
            LOG.warn("Import batch at offset {}: ignoring a total of an erased merchant", batchOffset);
            return;
        }
        addMerchant(merchant);
        byte[] key = TotalKeys.encodeKey(merchant, currency);
        ImportedTotal previous = ImportedTotal.decodeValue(importedTotals.get(key));
        ImportedTotal next = update.apply(previous);
        if (previous.equals(next)) {
            return;
        }
        String cause = next.findAmbiguity();
        if (cause == null) {
            Total current = Objects.requireNonNullElse(totals.get(key), Total.ZERO);
            try {
                Total updated = next.replaceContribution(current, previous);
                // An opening balance of zero creates no total, but replaces that of a later backup.
                if (!updated.equals(current) || !next.restoredTotals().isEmpty()) {
                    totals.put(key, updated);
                }
                importedTotals.put(key, next.encodeValue());
                mirroredTotals.clearMark(key);
                return;
            } catch (ArithmeticException e) {
                cause =
                        "adding it to the present total would overflow 64 bits. Correct the row, and run the import again";
            }
        }
        refuseTotal(key, cause);
    }

    private void refuseTotal(byte[] key, String cause) {
        String currency = TotalKeys.decodeCurrency(key);
        String merchant = new String(TotalKeys.decodeMerchant(key), StandardCharsets.UTF_8);
        recordRefusal(
                RefusalText.formatRefusal(currency, RefusalText.hashMerchant(merchant), cause),
                RefusalText.formatRefusal(currency, merchant, cause));
    }

    private void recordRefusal(String cause) {
        recordRefusal(cause, cause);
    }

    private void recordRefusal(String cause, String loggedCause) {
        LOG.error("Import batch at offset {}: {}", batchOffset, loggedCause);
        updateLedger(ledger -> ledger.withRefusal(batchOffset, cause));
    }

    private void updateLedger(UnaryOperator<ImportLedger> update) {
        byte[] key = ImportLedger.getStoreKey();
        importedTotals.put(
                key,
                update.apply(ImportLedger.decodeValue(importedTotals.get(key))).encodeValue());
    }

    @Override
    public void visitPartition(int partition) {
        handover = handovers.apply(partition);
    }

    @Override
    public void visitPlan(String planId, long replayEndOffset) {
        handover.setPlan(planId, replayEndOffset);
    }

    /** A replay must not begin on an incomplete snapshot. */
    @Override
    public void visitHandover(long startOffset, long endOffset, boolean isFinal) {
        if (isFinal) {
            handover.takeOver(startOffset, endOffset);
        } else if (!openImports.isAnyOpen()) {
            handover.replayRecords(startOffset, endOffset);
        }
    }

    /** A row outside the partition of its merchant's payments would never be used. */
    private void addMerchant(byte[] merchant) {
        if (partitioner != Partitioner.LEARNED && partitioner != Partitioner.ANY) {
            partitionCheck.findExpectedPartition(merchant, hasTotal).ifPresent(expected -> {
                throw new IllegalArgumentException("an imported row is misrouted: partitioner " + partitioner
                        + " puts merchant " + new String(merchant, StandardCharsets.UTF_8) + " in partition " + expected
                        + ". Run the workers with --partitioner any until they have passed these rows, and import them again with --partitioner "
                        + partitioner);
            });
        }
        partitionCheck.addKey(merchant);
    }
}
