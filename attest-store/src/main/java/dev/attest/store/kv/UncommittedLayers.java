package dev.attest.store.kv;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The open and the sealed layer of one store. */
final class UncommittedLayers implements KeyValueBuffer {
    private final CommittedEntries committed;
    private final List<Cell> openCells = new ArrayList<>();
    private final List<Cell> sealedCells = new ArrayList<>();
    private long openBytes;
    private boolean isDropped;

    /** The cell of the last access: a put usually follows a get of the same key. */
    private @Nullable Cell lastCell;

    /** A range without live entries, so that repeated scans of a queue do not pass its tombstones again. */
    private byte[] emptyFrom = Bytes.EMPTY;

    private byte @Nullable [] emptyTo = Bytes.EMPTY;

    UncommittedLayers(CommittedEntries committed) {
        this.committed = committed;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return loadCell(key).current;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        writeValue(key, Objects.requireNonNull(value, "value"));
    }

    @Override
    public void delete(byte[] key) {
        writeValue(key, null);
    }

    @Override
    public List<Map.Entry<byte[], byte[]>> scan(byte[] from, byte @Nullable [] to, int limit) {
        requireOpen();
        boolean startsInEmptyRange = isInEmptyRange(from);
        byte[] start = startsInEmptyRange ? emptyTo : from;
        if (limit <= 0 || start == null || (to != null && Arrays.compareUnsigned(start, to) >= 0)) {
            return List.of();
        }
        List<Map.Entry<byte[], byte[]>> entries = CommittedEntries.collectEntries(openCursor(start), to, limit);
        if (!startsInEmptyRange) {
            emptyFrom = from.clone();
        }
        emptyTo = !entries.isEmpty() ? entries.get(0).getKey() : to == null ? null : to.clone();
        return entries;
    }

    /** Returns the entries from {@code from} on, seen through both layers. */
    EntryCursor openCursor(byte[] from) {
        return committed.openCursor(from, cell -> cell.current);
    }

    boolean isSealed(byte[] key, long keyHash) {
        Cell cell = committed.cells.findCell(key, 0, key.length, keyHash);
        return cell != null && cell.isIn(Cell.SEALED);
    }

    long getOpenBytes() {
        return openBytes;
    }

    /** Moves the open layer's changes to the sealed layer, encodes them, and adds them to {@code state}. */
    void seal(ByteWriter delta, SweepState state) {
        for (Cell cell : openCells) {
            if (!Arrays.equals(cell.current, cell.committed)) {
                Entries.writeEntry(delta, cell.key, cell.current);
                state.recordChange(cell.key, cell.keyHash, cell.committed, cell.current);
                committed.cells.enterLayer(cell, Cell.SEALED);
                cell.sealed = cell.current;
                sealedCells.add(cell);
            } else {
                cell.current = cell.committed;
            }
            committed.cells.leaveLayer(cell, Cell.OPEN);
        }
        clearOpenLayer();
    }

    void commitSealedLayer() {
        for (Cell cell : sealedCells) {
            committed.commitValue(cell, cell.sealed);
            cell.sealed = null;
            committed.cells.leaveLayer(cell, Cell.SEALED);
        }
        sealedCells.clear();
    }

    void discardOpenLayer() {
        for (Cell cell : openCells) {
            cell.current = cell.isIn(Cell.SEALED) ? cell.sealed : cell.committed;
            committed.cells.leaveLayer(cell, Cell.OPEN);
        }
        clearOpenLayer();
        emptyFrom = Bytes.EMPTY;
        emptyTo = Bytes.EMPTY;
    }

    /** Drops both layers. Later reads and writes throw. */
    void drop() {
        discardOpenLayer();
        for (Cell cell : sealedCells) {
            cell.sealed = null;
            cell.current = cell.committed;
            committed.cells.leaveLayer(cell, Cell.SEALED);
        }
        sealedCells.clear();
        isDropped = true;
    }

    private void writeValue(byte[] key, byte @Nullable [] value) {
        Cell cell = lastCell;
        if (cell == null || !cell.isResident() || !Arrays.equals(cell.key, key)) {
            cell = loadCell(key);
        }
        if (cell.isIn(Cell.OPEN)) {
            openBytes -= cell.estimateBytes(cell.current);
        } else {
            committed.cells.enterLayer(cell, Cell.OPEN);
            openCells.add(cell);
        }
        if (cell.current == null && value != null && isInEmptyRange(key)) {
            emptyTo = cell.key;
        }
        cell.current = value;
        openBytes += cell.estimateBytes(value);
    }

    private Cell loadCell(byte[] key) {
        requireOpen();
        Cell cell = committed.loadCell(key);
        lastCell = cell;
        return cell;
    }

    private boolean isInEmptyRange(byte[] key) {
        return (emptyTo == null || Arrays.compareUnsigned(key, emptyTo) < 0)
                && Arrays.compareUnsigned(key, emptyFrom) >= 0;
    }

    private void clearOpenLayer() {
        openCells.clear();
        openBytes = 0;
        lastCell = null;
    }

    private void requireOpen() {
        if (isDropped) {
            throw new IllegalStateException("the write buffer was dropped");
        }
    }
}
