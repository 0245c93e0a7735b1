package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.log.InputGaps;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Clears a materialized table whose gaps an operator has accepted, and loads it again up to the accepted offset. Meanwhile the
 * task does nothing else, and stream time stands still. An interrupted reload starts again.
 */
final class TableReload {
    private static final int STEP_SIZE = 256;

    private final InputRunner<?, ?> input;
    private final KeyValueSpec<?, ?> store;
    private final long endOffset;
    private final TaskScope scope;
    private byte @Nullable [] nextKey = Scans.FIRST_KEY;

    TableReload(InputRunner<?, ?> input, KeyValueSpec<?, ?> store, InputProgress progress, TaskScope scope) {
        this.input = input;
        this.store = store;
        this.scope = scope;
        endOffset = InputGaps.getFirstRequiredOffset(progress, input.getTopic());
    }

    static boolean isPending(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position != null && position.offset() < InputGaps.getFirstRequiredOffset(progress, topic);
    }

    boolean isComplete() {
        return nextKey == null && input.getQueue().getPosition().offset() >= endOffset;
    }

    /** Returns whether it did any work. */
    boolean runSlice() {
        if (nextKey != null) {
            deletePage(nextKey);
            return true;
        }
        int recordCount = 0;
        // A slice ends with its batch, which bounds its bytes.
        while (recordCount < STEP_SIZE && !isComplete() && input.getQueue().fill()) {
            input.processFirst();
            recordCount++;
            if (input.getQueue().getFirstIndex()
                    == input.getQueue().getRecords().size()) {
                break;
            }
        }
        return recordCount > 0 || isComplete();
    }

    private void deletePage(byte[] from) {
        KeyValueBuffer entries = scope.getEntries(StoreLayout.getName(store));
        List<Map.Entry<byte[], byte[]>> page = entries.scan(from, null, STEP_SIZE, 0);
        for (Map.Entry<byte[], byte[]> entry : page) {
            scope.getTransaction().begin();
            entries.delete(entry.getKey());
            scope.getTransaction().commit();
        }
        nextKey = page.isEmpty() ? null : page.get(page.size() - 1).getKey();
        if (nextKey == null) {
            input.getQueue().rewind();
        }
    }
}
