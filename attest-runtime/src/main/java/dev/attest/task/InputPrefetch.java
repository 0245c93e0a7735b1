package dev.attest.task;

import dev.attest.log.Cursor;
import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.log.LogReader;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a task's input during its acquisition. The running task gets a cursor only if it starts at exactly the verified
 * position, so it reads what a new cursor would.
 */
final class InputPrefetch implements LogReader {
    private record Prefetch(InputPosition start, long firstRequiredOffset, Cursor cursor) {}

    private final int partition;
    private final List<String> inputs;
    private final TaskHost host;
    private final Map<TopicPartition, Prefetch> prefetches = new LinkedHashMap<>();

    InputPrefetch(int partition, List<String> inputs, TaskHost host) {
        this.partition = partition;
        this.inputs = inputs;
        this.host = host;
    }

    /** Starts to fetch the input after {@code last}, unless that is being fetched already. */
    void followCommit(@Nullable CommitPoint last) {
        if (last == null) {
            return;
        }
        InputProgress progress = last.header().progress();
        for (String topic : inputs) {
            for (TopicPartition input : InputNames.listPartitions(topic, partition, progress)) {
                String name = InputNames.formatName(input, partition);
                InputPosition start = progress.positions().get(name);
                if (start != null) {
                    long firstRequiredOffset = InputGaps.getFirstRequiredOffset(progress, name);
                    Cursor cursor = openGaplessCursor(input, start, firstRequiredOffset, host::wake);
                    prefetches.put(input, new Prefetch(start, firstRequiredOffset, cursor));
                }
            }
        }
    }

    /** A prefetched cursor wakes the host instead of calling {@code wakeup}. */
    @Override
    public Cursor openCursor(TopicPartition requested, InputPosition start, Runnable wakeup) {
        return openGaplessCursor(requested, start, Long.MAX_VALUE, wakeup);
    }

    @Override
    public Cursor openGaplessCursor(
            TopicPartition requested, InputPosition start, long firstRequiredOffset, Runnable wakeup) {
        Prefetch prefetch = prefetches.remove(requested);
        if (prefetch != null) {
            if (prefetch.start().equals(start) && prefetch.firstRequiredOffset() == firstRequiredOffset) {
                return prefetch.cursor();
            }
            prefetch.cursor().close();
        }
        return host.getInputReader().openGaplessCursor(requested, start, firstRequiredOffset, wakeup);
    }

    /** Closes the cursors that nobody has taken. */
    @Override
    public void close() {
        prefetches.values().forEach(prefetch -> prefetch.cursor().close());
        prefetches.clear();
    }
}
