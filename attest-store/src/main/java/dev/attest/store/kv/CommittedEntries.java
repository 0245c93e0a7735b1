package dev.attest.store.kv;

import dev.attest.store.KeyValueReader;
import dev.attest.store.io.ByteReader;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The committed entries of one store: the memtable, the frozen memtable and the runs. */
final class CommittedEntries implements KeyValueReader {
    final CellTable cells;
    final RunList runs;
    private List<Cell> memtable = new ArrayList<>();
    private long memtableBytes;

    CommittedEntries(TableContext context, long seed) {
        cells = new CellTable(context.cacheMemory(), seed);
        runs = new RunList(context);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        long keyHash = Entries.hashKey(key);
        Cell cell = cells.findCell(key, 0, key.length, keyHash);
        return cell != null ? cell.committed : runs.findValue(key, keyHash);
    }

    @Override
    public List<Map.Entry<byte[], byte[]>> scan(byte[] from, byte @Nullable [] to, int limit) {
        return collectEntries(openCursor(from, cell -> cell.committed), to, limit);
    }

    static List<Map.Entry<byte[], byte[]>> collectEntries(EntryCursor cursor, byte @Nullable [] to, int limit) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        while (entries.size() < limit
                && cursor.advance()
                && (to == null || Arrays.compareUnsigned(cursor.getKey(), to) < 0)) {
            byte[] value = cursor.getValue();
            if (value != null) {
                entries.add(Map.entry(cursor.getKey(), value));
            }
        }
        return entries;
    }

    /** Selects one version of a cell. */
    interface Version {
        byte @Nullable [] getValue(Cell cell);
    }

    EntryCursor openCursor(byte[] from, Version version) {
        Iterator<Cell> iterator = cells.iterateLayers(from);
        return runs.openCursor(
                new EntryCursor() {
                    @Override
                    boolean advance() {
                        if (!iterator.hasNext()) {
                            return false;
                        }
                        Cell cell = iterator.next();
                        return setEntry(cell.key, version.getValue(cell));
                    }
                },
                from);
    }

    /** Returns the cell of {@code key}, and reads it from the runs if it is not in memory. Can evict other cells. */
    Cell loadCell(byte[] key) {
        long keyHash = Entries.hashKey(key);
        Cell cell = cells.findCell(key, 0, key.length, keyHash);
        if (cell != null) {
            cell.isReferenced = true;
            return cell;
        }
        if (cells.isAccountingDue()) {
            cells.trimCache();
        }
        cell = new Cell(key.clone(), keyHash, runs.findValue(key, keyHash));
        cell.mayBeInRuns = cell.committed != null;
        cells.addCell(cell);
        return cell;
    }

    void trimCache() {
        cells.trimCache();
        runs.trimPages();
    }

    /** Applies encoded entries. No uncommitted layer is open. */
    void applyEntries(ByteReader input) {
        byte[] array = input.getArray();
        while (input.getRemaining() > 0) {
            int keyLength = input.readVarInt();
            int valueTag = input.readVarInt();
            int keyStart = input.skip(keyLength);
            long keyHash = Entries.hashKey(array, keyStart, keyLength);
            Cell cell = cells.findCell(array, keyStart, keyLength, keyHash);
            if (cell == null) {
                cell = new Cell(Arrays.copyOfRange(array, keyStart, keyStart + keyLength), keyHash, null);
                cells.addCell(cell);
            }
            commitValue(cell, Entries.readValue(input, valueTag));
            cell.current = cell.committed;
        }
    }

    /** The only writer of {@link Cell#committed}. */
    void commitValue(Cell cell, byte @Nullable [] value) {
        if (cell.isIn(Cell.MEMTABLE)) {
            memtableBytes -= cell.estimateBytes(cell.committed);
        } else {
            cells.enterLayer(cell, Cell.MEMTABLE);
            memtable.add(cell);
        }
        cell.committed = value;
        memtableBytes += cell.estimateBytes(value);
    }

    long getMemtableBytes() {
        return memtableBytes;
    }

    /** Copies the committed values of the memtable into a job, which calls {@code onInstall} last. */
    TableJob prepareFlush(Runnable onInstall) {
        FlushJob job = new FlushJob(memtable, memtableBytes, onInstall);
        memtable = new ArrayList<>();
        memtableBytes = 0;
        return job;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record FrozenEntry(byte[] key, byte @Nullable [] value) {}

    private final class FlushJob implements TableJob {
        private final List<Cell> frozenCells;
        private final List<FrozenEntry> entries;
        private final long byteCount;
        private final Runnable onInstall;
        private final boolean hasOlderRuns = !runs.copyRuns().isEmpty();
        private @Nullable Run output;

        FlushJob(List<Cell> frozenCells, long byteCount, Runnable onInstall) {
            this.frozenCells = frozenCells;
            this.byteCount = byteCount;
            this.onInstall = onInstall;
            entries = new ArrayList<>(frozenCells.size());
            for (Cell cell : frozenCells) {
                if (cell.committed != null || cell.mayBeInRuns) {
                    entries.add(new FrozenEntry(cell.key, cell.committed));
                }
                cell.mayBeInRuns = cell.committed != null;
                cells.enterLayer(cell, Cell.FROZEN);
                cells.leaveLayer(cell, Cell.MEMTABLE);
            }
        }

        @Override
        public long getCostBytes() {
            return byteCount;
        }

        @Override
        public void run(JobContext context) {
            entries.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
            Iterator<FrozenEntry> iterator = entries.iterator();
            output = RunWriter.writeRun(
                    context,
                    new EntryCursor() {
                        @Override
                        boolean advance() {
                            if (!iterator.hasNext()) {
                                return false;
                            }
                            FrozenEntry entry = iterator.next();
                            return setEntry(entry.key(), entry.value());
                        }
                    },
                    hasOlderRuns);
        }

        @Override
        public void install() {
            if (output != null) {
                runs.insertRun(0, output);
            }
            cells.dropUnusedOrder();
            for (Cell cell : frozenCells) {
                cells.leaveLayer(cell, Cell.FROZEN);
            }
            trimCache();
            onInstall.run();
        }
    }
}
