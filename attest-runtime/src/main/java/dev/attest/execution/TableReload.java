package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.log.InputGaps;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Clears a materialized table whose gaps an operator has accepted, and loads it again from all its inputs. Meanwhile the
 * task does nothing else, and stream time stands still. An interrupted reload starts again.
 */
final class TableReload {
    private static final int STEP_SIZE = 256;

    /** An input of the store, and the offset up to which it is loaded. */
    private record Source(InputRunner<?, ?> input, long endOffset) {
        boolean isLoaded() {
            return Math.max(0, input.getQueue().getPosition().offset()) >= endOffset;
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final KeyValueSpec<?, ?> store;
    private final TaskScope scope;
    private byte @Nullable [] nextKey = Scans.FIRST_KEY;
    private boolean isNeeded;

    TableReload(KeyValueSpec<?, ?> store, TaskScope scope) {
        this.store = store;
        this.scope = scope;
    }

    void addInput(InputRunner<?, ?> input, InputProgress progress) {
        InputPosition position = progress.positions().get(input.getTopic());
        isNeeded |= isPending(progress, input.getTopic());
        sources.add(new Source(
                input,
                position == null
                        ? 0
                        : Math.max(position.offset(), InputGaps.getFirstRequiredOffset(progress, input.getTopic()))));
    }

    static boolean isPending(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position != null && position.offset() < InputGaps.getFirstRequiredOffset(progress, topic);
    }

    boolean isComplete() {
        return !isNeeded || (nextKey == null && sources.stream().allMatch(Source::isLoaded));
    }

    /** Returns whether it did any work. */
    boolean runSlice() {
        if (nextKey != null) {
            deletePage(nextKey);
            return true;
        }
        int recordCount = 0;
        for (InputRunner<?, ?> input = selectInput(); input != null; input = selectInput()) {
            input.processFirst();
            // A slice ends with a batch, which bounds its bytes.
            if (++recordCount == STEP_SIZE || input.getQueue().isEmpty()) {
                break;
            }
        }
        return recordCount > 0 || isComplete();
    }

    /** Returns the input with the earliest record to load, or null if there is none or it may be unfetched. */
    private @Nullable InputRunner<?, ?> selectInput() {
        InputRunner<?, ?> earliest = null;
        for (Source source : sources) {
            InputQueue queue = source.input().getQueue();
            boolean hasRecord = queue.fill();
            if (source.isLoaded()) {
                continue;
            }
            if (!hasRecord) {
                return null;
            }
            if (earliest == null
                    || queue.getFirstTimestampMs() < earliest.getQueue().getFirstTimestampMs()) {
                earliest = source.input();
            }
        }
        return earliest;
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
            sources.forEach(source -> source.input().getQueue().rewind());
        }
    }
}
