package dev.attest.snapshot;

import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.program.Erasure;
import dev.attest.runtime.Scheduling;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the {@link StoredErasure#tails} of one task's tombstones. Those of one position share a read. */
public final class ErasureTails implements AutoCloseable {
    /** A restore holds the tails of all tombstones on its heap. */
    private static final int RECORD_COUNT = 100;

    private final Log log;
    private final int task;
    private final Scheduling scheduling;

    private SortedMap<String, Erasure.Position> positions = Collections.emptySortedMap();
    private SortedMap<String, RecordTail> tails = Collections.emptySortedMap();
    private @Nullable TailCollector collector;

    public ErasureTails(Log log, int task, Scheduling scheduling) {
        this.log = log;
        this.task = task;
        this.scheduling = scheduling;
    }

    /** Returns null until the tails are read. The positions of {@code tombstone} are of the current topics. */
    public @Nullable SortedMap<String, RecordTail> pollTails(Erasure tombstone) {
        if (!tombstone.positions().equals(positions)) {
            close();
            positions = tombstone.positions();
            Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>();
            positions.forEach((name, position) -> {
                if (position.offset() > 0) {
                    endOffsets.put(InputNames.parseName(name, task), position.offset());
                }
            });
            collector = new TailCollector(log, endOffsets, RECORD_COUNT, scheduling);
        }
        if (collector != null && collector.poll()) {
            tails = collector.getTails();
            close();
        }
        return collector == null ? tails : null;
    }

    @Override
    public void close() {
        if (collector != null) {
            collector.close();
            collector = null;
        }
    }
}
