package dev.attest.store.set;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.SeededHash;
import dev.attest.store.table.SharedKeys;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Assigns codes 0, 1, 2 and so on to distinct keys. */
final class KeyDictionary {
    static final int ABSENT = -1;

    private static final int CACHE_LINE_BYTES = 64;

    /** A third of a core's second-level cache. */
    private static final int MAX_SCANNED_BYTES = 384 << 10;

    /** Random hashes reach this less than once in a billion probes. */
    private static final int MAX_PROBE_LENGTH = 128;

    private static final int MIN_LOOKUPS_PER_SCAN = 256;
    private static final int KEYS_SCANNED_PER_LOOKUP = 4;

    private final ByteWriter keys;
    private int[] offsets;
    private long[] hashes;
    /** Open addressing, at most half full; each slot is a code plus 1, or 0. */
    private int[] slots = new int[4];

    private int keyCount;

    /** The keys in {@link #slots}. Those that are added in bulk follow at the next lookup, if there is one. */
    private int indexedCount;

    private boolean isSeeded;
    private final int expectedKeyCount;
    private int lookupsUntilScan = MIN_LOOKUPS_PER_SCAN;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private long loadedSum;

    KeyDictionary() {
        this(0);
    }

    KeyDictionary(int expectedKeyCount) {
        this(expectedKeyCount, 0, 0);
    }

    private KeyDictionary(int expectedKeyCount, int capacity, int capacityBytes) {
        this.expectedKeyCount = expectedKeyCount;
        keys = new ByteWriter(capacityBytes);
        hashes = new long[Math.max(2, capacity)];
        offsets = new int[hashes.length + 1];
    }

    /** Returns an empty dictionary that expects to hold as much as this one. */
    KeyDictionary createSuccessor() {
        return new KeyDictionary(Capacities.predictSize(keyCount, expectedKeyCount));
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Returns all keys, concatenated. */
    byte[] getArray() {
        return keys.getArray();
    }

    int getKeyBytes() {
        return keys.getLength();
    }

    int getOffset(int code) {
        return offsets[code];
    }

    int getLength(int code) {
        return offsets[code + 1] - offsets[code];
    }

    byte[] copyKey(int code) {
        return Arrays.copyOfRange(keys.getArray(), offsets[code], offsets[code + 1]);
    }

    long getHash(int code) {
        return hashes[code];
    }

    long getUsedBytes() {
        return keys.getLength() + 24L * keyCount;
    }

    boolean isKey(int code, byte[] array, int offset, int length) {
        return getLength(code) == length && Bytes.areEqual(length, keys.getArray(), offsets[code], array, offset);
    }

    /** Returns whether the key of {@code code} still has its hash. */
    boolean isIntact(int code, PairHasher hasher) {
        return offsets[code] >= 0
                && offsets[code] <= offsets[code + 1]
                && offsets[code + 1] <= keys.getLength()
                && hasher.hashKey(keys.getArray(), offsets[code], getLength(code)) == hashes[code];
    }

    /** Throws {@link CorruptionException} unless every key still has its hash. */
    void verifyHashes(PairHasher hasher, String subject) {
        for (int code = 0; code < keyCount; code++) {
            if (!isIntact(code, hasher)) {
                throw new CorruptionException("key " + code + " of " + subject + " does not match its hash");
            }
        }
    }

    /** Returns the code of the key, or {@link #ABSENT}. */
    int findCode(long keyHash, byte[] array, int offset, int length) {
        if (indexedCount < keyCount) {
            rebuildSlots();
        }
        int mask = slots.length - 1;
        int firstSlot = (int) (isSeeded ? SeededHash.hashBytes(array, offset, length) : keyHash);
        for (int distance = 0; distance < MAX_PROBE_LENGTH || isSeeded; distance++) {
            int code = slots[(firstSlot + distance) & mask] - 1;
            if (code == ABSENT || (hashes[code] == keyHash && isKey(code, array, offset, length))) {
                return code;
            }
        }
        isSeeded = true;
        rebuildSlots();
        return findCode(keyHash, array, offset, length);
    }

    /** Returns whether the slots are addressed by {@link SeededHash}. */
    boolean isSeeded() {
        return isSeeded;
    }

    /** Loads the first candidates of some keys into the CPU cache. Returns a sum, which the caller must store. */
    long loadKeys(long[] keyHashes, int from, int to) {
        int mask = slots.length - 1;
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += slots[(int) keyHashes[index] & mask];
        }
        for (int index = from; index < to; index++) {
            int code = Math.max(0, slots[(int) keyHashes[index] & mask] - 1);
            sum += hashes[code] + (offsets[code] < keys.getLength() ? keys.getArray()[offsets[code]] : 0);
        }
        return sum;
    }

    int findOrAddKey(long keyHash, byte[] array, int offset, int length) {
        int code = findCode(keyHash, array, offset, length);
        return code != ABSENT ? code : addKey(keyHash, array, offset, length);
    }

    /** Adds a key that is absent. */
    int addKey(long keyHash, byte[] array, int offset, int length) {
        if (keyCount == hashes.length) {
            growArrays();
        }
        keys.writeBytes(array, offset, length);
        hashes[keyCount] = keyHash;
        offsets[keyCount + 1] = keys.getLength();
        if (indexedCount == keyCount && tryInsertCode(keyCount)) {
            indexedCount++;
        }
        return keyCount++;
    }

    /** Reads {@code count} results of {@link #writeKey}, which are distinct. */
    static KeyDictionary readDistinctKeys(ByteReader input, int count, PairHasher hasher) {
        if (count > input.getRemaining()) {
            throw new CorruptionException(input.getRemaining() + " bytes cannot hold " + count + " keys");
        }
        KeyDictionary result = new KeyDictionary(count, count, input.getRemaining());
        for (int code = 0; code < count; code++) {
            int length = input.readVarIntAtMost(Members.MAX_PAIR_BYTES);
            int start = input.skip(length);
            result.keys.writeBytes(input.getArray(), start, length);
            result.hashes[code] = hasher.hashKey(input.getArray(), start, length);
            result.offsets[code + 1] = result.keys.getLength();
        }
        result.keyCount = count;
        return result;
    }

    /**
     * Adds the keys of {@code source} in order, while this dictionary has fewer than {@code maxKeyCount} keys and {@code
     * maxKeyBytes} bytes. Returns the code of each, or {@link #ABSENT}.
     */
    int[] importKeys(KeyDictionary source, int maxKeyCount, int maxKeyBytes) {
        int[] codes = new int[source.keyCount];
        if (keyCount == 0) {
            copyKeys(source, maxKeyCount, maxKeyBytes);
            Arrays.setAll(codes, code -> code < keyCount ? code : ABSENT);
            return codes;
        }
        for (int start = 0; start < codes.length; start += KeyChunk.MAX_SIZE) {
            int end = Math.min(codes.length, start + KeyChunk.MAX_SIZE);
            loadedSum = loadKeys(source.hashes, start, end);
            for (int code = start; code < end; code++) {
                codes[code] = importKey(source, code, keyCount < maxKeyCount && keys.getLength() < maxKeyBytes);
            }
        }
        return codes;
    }

    private int importKey(KeyDictionary source, int sourceCode, boolean mayAdd) {
        long keyHash = source.hashes[sourceCode];
        int code = findCode(keyHash, source.getArray(), source.offsets[sourceCode], source.getLength(sourceCode));
        return code == ABSENT && mayAdd
                ? addKey(keyHash, source.getArray(), source.offsets[sourceCode], source.getLength(sourceCode))
                : code;
    }

    private void copyKeys(KeyDictionary source, int maxKeyCount, int maxKeyBytes) {
        int count = Math.min(source.keyCount, maxKeyCount);
        while (count > 0 && source.offsets[count - 1] >= maxKeyBytes) {
            count--;
        }
        if (count == 0) {
            return;
        }
        hashes = Arrays.copyOf(source.hashes, Math.max(2, Math.max(count, expectedKeyCount)));
        offsets = Arrays.copyOf(source.offsets, hashes.length + 1);
        keys.writeBytes(source.getArray(), 0, source.offsets[count]);
        keyCount = count;
    }

    void writeSharedKeys(SharedKeys shared, ByteWriter output) {
        shared.writeKeys(keys.getArray(), offsets, keyCount, output);
    }

    /** Writes the length and the bytes of one key. */
    void writeKey(int code, ByteWriter output) {
        output.writeVarLong(getLength(code));
        output.writeBytes(keys.getArray(), offsets[code], getLength(code));
    }

    /** Reads {@code count} results of {@link #writeKey}, and returns the keys' codes in this dictionary. */
    int[] readKeys(ByteReader input, int count, PairHasher hasher) {
        return addKeys(
                input.getArray(),
                count,
                hasher,
                (chunk, start) -> chunk.readKeys(input, Math.min(KeyChunk.MAX_SIZE, count - start)));
    }

    /** Returns the codes of {@code shared} in this dictionary. */
    int[] addKeys(SharedKeys shared, PairHasher hasher) {
        int count = shared.getKeyCount();
        return addKeys(
                shared.getArray(),
                count,
                hasher,
                (chunk, start) -> chunk.selectKeys(shared, start, Math.min(KeyChunk.MAX_SIZE, count - start)));
    }

    /** {@code chunkLoader} fills a chunk with the keys in {@code array} from an index on. */
    private int[] addKeys(byte[] array, int count, PairHasher hasher, ObjIntConsumer<KeyChunk> chunkLoader) {
        lookupsUntilScan -= count;
        if (lookupsUntilScan < 0) {
            lookupsUntilScan = Math.max(MIN_LOOKUPS_PER_SCAN, keyCount / KEYS_SCANNED_PER_LOOKUP);
            loadedSum = getUsedBytes() <= MAX_SCANNED_BYTES ? scanArrays() : 0;
        }
        KeyChunk chunk = KeyChunk.getForCurrentThread();
        int[] codes = new int[count];
        for (int start = 0; start < count; start += KeyChunk.MAX_SIZE) {
            chunkLoader.accept(chunk, start);
            chunk.hashKeys(array, hasher);
            findCandidates(chunk, codes, start);
            for (long misses = findMisses(array, chunk, codes, start); misses != 0; misses &= misses - 1) {
                int index = Long.numberOfTrailingZeros(misses);
                codes[start + index] =
                        findOrAddKey(chunk.hashes[index], array, chunk.offsets[index], chunk.lengths[index]);
            }
        }
        return codes;
    }

    /** Loads every cache line. The changelog that streams through the CPU cache would evict the infrequent keys. */
    private long scanArrays() {
        long sum = 0;
        for (int slot = 0; slot < slots.length; slot += CACHE_LINE_BYTES / Integer.BYTES) {
            sum += slots[slot];
        }
        for (int code = 0; code < keyCount; code += CACHE_LINE_BYTES / Long.BYTES) {
            sum += hashes[code] + offsets[code];
        }
        for (int offset = 0; offset < keys.getLength(); offset += CACHE_LINE_BYTES) {
            sum += keys.getArray()[offset];
        }
        return sum;
    }

    /** Stores the code in each key's first slot. The loops are short, so that their cache misses overlap. */
    private void findCandidates(KeyChunk chunk, int[] codes, int start) {
        int mask = slots.length - 1;
        for (int index = 0; index < chunk.size; index++) {
            codes[start + index] = Math.max(0, slots[(int) chunk.hashes[index] & mask] - 1);
        }
        byte[] array = keys.getArray();
        long sum = 0;
        for (int index = 0; index < chunk.size; index++) {
            int code = codes[start + index];
            sum += hashes[code] + (offsets[code] < array.length ? array[offsets[code]] : 0);
        }
        loadedSum = sum;
    }

    /** Returns a bit for each key of {@code chunk} that differs from its candidate. */
    private long findMisses(byte[] array, KeyChunk chunk, int[] codes, int start) {
        if (keyCount == 0) {
            return -1L >>> (Long.SIZE - chunk.size);
        }
        long misses = 0;
        for (int index = 0; index < chunk.size; index++) {
            if (!isKey(codes[start + index], array, chunk.offsets[index], chunk.lengths[index])) {
                misses |= 1L << index;
            }
        }
        return misses;
    }

    private void growArrays() {
        int capacity = 2 * Integer.highestOneBit(Capacities.chooseCapacity(keyCount, expectedKeyCount));
        hashes = Arrays.copyOf(hashes, capacity);
        offsets = Arrays.copyOf(offsets, capacity + 1);
        rebuildSlots();
    }

    private void rebuildSlots() {
        slots = new int[4 * Integer.highestOneBit(hashes.length - 1)];
        for (indexedCount = 0; indexedCount < keyCount; indexedCount++) {
            if (!tryInsertCode(indexedCount)) {
                isSeeded = true;
                rebuildSlots();
                return;
            }
        }
    }

    /** Returns false if the probe is too long for slots that are not addressed by {@link SeededHash}. */
    private boolean tryInsertCode(int code) {
        int mask = slots.length - 1;
        long hash = isSeeded ? SeededHash.hashBytes(keys.getArray(), offsets[code], getLength(code)) : hashes[code];
        for (int distance = 0; distance < MAX_PROBE_LENGTH || isSeeded; distance++) {
            int slot = ((int) hash + distance) & mask;
            if (slots[slot] == 0) {
                slots[slot] = code + 1;
                return true;
            }
        }
        return false;
    }
}
