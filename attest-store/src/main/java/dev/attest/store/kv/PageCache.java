package dev.attest.store.kv;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.MemoryRegion;
import dev.attest.store.memory.Parity;
import dev.attest.store.table.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one run that fit its share of the memory outside the heap. The indexes of all pages come before any filter: an index is
 * about an eighth of a page, and with it a lookup reads only one chunk.
 */
final class PageCache {
    /** The part of a page that its index takes, with small entries. */
    static final double TYPICAL_INDEX_SHARE = 0.15;

    private final Run run;
    private final DoubleSupplier limitBytes;
    private final @Nullable MemoryAccount memory;
    private @Nullable Parts indexes;
    private @Nullable Parts filters;
    private int pageCount;
    private long indexBytes;
    private long filterBytes;

    /** Without {@code memory}, it keeps nothing. */
    PageCache(Run run, DoubleSupplier limitBytes, @Nullable MemoryAccount memory) {
        this.run = run;
        this.limitBytes = limitBytes;
        this.memory = memory;
    }

    /** The result is for one thread, and stays correct after this cache has dropped the page. */
    Run.@Nullable Page getPage(int pageIndex) {
        return indexes != null && indexes.hasPart(pageIndex)
                ? new CachedPage(run, pageIndex, indexes, hasFilter(pageIndex) ? filters : null)
                : null;
    }

    /** Returns false unless this cache has the page's filter, and that lacks {@code keyHash}. */
    boolean excludesKey(int pageIndex, long keyHash) {
        return filters != null && filters.hasPart(pageIndex) && !filters.mayContain(pageIndex, keyHash);
    }

    /** Returns whether {@link #offerPage} would keep more of the page than this cache has. */
    boolean canGrow(int pageIndex) {
        if (indexes != null && indexes.hasPart(pageIndex)) {
            return !hasFilter(pageIndex) && canAddFilter(pageIndex);
        }
        return memory != null && canAddIndex();
    }

    void offerPage(int pageIndex, Run.ParsedPage page) {
        if (!canGrow(pageIndex)) {
            return;
        }
        if (indexes == null) {
            indexes = createParts();
        }
        if (!indexes.hasPart(pageIndex)) {
            pageCount++;
            indexBytes += indexes.addPart(pageIndex, page.chunks().getImage());
        }
        if (canAddFilter(pageIndex)) {
            if (filters == null) {
                filters = createParts();
            }
            filterBytes += filters.addPart(pageIndex, page.filter().getWords());
        }
    }

    /** If the limit is exceeded by a quarter, drops the filters, and if that is not enough, everything. */
    void trimPages() {
        if (filterBytes > 0 && isAboveLimit()) {
            releaseFilters();
        }
        if (pageCount > 0 && isAboveLimit()) {
            releasePages();
        }
    }

    void releasePages() {
        releaseFilters();
        if (indexes != null) {
            indexes.region.release();
        }
        indexes = null;
        pageCount = 0;
        indexBytes = 0;
    }

    private void releaseFilters() {
        if (filters != null) {
            filters.region.release();
        }
        filters = null;
        filterBytes = 0;
    }

    private boolean hasFilter(int pageIndex) {
        return filters != null && filters.hasPart(pageIndex);
    }

    private Parts createParts() {
        int count = run.getTopIndex().getCount();
        long capacityBytes = count * RangeIndex.computeOverheadBytes(RunWriter.CHUNKS_PER_PAGE);
        for (int pageIndex = 0; pageIndex < count; pageIndex++) {
            capacityBytes += run.getTopIndex().getLength(pageIndex);
        }
        return new Parts(Objects.requireNonNull(memory).createRegion(capacityBytes), count);
    }

    private boolean isAboveLimit() {
        return !fitsLimit((double) (indexBytes + filterBytes) / 1.25);
    }

    private boolean canAddIndex() {
        return fitsLimit((pageCount + 1) * estimateIndexBytes());
    }

    private boolean canAddFilter(int pageIndex) {
        RangeIndex topIndex = run.getTopIndex();
        return fitsLimit(topIndex.getCount() * estimateIndexBytes() + filterBytes + topIndex.getLength(pageIndex));
    }

    private double estimateIndexBytes() {
        return pageCount > 0
                ? (double) indexBytes / pageCount
                : TYPICAL_INDEX_SHARE * run.getTopIndex().getLength(0);
    }

    private boolean fitsLimit(double byteCount) {
        return Math.min(byteCount, (double) run.getPageBytes()) <= limitBytes.getAsDouble();
    }

    /** The indexes or the filters of the pages, in the order of their arrival. */
    private static final class Parts {
        final MemoryRegion region;
        final long[] positions;
        final int[] lengths;
        final int[] checksums;

        Parts(MemoryRegion region, int pageCount) {
            this.region = region;
            positions = new long[pageCount];
            lengths = new int[pageCount];
            checksums = new int[pageCount];
        }

        boolean hasPart(int pageIndex) {
            return getLength(pageIndex) > 0;
        }

        long getPosition(int pageIndex) {
            return Parity.requireLong(positions[pageIndex]);
        }

        int getLength(int pageIndex) {
            return Parity.requireInt(lengths[pageIndex]);
        }

        boolean mayContain(int pageIndex, long keyHash) {
            return WordFilter.mayContain(region, getPosition(pageIndex), getLength(pageIndex), keyHash);
        }

        int addPart(int pageIndex, byte[] bytes) {
            positions[pageIndex] = Parity.encodeLong(region.getLength());
            region.appendBytes(ByteBuffer.wrap(bytes), 0, bytes.length);
            lengths[pageIndex] = Parity.encodeInt(bytes.length);
            checksums[pageIndex] = Hashing.xxh3_64().hashBytesToInt(bytes);
            return bytes.length;
        }

        /** Returns null if the part was released or is damaged. */
        byte @Nullable [] copyPart(int pageIndex) {
            byte[] bytes = region.copyBytes(getPosition(pageIndex), getLength(pageIndex));
            return region.isValid() && Hashing.xxh3_64().hashBytesToInt(bytes) == checksums[pageIndex] ? bytes : null;
        }
    }

    private static final class CachedPage implements Run.Page {
        private final Run run;
        private final int pageIndex;
        private final Parts indexes;
        private final @Nullable Parts filters;
        private @Nullable RangeIndex chunks;

        CachedPage(Run run, int pageIndex, Parts indexes, @Nullable Parts filters) {
            this.run = run;
            this.pageIndex = pageIndex;
            this.indexes = indexes;
            this.filters = filters;
        }

        @Override
        public boolean mayContain(long keyHash) {
            return filters == null || filters.mayContain(pageIndex, keyHash);
        }

        @Override
        public RangeIndex chunks() {
            if (chunks == null) {
                byte[] image = indexes.copyPart(pageIndex);
                chunks = image != null
                        ? new RangeIndex(image)
                        : run.readPage(pageIndex, Bytes.EMPTY).chunks();
            }
            return chunks;
        }
    }
}
