package dev.attest.migration;

import dev.attest.api.Partitioner;
import dev.attest.payments.ImportBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects rows in one batch per partition, and sends the batches to the import topic. */
public final class ImportWriter implements RowDecoder.Router {
    /** With the row that exceeds it, a batch still fits in a buffer of 256 KiB. */
    private static final int MAX_BATCH_BYTES = 255 << 10;

    /** A batch is one call, whose duration is limited, and each total can need three reads of a slow disk. */
    private static final int MAX_BATCH_TOTAL_COUNT = 256;

    private static final int MIN_BATCH_BYTES = 4 << 10;
    /** With thousands of partitions, small batches make the request rate the limit of an import. */
    private static final long BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final ImportSession session;
    private final Partitioner partitioner;
    private final @Nullable String partitionerMismatch;
    private final ImportBatch[] batches;
    private final int batchBytes;

    /** The first row's partition, which gets full batches, because an exported file has no other. */
    private int firstIndex = -1;

    private boolean isRestorePending;
    private ErasedMerchants erasedMerchants = ErasedMerchants.NONE;

    /**
     * @param partitionerMismatch why rows without a partition field must be refused, or null
     * @param writerCount the number of writers that share the heap
     */
    public ImportWriter(
            ImportSession session, Partitioner partitioner, @Nullable String partitionerMismatch, int writerCount) {
        this.session = session;
        this.partitioner = partitioner;
        this.partitionerMismatch = partitionerMismatch;
        batches = new ImportBatch[session.getPartitionCount()];
        Arrays.setAll(batches, unused -> new ImportBatch());
        batchBytes =
                (int) Math.max(MIN_BATCH_BYTES, Math.min(MAX_BATCH_BYTES, BUFFER_BYTES / writerCount / batches.length));
    }

    @Override
    public ImportBatch selectBatch(byte[] merchant, @Nullable Long partition) throws InvalidRowException {
        if (partition == null && partitionerMismatch != null) {
            throw new InvalidRowException(partitionerMismatch);
        }
        if (partition != null && partition >= batches.length) {
            throw new InvalidRowException(
                    Field.PARTITION + " is " + partition + "; expected 0 to " + (batches.length - 1));
        }
        int index = partition == null ? partitioner.selectPartition(merchant, batches.length) : partition.intValue();
        if (firstIndex < 0) {
            firstIndex = index;
        }
        if (batches[index].getSizeBytes() >= (index == firstIndex ? MAX_BATCH_BYTES : batchBytes)
                || batches[index].getTotalCount() >= MAX_BATCH_TOTAL_COUNT) {
            sendBatch(index);
        }
        return batches[index];
    }

    /** Adds an ID without a partition field. The arrays are UTF-8. */
    public void addId(byte[] merchant, byte[] paymentId, long timestampMs) {
        try {
            selectBatch(merchant, null).addId(merchant, paymentId, timestampMs);
        } catch (InvalidRowException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    @Override
    public boolean hasPartitionCount(long partitionCount) {
        return partitionCount == batches.length;
    }

    @Override
    public boolean isRestorePending() {
        return isRestorePending;
    }

    ImportWriter setRestorePending(boolean isPending) {
        isRestorePending = isPending;
        return this;
    }

    @Override
    public boolean isErased(byte[] merchant) {
        return erasedMerchants.hasMerchant(merchant);
    }

    ImportWriter setErasedMerchants(ErasedMerchants merchants) {
        erasedMerchants = merchants;
        return this;
    }

    /** Returns once Kafka has confirmed every row so far. */
    public void flushBatches() {
        for (int index = 0; index < batches.length; index++) {
            sendBatch(index);
        }
        session.flushBatches();
    }

    private void sendBatch(int index) {
        if (!batches[index].isEmpty()) {
            session.sendBatch(index, batches[index]);
            batches[index].clear();
        }
    }
}
