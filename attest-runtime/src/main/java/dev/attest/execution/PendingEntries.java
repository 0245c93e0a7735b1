package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import dev.attest.store.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A key-value store with the writes of the current {@link RecordTransaction} on top. */
final class PendingEntries extends RecordTransaction.Participant implements KeyValueBuffer {
    /** Marks a deletion, by identity. */
    private static final byte[] TOMBSTONE = new byte[0];

    private static final Comparator<Map.Entry<byte[], byte[]>> KEY_ORDER =
            Map.Entry.comparingByKey(Arrays::compareUnsigned);

    /** A smaller store stays in the CPU cache without prefetching. */
    private static final int MIN_PREDICTED_ENTRY_COUNT = 1024;

    private static final int NONE = -1;
    private static final int MAX_COPIED_BYTES = 1024;

    private final KeyValueBuffer store;
    private final RecordTransaction transaction;
    // Most calls write one key, which stays out of the map: at most one of onlyKey and writes is in use.
    private final NavigableMap<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    private byte @Nullable [] onlyKey;
    private byte[] onlyValue = TOMBSTONE;
    private boolean hasHints;
    private @Nullable Consumer<byte[]> keyGuard;

    // A call's only write can instead be a copy of two ranges, its key and its value.
    private final ByteWriter copiedEntry = new ByteWriter(0);
    private int copiedKeyLength = NONE;

    PendingEntries(KeyValueBuffer store, RecordTransaction transaction) {
        this.store = store;
        this.transaction = transaction;
    }

    /** {@code guard} gets each key that a call reads or writes, and can end the call with a {@link PendingAnswerException}. */
    void setKeyGuard(@Nullable Consumer<byte[]> guard) {
        keyGuard = guard;
    }

    private void checkKey(byte[] key) {
        if (keyGuard != null) {
            try {
                keyGuard.accept(key);
            } catch (PendingAnswerException e) {
                throw transaction.interruptCall(e);
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkKey(key);
        moveCopiedEntry();
        byte[] pending = Arrays.equals(key, onlyKey) ? onlyValue : writes.get(key);
        if (pending != null) {
            return pending == TOMBSTONE ? null : pending.clone();
        }
        try {
            sampleAccess(key);
            return store.get(key);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    @Override
    public boolean readValue(byte[] key, int start, int length, ByteWriter target) {
        if (hasWrites() || keyGuard != null || (transaction.predictor != null && !hasHints)) {
            return KeyValueBuffer.super.readValue(key, start, length, target);
        }
        try {
            return store.readValue(key, start, length, target);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        if (limit <= 0) {
            return ScanPage.EMPTY;
        }
        moveOnlyKeyToMap();
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        ScanPage page = scanStore(from, to, limit, maxValueBytes);
        if (keyGuard != null) {
            page.entries().forEach(entry -> checkKey(entry.getKey()));
        }
        overlayWrites(page.entries(), from, page.nextKey() == null ? to : page.nextKey(), maxValueBytes, entries);
        return entries.size() > limit
                ? new ScanPage(
                        entries.subList(0, limit),
                        Scans.getSuccessor(entries.get(limit - 1).getKey()))
                : new ScanPage(entries, page.nextKey());
    }

    @Override
    public void prefetch(byte[] key) {
        prefetch(key, 0, key.length);
    }

    @Override
    public void prefetch(byte[] key, int start, int length) {
        hasHints = true;
        announceKey(key, start, length);
    }

    void announceKey(byte[] key) {
        announceKey(key, 0, key.length);
    }

    private void announceKey(byte[] key, int start, int length) {
        try {
            store.prefetch(key, start, length);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    @Override
    public long estimateEntryCount() {
        return store.estimateEntryCount();
    }

    @Override
    public void put(byte[] key, byte[] value) {
        checkKey(key);
        sampleAccess(key);
        transaction.countWrite((long) key.length + value.length);
        if (!hasWrites()) {
            transaction.enlist(this);
            onlyKey = key;
            onlyValue = value;
        } else {
            moveOnlyKeyToMap();
            byte[] replaced = writes.put(key, value);
            if (replaced != null) {
                transaction.discountWrite((long) key.length + replaced.length);
            }
        }
    }

    @Override
    public void put(byte[] key, int keyStart, int keyLength, byte[] value, int valueStart, int valueLength) {
        if (hasWrites() || keyGuard != null || (long) keyLength + valueLength > MAX_COPIED_BYTES) {
            KeyValueBuffer.super.put(key, keyStart, keyLength, value, valueStart, valueLength);
            return;
        }
        transaction.countWrite((long) keyLength + valueLength);
        transaction.enlist(this);
        copiedEntry.truncate(0);
        copiedEntry.writeBytes(key, keyStart, keyLength);
        copiedEntry.writeBytes(value, valueStart, valueLength);
        copiedKeyLength = keyLength;
    }

    @Override
    public void delete(byte[] key) {
        put(key, TOMBSTONE);
    }

    @Override
    public void applyWrites() {
        if (copiedKeyLength != NONE) {
            byte[] entry = copiedEntry.getArray();
            store.put(entry, 0, copiedKeyLength, entry, copiedKeyLength, copiedEntry.getLength() - copiedKeyLength);
            copiedKeyLength = NONE;
            return;
        }
        if (onlyKey != null) {
            applyWrite(onlyKey, onlyValue);
        } else {
            writes.forEach(this::applyWrite);
        }
        discardWrites();
    }

    @Override
    public void discardWrites() {
        copiedKeyLength = NONE;
        onlyKey = null;
        writes.clear();
    }

    private boolean hasWrites() {
        return copiedKeyLength != NONE || onlyKey != null || !writes.isEmpty();
    }

    private void moveCopiedEntry() {
        if (copiedKeyLength != NONE) {
            onlyValue = Arrays.copyOfRange(copiedEntry.getArray(), copiedKeyLength, copiedEntry.getLength());
            onlyKey = Arrays.copyOf(copiedEntry.getArray(), copiedKeyLength);
            copiedKeyLength = NONE;
        }
    }

    private void sampleAccess(byte[] key) {
        if (transaction.predictor != null && !hasHints && store.estimateEntryCount() >= MIN_PREDICTED_ENTRY_COUNT) {
            transaction.predictor.addAccess(this, key);
        }
    }

    private void applyWrite(byte[] key, byte[] value) {
        if (value == TOMBSTONE) {
            store.delete(key);
        } else {
            store.put(key, value);
        }
    }

    private void moveOnlyKeyToMap() {
        moveCopiedEntry();
        if (onlyKey != null) {
            writes.put(onlyKey, onlyValue);
            onlyKey = null;
        }
    }

    private ScanPage scanStore(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        try {
            return store.scanPage(from, to, limit, maxValueBytes);
        } catch (RuntimeException e) {
            throw transaction.recordStoreFailure(e);
        } catch (VirtualMachineError e) {
            transaction.storeInterruption = e;
            throw e;
        }
    }

    /** Appends {@code page}, which has all stored entries from {@code start} up to {@code end}, with the writes in that range. */
    private void overlayWrites(
            List<Map.Entry<byte[], byte[]>> page,
            byte[] start,
            byte @Nullable [] end,
            int maxValueBytes,
            List<Map.Entry<byte[], byte[]>> output) {
        int index = 0;
        for (Map.Entry<byte[], byte[]> write = writes.ceilingEntry(start);
                write != null && (end == null || Arrays.compareUnsigned(write.getKey(), end) < 0);
                write = writes.higherEntry(write.getKey())) {
            int position = Collections.binarySearch(page, write, KEY_ORDER);
            while (index < (position < 0 ? ~position : position)) {
                output.add(page.get(index++));
            }
            index += position < 0 ? 0 : 1;
            if (write.getValue() != TOMBSTONE) {
                output.add(Map.entry(
                        write.getKey().clone(),
                        Arrays.copyOf(write.getValue(), Math.min(write.getValue().length, maxValueBytes))));
            }
        }
        while (index < page.size()) {
            output.add(page.get(index++));
        }
    }
}
