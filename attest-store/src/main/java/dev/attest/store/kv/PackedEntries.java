package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.BitFields;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.SharedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the delta of a commit that has {@link SharedKeys}. A key that contains one of those is stored as its index and an
 * <em>affix</em>, the bytes around it.
 *
 * <pre>
 * entry: value tag &lt;&lt; 4 | affix code &lt;&lt; 1 | has index (1), the rest of a value tag of at least 15, key, value
 * key:   the index, unless it follows the previous one; then for affix code 6 an affix. For code 7: length, bytes
 * affix: suffix length * 5 + prefix length, prefix, suffix
 * </pre>
 *
 * The value tag is the length plus 1, or 0 for a tombstone. Codes 0 to 5 name the delta's first affixes. The shared key's length
 * is subtracted from the last byte of a prefix, so that the prefix is constant if it is that length.
 *
 * <p>A first byte of {@code column count << 4 | 15} is followed by the layout of {@link VarintColumns}, which then encodes the values.
 * Each entry's first byte shrinks to a field of its lowest 4 bits, and a field of 15 ends the delta. Each affix after the first
 * starts with one bit, which is set if its lengths and prefix are left out because they equal those of the first.
 */
final class PackedEntries {
    private static final int NEW_AFFIX = 6;
    private static final int LITERAL_KEY = 7;
    private static final int KEY_HEADER_BITS = 4;

    /** No key has this header, since a literal key has no index. */
    private static final int NO_KEY = LITERAL_KEY << 1 | 1;

    private static final int MAX_INLINE_VALUE_TAG = 15;
    private static final int PREFIX_LENGTH_COUNT = 5;

    /** Bounds the time that a store with unrelated keys spends on searching. */
    private static final int MAX_MISSES_PER_SHARED_KEY = 2;

    @SuppressWarnings("ArrayRecordComponent")
    private record Affix(int prefixLength, byte[] bytes) {
        int getSuffixLength() {
            return bytes.length - prefixLength;
        }

        boolean hasLayoutOf(Affix other) {
            return bytes.length == other.bytes.length
                    && Arrays.equals(bytes, 0, prefixLength, other.bytes, 0, other.prefixLength);
        }
    }

    private final SharedKeys keys;
    private final ByteReader input;
    private final ByteWriter output;
    private final List<Affix> affixes = new ArrayList<>(NEW_AFFIX);
    private final BitFields bits = new BitFields();
    private @Nullable VarintColumns columns;
    private int nextIndex;
    private int missCount;

    /** The start of the shared key that {@link #findSharedKey} has found, within the entry's key. */
    private int prefixLength;

    private PackedEntries(SharedKeys keys, ByteReader input, ByteWriter output) {
        this.keys = keys;
        this.input = input;
        this.output = output;
    }

    /** {@code entries} have the encoding of {@link Entries}. */
    static ByteReader packEntries(ByteReader entries, SharedKeys keys) {
        PackedEntries codec = new PackedEntries(keys, entries, new ByteWriter(entries.getRemaining()));
        VarintColumns columns = VarintColumns.findLayout(new ByteReader(
                entries.getArray(), entries.getPosition(), entries.getPosition() + entries.getRemaining()));
        codec.columns = columns;
        if (columns != null) {
            codec.output.writeByte(columns.getColumnCount() << KEY_HEADER_BITS | NO_KEY);
            columns.writeLayout(codec.output, codec.bits);
        }
        while (entries.getRemaining() > 0) {
            codec.packEntry();
        }
        if (columns != null) {
            codec.bits.writeBits(codec.output, NO_KEY, KEY_HEADER_BITS);
        }
        return new ByteReader(codec.output.getArray(), 0, codec.output.getLength());
    }

    /** Reverses {@link #packEntries}. */
    static ByteReader unpackEntries(ByteReader packed, SharedKeys keys) {
        PackedEntries codec =
                new PackedEntries(keys, packed, new ByteWriter(2 * packed.getRemaining() + keys.getArray().length));
        while (packed.getRemaining() > 0) {
            int header = packed.readByte();
            if ((header & NO_KEY) == NO_KEY) {
                codec.unpackColumns(header >> KEY_HEADER_BITS);
            } else {
                codec.unpackEntry(header);
            }
        }
        return new ByteReader(codec.output.getArray(), 0, codec.output.getLength());
    }

    private void packEntry() {
        int keyLength = input.readVarInt();
        int valueTag = input.readVarInt();
        int keyStart = input.skip(keyLength);
        int index = findSharedKey(keyStart, keyLength);
        int code = index < 0 ? LITERAL_KEY : findAffixCode(keyStart, keyLength, keys.getLength(index));
        boolean hasIndex = index >= 0 && index != nextIndex;
        int keyHeader = code << 1 | (hasIndex ? 1 : 0);
        if (columns != null) {
            bits.writeBits(output, keyHeader, KEY_HEADER_BITS);
        } else {
            output.writeByte(Math.min(valueTag, MAX_INLINE_VALUE_TAG) << KEY_HEADER_BITS | keyHeader);
            if (valueTag >= MAX_INLINE_VALUE_TAG) {
                output.writeVarLong(valueTag - MAX_INLINE_VALUE_TAG);
            }
        }
        if (hasIndex) {
            output.writeVarLong(index);
        }
        if (code == LITERAL_KEY) {
            output.writeVarLong(keyLength);
            output.writeBytes(input.getArray(), keyStart, keyLength);
        } else {
            nextIndex = index + 1;
            if (code == NEW_AFFIX) {
                writeAffix(keyStart, keyLength, keys.getLength(index));
            }
        }
        if (columns != null) {
            columns.packValue(input, output, bits);
        } else {
            copyValue(valueTag);
        }
    }

    private int findSharedKey(int keyStart, int keyLength) {
        int keyCount = keys.getKeyCount();
        for (int distance = 0; distance < keyCount; distance++) {
            int index = nextIndex + distance - (nextIndex + distance < keyCount ? 0 : keyCount);
            int length = keys.getLength(index);
            // The keys of a store nearly always have one layout, so only the likeliest key is tried in all.
            boolean isLayoutFixed = distance > 0 && !affixes.isEmpty();
            int minPrefixLength = isLayoutFixed ? affixes.get(0).prefixLength() : 0;
            int maxPrefixLength =
                    Math.min(isLayoutFixed ? minPrefixLength : PREFIX_LENGTH_COUNT - 1, keyLength - length);
            for (prefixLength = minPrefixLength; prefixLength <= maxPrefixLength; prefixLength++) {
                if (Bytes.areEqual(
                        length, keys.getArray(), keys.getOffset(index), input.getArray(), keyStart + prefixLength)) {
                    missCount--;
                    return index;
                }
            }
            if (missCount >= MAX_MISSES_PER_SHARED_KEY * keyCount) {
                break;
            }
            missCount++;
        }
        return -1;
    }

    private int findAffixCode(int keyStart, int keyLength, int sharedLength) {
        for (int code = 0; code < affixes.size(); code++) {
            Affix affix = affixes.get(code);
            boolean isEqual = affix.prefixLength() == prefixLength && affix.bytes().length == keyLength - sharedLength;
            for (int index = affix.bytes().length - 1; isEqual && index >= 0; index--) {
                isEqual = affix.bytes()[index] == getAffixByte(keyStart, sharedLength, index);
            }
            if (isEqual) {
                return code;
            }
        }
        return NEW_AFFIX;
    }

    private byte getAffixByte(int keyStart, int sharedLength, int index) {
        byte value = input.getArray()[keyStart + index + (index < prefixLength ? 0 : sharedLength)];
        return (byte) (index == prefixLength - 1 ? value - sharedLength : value);
    }

    private void writeAffix(int keyStart, int keyLength, int sharedLength) {
        byte[] bytes = new byte[keyLength - sharedLength];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = getAffixByte(keyStart, sharedLength, index);
        }
        Affix affix = new Affix(prefixLength, bytes);
        boolean isAbbreviated = mayAbbreviateAffix() && affix.hasLayoutOf(affixes.get(0));
        if (mayAbbreviateAffix()) {
            bits.writeBits(output, isAbbreviated ? 1 : 0, 1);
        }
        if (!isAbbreviated) {
            output.writeVarLong((long) affix.getSuffixLength() * PREFIX_LENGTH_COUNT + prefixLength);
            output.writeBytes(bytes, 0, prefixLength);
        }
        output.writeBytes(bytes, prefixLength, affix.getSuffixLength());
        addAffix(affix);
    }

    private boolean mayAbbreviateAffix() {
        return columns != null && !affixes.isEmpty();
    }

    private void unpackColumns(int columnCount) {
        columns = VarintColumns.readLayout(input, bits, columnCount);
        for (int header; (header = (int) bits.readBits(input, KEY_HEADER_BITS)) != NO_KEY; ) {
            // The value tag takes one byte, and is known only after the value.
            int keyLength = unpackKey(header, 0);
            int valueStart = output.getLength();
            columns.unpackValue(input, output, bits);
            output.getArray()[valueStart - keyLength - 1] = (byte) (output.getLength() - valueStart + 1);
        }
    }

    private void unpackEntry(int header) {
        int valueTag = header >> KEY_HEADER_BITS;
        if (valueTag == MAX_INLINE_VALUE_TAG) {
            valueTag += input.readCount();
        }
        unpackKey(header, valueTag);
        copyValue(valueTag);
    }

    /** Writes the entry up to its value, and returns the length of its key. */
    private int unpackKey(int header, int valueTag) {
        int code = (header >> 1) & LITERAL_KEY;
        if (code == LITERAL_KEY) {
            int keyLength = input.readVarInt();
            Entries.writeLengths(output, keyLength, valueTag - 1);
            output.writeBytes(input.getArray(), input.skip(keyLength), keyLength);
            return keyLength;
        }
        int index = header % 2 == 1 ? input.readVarInt() : nextIndex;
        if (index >= keys.getKeyCount() || (code != NEW_AFFIX && code >= affixes.size())) {
            throw new CorruptionException("an entry has key index %d of %d and affix code %d of %d"
                    .formatted(index, keys.getKeyCount(), code, affixes.size()));
        }
        nextIndex = index + 1;
        Affix affix = code == NEW_AFFIX ? readAffix() : affixes.get(code);
        writeKey(index, affix, valueTag);
        return affix.bytes().length + keys.getLength(index);
    }

    private Affix readAffix() {
        Affix affix;
        if (mayAbbreviateAffix() && bits.readBits(input, 1) == 1) {
            affix = new Affix(
                    affixes.get(0).prefixLength(), affixes.get(0).bytes().clone());
            int suffixLength = affix.getSuffixLength();
            System.arraycopy(
                    input.getArray(), input.skip(suffixLength), affix.bytes(), affix.prefixLength(), suffixLength);
        } else {
            int lengths = input.readVarInt();
            affix = new Affix(
                    lengths % PREFIX_LENGTH_COUNT,
                    input.readBytes(lengths % PREFIX_LENGTH_COUNT + lengths / PREFIX_LENGTH_COUNT));
        }
        addAffix(affix);
        return affix;
    }

    private void writeKey(int index, Affix affix, int valueTag) {
        Entries.writeLengths(output, affix.bytes().length + keys.getLength(index), valueTag - 1);
        output.writeBytes(affix.bytes(), 0, affix.prefixLength());
        if (affix.prefixLength() > 0) {
            output.getArray()[output.getLength() - 1] += (byte) keys.getLength(index);
        }
        output.writeBytes(keys.getArray(), keys.getOffset(index), keys.getLength(index));
        output.writeBytes(affix.bytes(), affix.prefixLength(), affix.bytes().length - affix.prefixLength());
    }

    private void addAffix(Affix affix) {
        if (affixes.size() < NEW_AFFIX) {
            affixes.add(affix);
        }
    }

    private void copyValue(int valueTag) {
        int valueLength = Math.max(0, valueTag - 1);
        output.writeBytes(input.getArray(), input.skip(valueLength), valueLength);
    }
}
