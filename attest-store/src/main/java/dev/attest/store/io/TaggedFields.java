package dev.attest.store.io;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields that end every record of format version 2, so that a later release can add some without a new version.
 * Immutable. The bytes are a field count and then, in ascending order of the first value, for each field:
 * {@code number << 1 | isRequired}, a length, and that many bytes. All integers are unsigned varints.
 */
public final class TaggedFields {
    public static final TaggedFields EMPTY = new TaggedFields(new TreeMap<>());

    /**
     * Identifies a field within one record type.
     *
     * @param isRequired whether a reader that does not know the tag refuses the record; otherwise it skips the field
     */
    public record Tag(int number, boolean isRequired) {
        public static Tag createOptional(int number) {
            return new Tag(number, false);
        }

        public static Tag createRequired(int number) {
            return new Tag(number, true);
        }

        private int encode() {
            return number << 1 | (isRequired ? 1 : 0);
        }
    }

    private final SortedMap<Integer, byte[]> valuesByCode;

    private TaggedFields(SortedMap<Integer, byte[]> valuesByCode) {
        this.valuesByCode = valuesByCode;
    }

    /** Returns these fields with {@code tag} set to what {@code writeValue} writes. */
    public TaggedFields withField(Tag tag, Consumer<ByteWriter> writeValue) {
        ByteWriter value = new ByteWriter(32);
        writeValue.accept(value);
        SortedMap<Integer, byte[]> values = new TreeMap<>(valuesByCode);
        values.put(tag.encode(), value.toByteArray());
        return new TaggedFields(values);
    }

    public TaggedFields withoutField(Tag tag) {
        SortedMap<Integer, byte[]> values = new TreeMap<>(valuesByCode);
        return values.remove(tag.encode()) == null ? this : new TaggedFields(values);
    }

    /** Returns a reader over the value of {@code tag}, or null if the record has no such field. */
    public @Nullable ByteReader findField(Tag tag) {
        byte[] value = valuesByCode.get(tag.encode());
        return value == null ? null : new ByteReader(value);
    }

    /** Returns these fields and those of {@code other}, which take precedence. */
    public TaggedFields withFields(TaggedFields other) {
        if (isEmpty()) {
            return other;
        }
        SortedMap<Integer, byte[]> values = new TreeMap<>(valuesByCode);
        values.putAll(other.valuesByCode);
        return new TaggedFields(values);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TaggedFields fields
                && valuesByCode.keySet().equals(fields.valuesByCode.keySet())
                && Arrays.deepEquals(
                        valuesByCode.values().toArray(),
                        fields.valuesByCode.values().toArray());
    }

    @Override
    public int hashCode() {
        return valuesByCode.keySet().hashCode();
    }

    public boolean isEmpty() {
        return valuesByCode.isEmpty();
    }

    public void writeTo(ByteWriter output) {
        output.writeVarLong(valuesByCode.size());
        valuesByCode.forEach((code, value) -> {
            output.writeVarLong(code);
            output.writeSizedBytes(value);
        });
    }

    /**
     * Reads the fields of a record that errors call {@code recordName}.
     *
     * @throws CorruptionException if they are malformed
     * @throws UnsupportedFormatException if a required field is not among {@code knownTags}
     */
    public static TaggedFields readFrom(ByteReader input, String recordName, Tag... knownTags) {
        int fieldCount = input.readCount();
        if (fieldCount == 0) {
            return EMPTY;
        }
        SortedMap<Integer, byte[]> values = new TreeMap<>();
        for (int index = 0; index < fieldCount; index++) {
            int code = input.readVarInt();
            Tag tag = new Tag(code >> 1, (code & 1) == 1);
            if (index > 0 && code <= values.lastKey()) {
                throw new CorruptionException(recordName + " has tag " + tag.number() + " twice or out of order");
            }
            if (tag.isRequired() && !List.of(knownTags).contains(tag)) {
                throw new UnsupportedFormatException(
                        recordName + " has required tag " + tag.number() + ", which only a newer release can read");
            }
            values.put(code, input.readSizedBytes());
        }
        return new TaggedFields(values);
    }
}
