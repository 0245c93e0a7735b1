package dev.attest.store.kv;

import dev.attest.store.table.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A chained hash table of cells. Those in no layer form the cache, with second-chance eviction. */
final class CellTable {
    private static final int ACCOUNTING_STEP_BYTES = 16 << 10;

    private final MemoryAccount memory;
    private final long multiplier;
    private final ArrayDeque<Cell> evictionQueue = new ArrayDeque<>();
    private @Nullable Cell[] buckets = new Cell[16];
    private int shift = 60;
    private int cellCount;
    private long cacheBytes;
    private long accountedBytes;

    /** The cells of all layers in key order. Kept only while the store is being scanned. */
    private @Nullable TreeMap<byte[], Cell> sortedCells;

    private boolean wasScanned;

    CellTable(MemoryAccount memory, long seed) {
        this.memory = memory;
        multiplier = seed | 1;
    }

    @Nullable
    Cell findCell(byte[] array, int start, int length, long keyHash) {
        for (Cell cell = buckets[computeBucketIndex(keyHash)]; cell != null; cell = cell.next) {
            if (cell.keyHash == keyHash && Arrays.equals(cell.key, 0, cell.key.length, array, start, start + length)) {
                return cell;
            }
        }
        return null;
    }

    /** Adds a cell to the cache. Never evicts. */
    void addCell(Cell cell) {
        if (++cellCount > buckets.length / 4 * 3) {
            @Nullable Cell[] previous = buckets;
            buckets = new Cell[2 * previous.length];
            shift--;
            for (Cell head : previous) {
                while (head != null) {
                    Cell next = head.next;
                    linkCell(head);
                    head = next;
                }
            }
        }
        linkCell(cell);
        enterCache(cell);
    }

    /** Called before the cell's values change. */
    void enterLayer(Cell cell, int layer) {
        if (cell.layers == 0) {
            cacheBytes -= cell.estimateBytes(cell.committed);
            if (sortedCells != null) {
                sortedCells.put(cell.key, cell);
            }
        }
        cell.layers = (byte) (cell.layers | layer);
    }

    /** Called after the cell's values changed. */
    void leaveLayer(Cell cell, int layer) {
        cell.layers = (byte) (cell.layers & ~layer);
        if (cell.layers == 0) {
            if (sortedCells != null) {
                sortedCells.remove(cell.key);
            }
            enterCache(cell);
        }
    }

    /** Returns the cells of all layers from {@code from} on. */
    Iterator<Cell> iterateLayers(byte[] from) {
        if (sortedCells == null) {
            sortedCells = new TreeMap<>(Arrays::compareUnsigned);
            for (Cell head : buckets) {
                for (Cell cell = head; cell != null; cell = cell.next) {
                    if (cell.layers != 0) {
                        sortedCells.put(cell.key, cell);
                    }
                }
            }
        }
        wasScanned = true;
        return sortedCells.tailMap(from, true).values().iterator();
    }

    /** Stops keeping key order, unless there was a scan since the previous call. */
    void dropUnusedOrder() {
        if (!wasScanned) {
            sortedCells = null;
        }
        wasScanned = false;
    }

    boolean isAccountingDue() {
        return cacheBytes - accountedBytes >= ACCOUNTING_STEP_BYTES;
    }

    /** Reports the cache size, and evicts while this task is above its share.  */
    void trimCache() {
        updateAccount();
        while (!evictionQueue.isEmpty() && memory.shouldShrink()) {
            long targetBytes = cacheBytes - ACCOUNTING_STEP_BYTES;
            while (cacheBytes > targetBytes && !evictionQueue.isEmpty()) {
                visitOldestCell();
            }
            updateAccount();
        }
    }

    private void visitOldestCell() {
        Cell cell = evictionQueue.remove();
        cell.isQueued = cell.layers == 0 && cell.isReferenced;
        if (cell.isQueued) {
            cell.isReferenced = false;
            evictionQueue.add(cell);
        } else if (cell.layers == 0) {
            unlinkCell(cell);
            cellCount--;
            cacheBytes -= cell.estimateBytes(cell.committed);
        }
    }

    private void updateAccount() {
        if (cacheBytes != accountedBytes) {
            memory.reserve(cacheBytes - accountedBytes);
            accountedBytes = cacheBytes;
        }
    }

    private void enterCache(Cell cell) {
        cacheBytes += cell.estimateBytes(cell.committed);
        if (!cell.isQueued) {
            cell.isQueued = true;
            evictionQueue.add(cell);
        }
    }

    private void linkCell(Cell cell) {
        int index = computeBucketIndex(cell.keyHash);
        cell.next = buckets[index];
        buckets[index] = cell;
    }

    @SuppressWarnings("ReferenceEquality")
    private void unlinkCell(Cell cell) {
        int index = computeBucketIndex(cell.keyHash);
        Cell previous = Objects.requireNonNull(buckets[index]);
        if (previous == cell) {
            buckets[index] = cell.next;
        } else {
            while (previous.next != cell) {
                previous = Objects.requireNonNull(previous.next);
            }
            previous.next = cell.next;
        }
    }

    private int computeBucketIndex(long keyHash) {
        return (int) ((keyHash * multiplier) >>> shift);
    }
}
