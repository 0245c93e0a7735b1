package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.FormatVersion;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The section of a windowed set in a commit record.
 *
 * <pre>
 * section: {@link SetState}, key count (varint), keys, entries
 * key:     length (varint), bytes
 * entry:   key index &lt;&lt; 3 | has stamp &lt;&lt; 2 | kind (varint),
 *          stamp minus the previous entry's stamp or the expiry floor (signed varint, if it has one),
 *          member length (varint, for a raw member), packed member
 * </pre>
 */
final class SectionCodec {
    private static final int HAS_STAMP = 1 << Members.KIND_BITS;
    private static final int KEY_SHIFT = Members.KIND_BITS + 1;

    private SectionCodec() {}

    /**
     * Hashes each key and entry again after writing it, so that damage on the heap does not reach the changelog.
     *
     * @param state the state after {@code entries}
     * @param digests receives the entries
     */
    static void writeSection(SetState state, EntryLog entries, BucketDigests digests, ByteWriter output) {
        state.writeTo(output, state.buckets() == null ? FormatVersion.V1 : FormatVersion.V2);
        KeyDictionary keys = entries.getKeys();
        output.writeVarLong(keys.getKeyCount());
        for (int code = 0; code < keys.getKeyCount(); code++) {
            keys.writeKey(code, output);
            if (entries.getHasher().hashKey(keys.getArray(), keys.getOffset(code), keys.getLength(code))
                    != keys.getHash(code)) {
                throw new CorruptionException(
                        "key " + code + " of a windowed set's new section does not match its hash");
            }
        }
        long previousStamp = state.expiryFloor();
        long digest = 0;
        for (int offset = 0; offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
            entries.requireWellFormed(offset);
            long stamp = entries.getStamp(offset);
            int shape = entries.getShape(offset);
            int flags = Members.getKind(shape) | (stamp == previousStamp ? 0 : HAS_STAMP);
            output.writeVarLong((long) entries.getKeyCode(offset) << KEY_SHIFT | flags);
            if (stamp != previousStamp) {
                output.writeSignedVarLong(stamp - previousStamp);
                previousStamp = stamp;
            }
            if (Members.getKind(shape) == Members.RAW) {
                output.writeVarLong(Members.getLength(shape));
            }
            output.writeBytes(entries.getArray(), EntryLog.getMemberOffset(offset), Members.getLength(shape));
            long hash = entries.computeHash(offset);
            digest += PairHasher.getDigestTerm(hash, stamp);
            digests.addEntry(hash, stamp);
        }
        new Tally(entries.getEntryCount(), digest).verifyEquals(entries.getTally(), "a windowed set's new section");
    }

    /** Appends the entries that follow the state to {@code target} and {@code digests}. Returns their highest stamp. */
    static long readEntries(ByteReader input, SetState state, EntryLog target, @Nullable BucketDigests digests) {
        KeyDictionary keys = target.getKeys();
        PairHasher hasher = target.getHasher();
        int[] keyCodes = keys.readKeys(input, input.readVarIntAtMost(input.getRemaining()), hasher);
        long stamp = state.expiryFloor();
        long maxStamp = SetState.NO_STAMP;
        while (input.getRemaining() > 0) {
            long header = input.readVarLong();
            if (header >>> KEY_SHIFT >= keyCodes.length) {
                throw new CorruptionException(
                        "an entry has key index " + (header >>> KEY_SHIFT) + " of " + keyCodes.length + " keys");
            }
            int keyCode = keyCodes[(int) (header >>> KEY_SHIFT)];
            if ((header & HAS_STAMP) != 0) {
                stamp += input.readSignedVarLong();
            }
            maxStamp = Math.max(maxStamp, SetState.requireStamp(stamp));
            int kind = (int) header & Members.KIND_MASK;
            int length = kind == Members.RAW
                    ? input.readVarIntAtMost(Members.MAX_PAIR_BYTES - keys.getLength(keyCode))
                    : Members.UUID_BYTES;
            int shape = Members.getShape(kind, length);
            int offset = input.skip(length);
            long hash = hasher.hashPair(keys.getHash(keyCode), shape, input.getArray(), offset);
            target.appendEntry(hash, stamp, keyCode, shape, input.getArray(), offset);
            if (digests != null) {
                digests.addEntry(hash, stamp);
            }
        }
        return maxStamp;
    }
}
