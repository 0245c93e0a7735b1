package dev.attest.store.kv;

import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one run that fit its share of the memory. The indexes of all pages come before any filter: an index is
 * about an eighth of a page, and with it a lookup reads only one chunk.
 */
final class PageCache {
    /** The part of a page that its index takes, with small entries. */
    static final double TYPICAL_INDEX_SHARE = 0.15;

    private final Run run;
    private final DoubleSupplier limitBytes;
    private Run.@Nullable Page[] pages = new Run.Page[0];
    private int pageCount;
    private long indexBytes;
    private long filterBytes;

    PageCache(Run run, DoubleSupplier limitBytes) {
        this.run = run;
        this.limitBytes = limitBytes;
    }

    Run.@Nullable Page getPage(int pageIndex) {
        return pageCount == 0 ? null : pages[pageIndex];
    }

    /** Returns whether {@link #offerPage} would keep more of the page than this cache has. */
    boolean canGrow(int pageIndex) {
        Run.Page page = getPage(pageIndex);
        return page == null ? canAddIndex() : !page.hasFilter() && canAddFilter(pageIndex);
    }

    void offerPage(int pageIndex, Run.Page page) {
        if (!canGrow(pageIndex)) {
            return;
        }
        if (pageCount == 0) {
            pages = new Run.Page[run.getTopIndex().getCount()];
        }
        if (pages[pageIndex] == null) {
            pageCount++;
            indexBytes += page.chunks().getMemoryBytes();
        }
        Run.Page kept = canAddFilter(pageIndex) ? page : page.withoutFilter();
        filterBytes += kept.getFilterBytes();
        pages[pageIndex] = kept;
    }

    /** If the limit is exceeded by a quarter, drops the filters, and if that is not enough, everything. */
    void trimPages() {
        if (filterBytes > 0 && isAboveLimit()) {
            for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
                Run.Page page = pages[pageIndex];
                pages[pageIndex] = page == null ? null : page.withoutFilter();
            }
            filterBytes = 0;
        }
        if (pageCount > 0 && isAboveLimit()) {
            pages = new Run.Page[0];
            pageCount = 0;
            indexBytes = 0;
        }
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
}
