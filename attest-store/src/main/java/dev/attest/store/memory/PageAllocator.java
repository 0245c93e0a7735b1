package dev.attest.store.memory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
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
    private static final int SLAB_BITS = 22;
    private static final int SLAB_BYTES = 1 << SLAB_BITS;

    /** A small state starts faster without the native library. */
    private static final int DIRECT_SLAB_COUNT = 4;

    private static final int NATIVE_ALLOCATION_BYTES = 16 * SLAB_BYTES;
    private static final int NO_PAGE = -1;
    private static final ByteBuffer[] SLABS = new ByteBuffer[1 << (Integer.SIZE - 1 + MIN_PAGE_BITS - SLAB_BITS)];

    /** The first free page of each size. A free page starts with the number of the next. */
    private static final int[] FREE_PAGES = new int[MAX_PAGE_BITS + 1];

    private static ByteBuffer spareSlabs = ByteBuffer.allocate(0);
    private static volatile boolean hasNativeMemory = true;
    private static volatile long residentBytes;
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
        getSlab(page).putInt(getSlabOffset(page), FREE_PAGES[sizeBits]);
        FREE_PAGES[sizeBits] = page;
        usedBytes -= 1L << sizeBits;
    }

    static ByteBuffer getSlab(int page) {
        return SLABS[page >>> (SLAB_BITS - MIN_PAGE_BITS)];
    }

    static int getSlabOffset(int page) {
        return (page << MIN_PAGE_BITS) & (SLAB_BYTES - 1);
    }

    static long getAddress(int page) {
        return (long) page << MIN_PAGE_BITS;
    }

    static long getLong(long address) {
        return SLABS[(int) (address >>> SLAB_BITS)].getLong((int) address & (SLAB_BYTES - 1));
    }

    static synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the size of the used and the free pages. */
    static long getResidentBytes() {
        return residentBytes;
    }

    /** Returns what a budget may count on. Direct buffers are limited to the size of the heap by default. */
    static long getCapacityBytes() {
        return hasNativeMemory
                ? (long) SLABS.length * SLAB_BYTES / 4 * 3
                : Runtime.getRuntime().maxMemory() / 2;
    }

    private static int appendPage() {
        long address = residentBytes;
        if (address % SLAB_BYTES == 0) {
            int slabIndex = (int) (address >>> SLAB_BITS);
            SLABS[slabIndex] = allocateSlab(slabIndex).order(ByteOrder.LITTLE_ENDIAN);
        }
        residentBytes = address + (1 << MAX_PAGE_BITS);
        return (int) (address >>> MIN_PAGE_BITS);
    }

    private static ByteBuffer allocateSlab(int slabIndex) {
        if (slabIndex >= DIRECT_SLAB_COUNT && hasNativeMemory && !spareSlabs.hasRemaining()) {
            try {
                spareSlabs = NativeMemory.allocateBuffer(NATIVE_ALLOCATION_BYTES);
            } catch (LinkageError e) {
                hasNativeMemory = false;
                LOG.warn(
                        "Filters and indexes are limited to {} bytes, because JNA cannot load its library. Set the system property jna.tmpdir to a writable directory that allows execution. Cause: {}",
                        getCapacityBytes(),
                        e.toString());
            }
        }
        if (!spareSlabs.hasRemaining()) {
            return ByteBuffer.allocateDirect(SLAB_BYTES);
        }
        ByteBuffer slab = spareSlabs.slice(spareSlabs.position(), SLAB_BYTES);
        spareSlabs.position(spareSlabs.position() + SLAB_BYTES);
        return slab;
    }
}
