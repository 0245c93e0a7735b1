package dev.attest.store.set;

import dev.attest.store.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;

/**
 * The section of a windowed set in a commit record.
 *
 * <pre>
 * section: inserted count (varint), inserted digest (8), expiry floor (varint), key count (varint), keys, entries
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

    /** @param state the state after {@code entries} */
    static void writeSection(SetState state, EntryLog entries, ByteWriter output) {
        state.inserted().writeTo(output);
        output.writeVarLong(state.expiryFloor());
        KeyDictionary keys = entries.getKeys();
        output.writeVarLong(keys.getKeyCount());
        for (int code = 0; code < keys.getKeyCount(); code++) {
            keys.writeKey(code, output);
        }
        long previousStamp = state.expiryFloor();
        for (int offset = 0; offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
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
        }
    }

    static SetState readState(ByteReader input, long windowSeconds) {
        return new SetState(Tally.readFrom(input), input.readVarLong(), windowSeconds);
    }

    /** Appends the entries that follow the state to {@code target}. Returns their highest stamp. */
    static long readEntries(ByteReader input, SetState state, EntryLog target) {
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
        }
        return maxStamp;
    }
}
