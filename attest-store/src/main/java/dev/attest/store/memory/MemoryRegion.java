package dev.attest.store.memory;

import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Little-endian bytes outside the heap, which are appended once and then read. Memory is allocated as they are appended.
 *
 * <p>Any thread may release a region at any time. A read that races with that returns arbitrary bytes, so a reader must call
 * {@link #isValid} <em>after</em> its reads, and discard them if it returns false. An append after the release is ignored.
 */
public final class MemoryRegion {
    private static final int PAGE_BITS = PageAllocator.MAX_PAGE_BITS;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;

    /** Frees the regions of a store that was never closed. */
    private static final Cleaner CLEANER = Cleaner.create();

    private final int[] pages;
    private final Allocation allocation;
    private final Cleaner.Cleanable cleanable;
    private final Consumer<MemoryRegion> onRelease;
    private long length;
    private volatile boolean isReleased;

    public MemoryRegion(long capacityBytes, Consumer<MemoryRegion> onRelease) {
        this.onRelease = onRelease;
        allocation = new Allocation(capacityBytes);
        pages = allocation.pages;
        cleanable = CLEANER.register(this, allocation);
    }

    /** Returns the memory of all regions of this process. */
    public static long getTotalBytes() {
        return PageAllocator.getUsedBytes();
    }

    public synchronized long getLength() {
        return length;
    }

    /** Appends {@code byteCount} bytes from index {@code offset} of {@code source}. */
    public synchronized void appendBytes(ByteBuffer source, int offset, int byteCount) {
        Objects.checkFromIndexSize(length, byteCount, allocation.capacityBytes);
        for (int end = offset + byteCount; offset < end && !isReleased; ) {
            int pageOffset = (int) length & (PAGE_BYTES - 1);
            int page = pageOffset == 0 ? allocation.addPage() : getPage((int) (length >>> PAGE_BITS));
            int count = Math.min(end - offset, PAGE_BYTES - pageOffset);
            PageAllocator.getSlab(page).put(PageAllocator.getSlabOffset(page) + pageOffset, source, offset, count);
            offset += count;
            length += count;
        }
    }

    /** Returns the bytes from position {@code 8 * index}. */
    public long getLong(int index) {
        int page = getPage(index >>> (PAGE_BITS - 3));
        return PageAllocator.getSlabWords(page).get(getSlabWordIndex(page, index));
    }

    /**
     * Stores {@link #getLong} of the first {@code count} {@code indexes} in {@code target}. The loads have a loop of their
     * own, because the fewer instructions it has, the more cache misses the processor overlaps.
     */
    public void gatherLongs(int[] indexes, int count, long[] target) {
        int firstPage = getPage(0);
        int differingBits = 0;
        for (int position = 0; position < count; position++) {
            int page = getPage(indexes[position] >>> (PAGE_BITS - 3));
            differingBits |= page ^ firstPage;
            target[position] = (long) page << Integer.SIZE | getSlabWordIndex(page, indexes[position]);
        }
        if (PageAllocator.getSlabIndex(differingBits) == 0) {
            LongBuffer words = PageAllocator.getSlabWords(firstPage);
            for (int position = 0; position < count; position++) {
                target[position] = words.get((int) target[position]);
            }
        } else {
            for (int position = 0; position < count; position++) {
                long address = target[position];
                target[position] = PageAllocator.getSlabWords((int) (address >>> Integer.SIZE))
                        .get((int) address);
            }
        }
    }

    private static int getSlabWordIndex(int page, int index) {
        return (PageAllocator.getSlabOffset(page) >>> 3) + (index & ((PAGE_BYTES >>> 3) - 1));
    }

    /** Returns the bytes from position {@code 4 * index}. */
    public int getInt(int index) {
        return (int) (getLong(index >>> 1) >>> (Integer.SIZE * (index & 1)));
    }

    public byte[] copyBytes(long position, int byteCount) {
        byte[] target = new byte[byteCount];
        readBytes(position, target, byteCount);
        return target;
    }

    public void readBytes(long position, byte[] target, int byteCount) {
        Objects.checkFromIndexSize(position, byteCount, allocation.capacityBytes);
        for (int offset = 0; offset < byteCount; ) {
            int page = getPage((int) ((position + offset) >>> PAGE_BITS));
            int pageOffset = (int) (position + offset) & (PAGE_BYTES - 1);
            int count = Math.min(byteCount - offset, PAGE_BYTES - pageOffset);
            PageAllocator.getSlab(page).get(PageAllocator.getSlabOffset(page) + pageOffset, target, offset, count);
            offset += count;
        }
    }

    /** Returns whether all earlier reads of this thread have returned this region's bytes. */
    public boolean isValid() {
        VarHandle.acquireFence();
        try {
            return !isReleased;
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Like {@link #isValid}, for a reader that no release should overlap. */
    public void requireValid() {
        if (!isValid()) {
            throw new IllegalStateException("a filter or index was read after its release");
        }
    }

    public void release() {
        synchronized (this) {
            isReleased = true;
        }
        VarHandle.fullFence();
        cleanable.clean();
        onRelease.accept(this);
    }

    private int getPage(int pageIndex) {
        return Parity.requireInt(pages[pageIndex]);
    }

    /** The pages of one region. Running it frees them. */
    private static final class Allocation implements Runnable {
        private final long capacityBytes;
        private final int[] pages;
        private int pageCount;

        Allocation(long capacityBytes) {
            this.capacityBytes = capacityBytes;
            pages = new int[Math.toIntExact((capacityBytes + PAGE_BYTES - 1) >>> PAGE_BITS)];
        }

        synchronized int addPage() {
            int page = PageAllocator.allocatePage(getSizeBits(pageCount));
            pages[pageCount++] = Parity.encodeInt(page);
            return page;
        }

        @Override
        public synchronized void run() {
            while (pageCount > 0) {
                pageCount--;
                int page = Parity.decodeInt(pages[pageCount]);
                // A damaged entry can name the page of another region, so its own page stays allocated.
                if (page >= 0) {
                    PageAllocator.freePage(page, getSizeBits(pageCount));
                }
            }
        }

        /** Only the last page can be smaller than {@link #PAGE_BYTES}. */
        private int getSizeBits(int pageIndex) {
            long byteCount = Math.min(PAGE_BYTES, capacityBytes - ((long) pageIndex << PAGE_BITS));
            return Math.max(PageAllocator.MIN_PAGE_BITS, Long.SIZE - Long.numberOfLeadingZeros(byteCount - 1));
        }
    }
}
