package dev.attest.migration;

import dev.attest.payments.ImportBatch;
import java.util.Map;
import java.util.TreeMap;

/** Collects the handover steps of each task in one batch, so that none of its partitions runs ahead of the others. */
final class HandoverBatches {
    private final ImportSession session;
    private final Map<Integer, ImportBatch> batches = new TreeMap<>();

    HandoverBatches(ImportSession session) {
        this.session = session;
    }

    /** Returns the batch whose next steps apply to the input {@code partition}. Partitions must be selected in ascending order. */
    ImportBatch selectBatch(int partition) {
        int task = partition % session.getPartitionCount();
        ImportBatch batch = batches.computeIfAbsent(task, absent -> new ImportBatch());
        if (partition != task) {
            batch.selectPartition(partition);
        }
        return batch;
    }

    void sendBatches() {
        batches.forEach(session::sendRequest);
    }
}
