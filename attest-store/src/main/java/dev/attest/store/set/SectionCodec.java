package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.SharedKeys;
import org.jspecify.annotations.Nullable;

/**
 * The section of a windowed set in a commit record.
 *
 * <pre>
 * section: {@link SetState}, key count (varint), keys, entries
 * key:     length (varint), bytes
 * entry:   key index &lt;&lt; 3 | has timestamp &lt;&lt; 2 | kind (varint),
 *          timestamp minus the previous entry's timestamp or the expiry floor (signed varint, if it has one),
 *          member length (varint, for a raw member), packed member
 * </pre>
 *
 * In format version 2 the key count is doubled, plus 1 if the section is <em>packed</em>. Its keys are then
 * {@link SharedKeys}, and an entry's key index is doubled. An odd value {@code 2n + 1} instead starts a series: this entry and
 * the next {@code n}, which have no header, each use the first key that no entry has used yet. Kind 3 is a lower-case UUID in
 * the form of {@link RandomUuidCodec}.
 */
final class SectionCodec {
    private static final int HAS_TIMESTAMP = 1 << Members.KIND_BITS;
    private static final int KEY_SHIFT = Members.KIND_BITS + 1;

    private static final int RANDOM_UUID = 3;
    private static final int PACKED = -1;

    private SectionCodec() {}

    /** Writes a section that is not packed. */
    static void writeSection(SetState state, EntryLog entries, BucketDigests digests, ByteWriter output) {
        writeSection(state, entries, digests, null, output);
    }

    /**
     * Hashes each key and entry again after writing it, so that damage on the heap does not reach the changelog.
     *
     * @param state the state after {@code entries}
     * @param digests receives the entries
     * @param shared receives the keys if the section is packed; null to prevent that
     */
    static void writeSection(
            SetState state, EntryLog entries, BucketDigests digests, @Nullable SharedKeys shared, ByteWriter output) {
        state.writeTo(output, state.buckets() == null ? FormatVersion.V1 : FormatVersion.V2);
        KeyDictionary keys = entries.getKeys();
        int keyCount = keys.getKeyCount();
        boolean isPacked =
                shared != null && state.buckets() != null && keyCount > 0 && keyCount <= SharedKeys.MAX_KEY_COUNT;
        output.writeVarLong(state.buckets() == null ? keyCount : 2L * keyCount + (isPacked ? 1 : 0));
        if (shared != null && isPacked) {
            keys.writeSharedKeys(shared, output);
        }
        for (int code = 0; code < keys.getKeyCount(); code++) {
            if (!isPacked) {
                keys.writeKey(code, output);
            }
            if (entries.getHasher().hashKey(keys.getArray(), keys.getOffset(code), keys.getLength(code))
                    != keys.getHash(code)) {
                throw new CorruptionException(
                        "key " + code + " of a windowed set's new section does not match its hash");
            }
        }
        long previousTimestamp = state.expiryFloor();
        long digest = 0;
        int nextKeyCode = 0;
        int seriesEnd = 0;
        RandomUuidCodec uuids = new RandomUuidCodec();
        boolean packsUuids = isPacked && hasOnlyRandomUuids(entries);
        for (int offset = 0; offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
            entries.requireWellFormed(offset);
            long timestamp = entries.getTimestamp(offset);
            int shape = entries.getShape(offset);
            int flags = (packsUuids ? RANDOM_UUID : Members.getKind(shape))
                    | (timestamp == previousTimestamp ? 0 : HAS_TIMESTAMP);
            long keyCode = entries.getKeyCode(offset);
            if (!isPacked || keyCode != nextKeyCode) {
                output.writeVarLong((isPacked ? 2 * keyCode : keyCode) << KEY_SHIFT | flags);
            } else if (nextKeyCode++ == seriesEnd) {
                seriesEnd = findSeriesEnd(entries, offset);
                output.writeVarLong((2L * (seriesEnd - nextKeyCode) + 1) << KEY_SHIFT | flags);
            }
            if (timestamp != previousTimestamp) {
                output.writeSignedVarLong(timestamp - previousTimestamp);
                previousTimestamp = timestamp;
            }
            if (Members.getKind(shape) == Members.RAW) {
                output.writeVarLong(Members.getLength(shape));
            }
            if (packsUuids) {
                uuids.writeUuid(entries.getArray(), EntryLog.getMemberOffset(offset), output);
            } else {
                output.writeBytes(entries.getArray(), EntryLog.getMemberOffset(offset), Members.getLength(shape));
            }
            long hash = entries.computeHash(offset);
            digest += PairHasher.getDigestTerm(hash, timestamp);
            digests.addEntry(hash, timestamp);
        }
        new DigestSummary(entries.getEntryCount(), digest)
                .verifyEquals(entries.getDigestSummary(), "a windowed set's new section");
    }

    private static boolean hasOnlyRandomUuids(EntryLog entries) {
        for (int offset = 0; offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
            entries.requireWellFormed(offset);
            if (Members.getKind(entries.getShape(offset)) != Members.LOWER_CASE_UUID
                    || !RandomUuidCodec.isRandomUuid(entries.getArray(), EntryLog.getMemberOffset(offset))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the key code after the consecutive ones from {@code offset} on whose entries have one timestamp and kind. */
    private static int findSeriesEnd(EntryLog entries, int offset) {
        long timestamp = entries.getTimestamp(offset);
        int kind = Members.getKind(entries.getShape(offset));
        int keyCode = entries.getKeyCode(offset);
        for (;
                offset + EntryLog.HEADER_BYTES <= entries.getLength()
                        && entries.getKeyCode(offset) == keyCode
                        && entries.getTimestamp(offset) == timestamp
                        && Members.getKind(entries.getShape(offset)) == kind;
                offset = entries.getNextOffset(offset)) {
            keyCode++;
        }
        return keyCode;
    }

    /** Reads the keys of a packed section into {@code shared} and returns {@link #PACKED}, or else returns the key count. */
    static int readKeyHeader(ByteReader input, SetState state, SharedKeys shared) {
        long header = state.buckets() == null ? 2L * input.readVarInt() : input.readVarInt();
        int keyCount = (int) (header / 2);
        if (keyCount > (header % 2 == 1 ? SharedKeys.MAX_KEY_COUNT : input.getRemaining())) {
            throw new CorruptionException(
                    "a section with " + input.getRemaining() + " bytes cannot have " + keyCount + " keys");
        }
        if (header % 2 == 0) {
            return keyCount;
        }
        shared.readKeys(input, keyCount);
        return PACKED;
    }

    /** Appends the entries that follow the state to {@code target} and {@code digests}. Returns their highest timestamp. */
    static long readEntries(
            ByteReader input, SetState state, EntryLog target, @Nullable BucketDigests digests, SharedKeys shared) {
        KeyDictionary keys = target.getKeys();
        PairHasher hasher = target.getHasher();
        int keyCount = readKeyHeader(input, state, shared);
        int[] keyCodes = keyCount == PACKED ? keys.addKeys(shared, hasher) : keys.readKeys(input, keyCount, hasher);
        long header = 0;
        long nextKeyIndex = 0;
        long seriesEnd = 0;
        long timestamp = state.expiryFloor();
        long maxTimestamp = SetState.NO_TIMESTAMP;
        RandomUuidCodec uuids = new RandomUuidCodec();
        while (nextKeyIndex < seriesEnd || input.getRemaining() > 0) {
            long keyIndex = 0;
            if (nextKeyIndex == seriesEnd) {
                header = input.readVarLong();
                keyIndex = header >>> KEY_SHIFT;
                if (keyCount == PACKED) {
                    seriesEnd += keyIndex % 2 * (keyIndex / 2 + 1);
                    keyIndex /= 2;
                }
                if ((header & HAS_TIMESTAMP) != 0) {
                    timestamp += input.readSignedVarLong();
                }
            }
            if (nextKeyIndex < seriesEnd) {
                keyIndex = nextKeyIndex++;
            }
            if (keyIndex >= keyCodes.length) {
                throw new CorruptionException(
                        "an entry has key index " + keyIndex + " of " + keyCodes.length + " keys");
            }
            int keyCode = keyCodes[(int) keyIndex];
            maxTimestamp = Math.max(maxTimestamp, SetState.requireTimestamp(timestamp));
            int kind = (int) header & Members.KIND_MASK;
            int length = kind == Members.RAW
                    ? input.readVarIntAtMost(Members.MAX_PAIR_BYTES - keys.getLength(keyCode))
                    : Members.UUID_BYTES;
            int shape = Members.getShape(kind == RANDOM_UUID ? Members.LOWER_CASE_UUID : kind, length);
            byte[] member = kind == RANDOM_UUID ? uuids.readUuid(input) : input.getArray();
            int offset = kind == RANDOM_UUID ? 0 : input.skip(length);
            long hash = hasher.hashPair(keys.getHash(keyCode), shape, member, offset);
            target.appendEntry(hash, timestamp, keyCode, shape, member, offset);
            if (digests != null) {
                digests.addEntry(hash, timestamp);
            }
        }
        return maxTimestamp;
    }
}
