package dev.attest.store.memory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pages of all {@link MemoryRegion}s of the process. A page has a power of two of bytes, and its number is its address
 * in cache lines. Slabs are reused and never unmapped, so no access can crash the JVM. Thread-safe.
 */
final class PageAllocator {
    static final int MIN_PAGE_BITS = 6;
    static final int MAX_PAGE_BITS = 14;

    private static final Logger LOG = LoggerFactory.getLogger(PageAllocator.class);

    /** A slab takes memory only as it is used. Few slabs make {@link MemoryRegion#gatherLongs} faster. */
    private static final int SLAB_BITS = 30;

    private static final int SLAB_BYTES = 1 << SLAB_BITS;

    /** A small state starts faster in a direct buffer. That lacks huge pages, so it is not reused beside native slabs. */
    private static final int FIRST_SLAB_BYTES = 4 << 20;

    /** The slabs of a process that lacks the native library, or may not reserve {@link #SLAB_BYTES}. */
    private static final int MAX_FALLBACK_SLAB_BYTES = 64 << 20;

    private static final int NO_PAGE = -1;
    private static final ByteBuffer[] SLABS = new ByteBuffer[1 << (Integer.SIZE - 1 + MIN_PAGE_BITS - SLAB_BITS)];
    private static final LongBuffer[] SLAB_WORDS = new LongBuffer[SLABS.length];
    private static final AtomicLong RESIDENT_BYTES = new AtomicLong();

    /** The first free page of each size. A free page starts with the number of the next. */
    private static final int[] FREE_PAGES = new int[MAX_PAGE_BITS + 1];

    private static int slabCount;
    private static int lastSlabUsedBytes;
    private static volatile boolean hasNativeMemory = true;
    private static long usedBytes;

    static {
        Arrays.fill(FREE_PAGES, NO_PAGE);
    }

    private PageAllocator() {}

    /** Returns a page of {@code 1 << sizeBits} bytes with any content. */
    static synchronized int allocatePage(int sizeBits) {
        int page = FREE_PAGES[sizeBits];
        if (page != NO_PAGE) {
            FREE_PAGES[sizeBits] = getSlab(page).getInt(getSlabOffset(page));
        } else if (sizeBits == MAX_PAGE_BITS) {
            page = appendPage();
        } else {
            page = allocatePage(sizeBits + 1);
            freePage(page + (1 << (sizeBits - MIN_PAGE_BITS)), sizeBits);
            return page;
        }
        usedBytes += 1L << sizeBits;
        return page;
    }

    static synchronized void freePage(int page, int sizeBits) {
        if (getSlabIndex(page) > 0 || slabCount == 1 || !hasNativeMemory) {
            getSlab(page).putInt(getSlabOffset(page), FREE_PAGES[sizeBits]);
            FREE_PAGES[sizeBits] = page;
        }
        usedBytes -= 1L << sizeBits;
    }

    static ByteBuffer getSlab(int page) {
        return SLABS[getSlabIndex(page)];
    }

    static int getSlabOffset(int page) {
        return (page << MIN_PAGE_BITS) & (SLAB_BYTES - 1);
    }

    static int getSlabIndex(int page) {
        return page >>> (SLAB_BITS - MIN_PAGE_BITS);
    }

    /** Returns {@link #getSlab} as a view whose loads take half as many instructions. */
    static LongBuffer getSlabWords(int page) {
        return SLAB_WORDS[getSlabIndex(page)];
    }

    static synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the size of the used and the free pages. */
    static long getResidentBytes() {
        return RESIDENT_BYTES.get();
    }

    /** Returns what a budget may count on. Direct buffers are limited to the size of the heap by default. */
    static long getCapacityBytes() {
        return hasNativeMemory
                ? (long) SLABS.length * SLAB_BYTES / 4 * 3
                : Math.min(Runtime.getRuntime().maxMemory() / 2, (long) SLABS.length * MAX_FALLBACK_SLAB_BYTES / 4 * 3);
    }

    private static int appendPage() {
        if (slabCount == 0 || lastSlabUsedBytes + (1 << MAX_PAGE_BITS) > SLABS[slabCount - 1].capacity()) {
            SLABS[slabCount] = allocateSlab().order(ByteOrder.LITTLE_ENDIAN);
            SLAB_WORDS[slabCount] = SLABS[slabCount].asLongBuffer();
            slabCount++;
            lastSlabUsedBytes = 0;
        }
        int page = (slabCount - 1) << (SLAB_BITS - MIN_PAGE_BITS) | lastSlabUsedBytes >>> MIN_PAGE_BITS;
        lastSlabUsedBytes += 1 << MAX_PAGE_BITS;
        RESIDENT_BYTES.addAndGet(1 << MAX_PAGE_BITS);
        return page;
    }

    private static ByteBuffer allocateSlab() {
        if (slabCount > 0 && hasNativeMemory) {
            try {
                ByteBuffer slab = allocateNativeSlab();
                if (slabCount == 1) {
                    Arrays.fill(FREE_PAGES, NO_PAGE);
                }
                return slab;
            } catch (LinkageError e) {
                hasNativeMemory = false;
                LOG.warn(
                        "Filters and indexes are limited to {} bytes, because JNA cannot load its library. Set the system property jna.tmpdir to a writable directory that allows execution. Cause: {}",
                        getCapacityBytes(),
                        e.toString());
            }
        }
        int byteCount = (int) Math.min(MAX_FALLBACK_SLAB_BYTES, Math.max(FIRST_SLAB_BYTES, getResidentBytes() / 4));
        return ByteBuffer.allocateDirect(byteCount + (1 << MIN_PAGE_BITS)).alignedSlice(1 << MIN_PAGE_BITS);
    }

    private static ByteBuffer allocateNativeSlab() {
        try {
            return NativeMemory.allocateBuffer(SLAB_BYTES);
        } catch (OutOfMemoryError e) {
            return NativeMemory.allocateBuffer(MAX_FALLBACK_SLAB_BYTES);
        }
    }
}
