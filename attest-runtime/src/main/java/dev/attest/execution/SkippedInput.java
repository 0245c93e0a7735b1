package dev.attest.execution;

import dev.attest.log.Cursor;
import dev.attest.log.FilteringCursor;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommitField;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The unread input records that have their results and are in the state. After a failover, they lie between records without
 * results if producers have written to the mirror's topic while the mirror did.
 *
 * @param partitions by the {@linkplain InputNames name} of the input partition
 */
public record SkippedInput(SortedMap<String, Ranges> partitions) {
    private static final CommitField<SkippedInput> FIELD = new CommitField<>(13, SkippedInput.class);

    /** {@code offsets} ascend, and are not empty. */
    public record Ranges(UUID topicId, List<OffsetRange> offsets) {
        long getEndOffset() {
            return offsets.get(offsets.size() - 1).end();
        }
    }

    public static boolean isPending(InputProgress progress) {
        return progress.fields().findField(FIELD.tag()) != null;
    }

    /** Returns {@code progress} with these records. Committing it requires feature level 4. */
    public InputProgress replaceField(InputProgress progress) {
        return partitions.isEmpty()
                ? progress.withFields(progress.fields().withoutField(FIELD.tag()))
                : progress.withField(FIELD, this);
    }

    /** Returns a cursor without the skipped records of the partition {@code name}. */
    static Cursor filterCursor(Cursor cursor, InputProgress progress, String name) {
        SkippedInput skipped = progress.findField(FIELD);
        Ranges ranges = skipped == null ? null : skipped.partitions.get(name);
        if (ranges == null || !hasTopicId(progress, name, ranges)) {
            return cursor;
        }
        NavigableMap<Long, Long> endOffsets = new TreeMap<>();
        ranges.offsets.forEach(range -> endOffsets.put(range.start(), range.end()));
        return new FilteringCursor(cursor, endOffsets);
    }

    private static boolean hasTopicId(InputProgress progress, String name, Ranges ranges) {
        return ranges.topicId.equals(progress.topicIds().get(InputNames.getTopic(name)));
    }

    /** Returns {@code progress} without the partitions whose ranges it has passed. */
    static InputProgress removePassed(InputProgress progress) {
        SkippedInput skipped = progress.findField(FIELD);
        if (skipped == null) {
            return progress;
        }
        SortedMap<String, Ranges> pending = new TreeMap<>(skipped.partitions);
        pending.entrySet().removeIf(entry -> {
            InputPosition position = progress.positions().get(entry.getKey());
            return position == null
                    || position.offset() >= entry.getValue().getEndOffset()
                    || !hasTopicId(progress, entry.getKey(), entry.getValue());
        });
        return new SkippedInput(pending).replaceField(progress);
    }

    /** Returns the end of the skipped records of the partition {@code name}, or 0. */
    static long findEndOffset(InputProgress progress, String name) {
        SkippedInput skipped = progress.findField(FIELD);
        Ranges ranges = skipped == null ? null : skipped.partitions.get(name);
        return ranges == null || !hasTopicId(progress, name, ranges) ? 0 : ranges.getEndOffset();
    }
}
