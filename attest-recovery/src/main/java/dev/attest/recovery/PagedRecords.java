package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.plan.RefusalException;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records in a range of offsets, by their index from the newest. They are fetched on demand. The heap need not hold them
 * all: the collector can drop a large page, which is then fetched again.
 */
final class PagedRecords<T> {
    private static final long MIN_SPAN = 64;
    private static final long MAX_RETAINED_SPAN = 4_096;
    private static final long MAX_SPAN = 65_536;

    private static final class Page<T> {
        final OffsetRange offsets;
        final int recordCount;

        /** Keeps a small page on the heap. */
        final @Nullable List<T> retained;

        Reference<List<T>> cached;

        Page(OffsetRange offsets, List<T> records, Reference<List<T>> cached) {
            this.offsets = offsets;
            this.cached = cached;
            recordCount = records.size();
            retained = offsets.end() - offsets.start() <= MAX_RETAINED_SPAN ? records : null;
        }
    }

    private final long startOffset;
    private final Function<OffsetRange, List<T>> reader;
    private final Function<List<T>, Reference<List<T>>> references;

    /** By the index of each one's newest record. */
    private final NavigableMap<Integer, Page<T>> pages = new TreeMap<>();

    private int readCount;
    private long unreadEndOffset;
    private long span = MIN_SPAN;

    /** {@code reader} returns the records of some offsets, oldest first. */
    PagedRecords(long startOffset, long endOffset, Function<OffsetRange, List<T>> reader) {
        this(startOffset, endOffset, reader, SoftReference::new);
    }

    PagedRecords(
            long startOffset,
            long endOffset,
            Function<OffsetRange, List<T>> reader,
            Function<List<T>, Reference<List<T>>> references) {
        this.startOffset = startOffset;
        this.reader = reader;
        this.references = references;
        unreadEndOffset = endOffset;
    }

    /** Returns null if there are at most {@code index} records. Blocks. */
    @Nullable
    T findRecord(int index) {
        readPages(index);
        if (index >= readCount) {
            return null;
        }
        Map.Entry<Integer, Page<T>> entry = Objects.requireNonNull(pages.floorEntry(index));
        List<T> records = getRecords(entry.getValue());
        return records.get(records.size() - 1 - (index - entry.getKey()));
    }

    /** Reads them all. */
    int countRecords() {
        readPages(Integer.MAX_VALUE);
        return readCount;
    }

    private void readPages(int index) {
        while (index >= readCount && unreadEndOffset > startOffset) {
            OffsetRange offsets = new OffsetRange(Math.max(startOffset, unreadEndOffset - span), unreadEndOffset);
            List<T> records = reader.apply(offsets);
            if (!records.isEmpty()) {
                pages.put(readCount, new Page<>(offsets, records, references.apply(records)));
                readCount = Math.addExact(readCount, records.size());
            }
            unreadEndOffset = offsets.start();
            span = Math.min(MAX_SPAN, 4 * span);
        }
    }

    private List<T> getRecords(Page<T> page) {
        List<T> records = page.retained != null ? page.retained : page.cached.get();
        if (records == null) {
            records = reader.apply(page.offsets);
            if (records.size() != page.recordCount) {
                throw new RefusalException("the records at offsets " + page.offsets.start() + " to "
                        + page.offsets.end() + " of a partition have changed during this command. Run it again");
            }
            page.cached = references.apply(records);
        }
        return records;
    }
}
