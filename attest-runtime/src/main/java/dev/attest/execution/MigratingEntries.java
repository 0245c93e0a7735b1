package dev.attest.execution;

import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store together with the entries that its former definition still has. No key is in both. Reads convert those entries, so no result depends
 * on how many have moved. Each method reads the stores before it calls the application's function, whose call can be abandoned.
 */
final class MigratingEntries implements KeyValueBuffer {
    private static final int PAGE_SIZE = 256;

    private final KeyValueBuffer current;
    private final KeyValueBuffer former;
    private final EntryConversion conversion;

    /** The former store has no lower key. It is null once that store is empty. */
    private byte @Nullable [] firstFormerKey = Scans.FIRST_KEY;

    MigratingEntries(KeyValueBuffer current, KeyValueBuffer former, EntryConversion conversion) {
        this.current = current;
        this.former = former;
        this.conversion = conversion;
    }

    boolean isComplete() {
        return firstFormerKey == null;
    }

    /** Moves the first page of the former store, and returns its number of entries. */
    int movePage(TaskScope scope) {
        ScanPage page = former.scanPage(Objects.requireNonNull(firstFormerKey), null, PAGE_SIZE, Integer.MAX_VALUE);
        scope.callReadOnly(
                        () -> convertEntries(page.entries(), Integer.MAX_VALUE), () -> "moving the entries of a store")
                .forEach(entry -> current.put(entry.getKey(), entry.getValue()));
        page.entries().forEach(entry -> former.delete(entry.getKey()));
        firstFormerKey = page.nextKey();
        return page.entries().size();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = current.get(key);
        if (value != null || isComplete()) {
            return value;
        }
        byte[] formerKey = conversion.toFormerKey(key);
        byte[] stored = former.get(formerKey);
        return stored == null ? null : conversion.convertValue(formerKey, stored);
    }

    @Override
    public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
        ScanPage own = current.scanPage(from, to, limit, maxValueBytes);
        if (firstFormerKey == null) {
            return own;
        }
        // The start skips the tombstones of the entries that have moved.
        byte[] formerFrom = conversion.toFormerKey(from);
        formerFrom = Arrays.compareUnsigned(formerFrom, firstFormerKey) < 0 ? firstFormerKey : formerFrom;
        byte[] end = own.nextKey() == null ? to : own.nextKey();
        byte[] formerTo = end == null ? null : conversion.toFormerKey(end);
        if (formerTo != null && Arrays.compareUnsigned(formerFrom, formerTo) >= 0) {
            return own;
        }
        ScanPage remaining = former.scanPage(formerFrom, formerTo, limit, Integer.MAX_VALUE);
        byte[] nextKey = remaining.nextKey() == null ? own.nextKey() : conversion.toCurrentKey(remaining.nextKey());
        List<Map.Entry<byte[], byte[]>> entries = Stream.concat(
                        own.entries().stream(), convertEntries(remaining.entries(), maxValueBytes).stream())
                .filter(entry -> nextKey == null || Arrays.compareUnsigned(entry.getKey(), nextKey) < 0)
                .sorted(Map.Entry.comparingByKey(Arrays::compareUnsigned))
                .toList();
        return entries.size() > limit
                ? new ScanPage(entries.subList(0, limit), entries.get(limit).getKey())
                : new ScanPage(entries, nextKey);
    }

    private List<Map.Entry<byte[], byte[]>> convertEntries(List<Map.Entry<byte[], byte[]>> entries, int maxValueBytes) {
        List<Map.Entry<byte[], byte[]>> converted = new ArrayList<>(entries.size());
        for (Map.Entry<byte[], byte[]> entry : entries) {
            byte[] value = conversion.convertValue(entry.getKey(), entry.getValue());
            if (value != null) {
                converted.add(Map.entry(
                        conversion.toCurrentKey(entry.getKey()),
                        value.length > maxValueBytes ? Arrays.copyOf(value, maxValueBytes) : value));
            }
        }
        return converted;
    }

    @Override
    public void prefetch(byte[] key) {
        current.prefetch(key);
    }

    @Override
    public long estimateEntryCount() {
        return current.estimateEntryCount() + former.estimateEntryCount();
    }

    @Override
    public void put(byte[] key, byte[] value) {
        current.put(key, value);
        deleteFormer(key);
    }

    @Override
    public void delete(byte[] key) {
        current.delete(key);
        deleteFormer(key);
    }

    private void deleteFormer(byte[] key) {
        if (!isComplete()) {
            byte[] formerKey = conversion.toFormerKey(key);
            if (former.get(formerKey) != null) {
                former.delete(formerKey);
            }
        }
    }
}
