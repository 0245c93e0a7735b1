package dev.attest.control;

import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.TaggedFields;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Writes a control or heartbeat message: a format version byte, then fields. Integers are zigzag varints, enums are
 * ordinals, and strings, byte arrays and lists follow their length. From version 2 on, {@link TaggedFields} end it.
 */
public final class WireWriter {
    private final ByteWriter output = new ByteWriter(128);
    private final boolean hasTaggedFields;
    private TaggedFields taggedFields = TaggedFields.EMPTY;

    public WireWriter(int formatVersion) {
        output.writeByte(formatVersion);
        hasTaggedFields = formatVersion >= 2;
    }

    /** Starts the value of a tagged field, which has no version of its own. */
    private WireWriter() {
        hasTaggedFields = false;
    }

    /** Adds a tagged field. A message of version 1 omits an optional one, and cannot have a required one. */
    public WireWriter writeTagged(TaggedFields.Tag tag, Consumer<WireWriter> writeValue) {
        if (hasTaggedFields) {
            WireWriter value = new WireWriter();
            writeValue.accept(value);
            taggedFields = taggedFields.withField(
                    tag, field -> field.writeBytes(value.output.getArray(), 0, value.output.getLength()));
        } else if (tag.isRequired()) {
            throw new IllegalStateException("format version 1 cannot hold required tag " + tag.number());
        }
        return this;
    }

    public WireWriter writeLong(long value) {
        output.writeSignedVarLong(value);
        return this;
    }

    @SuppressWarnings("EnumOrdinal") // Format fixtures pin the order of the constants.
    public WireWriter writeEnum(Enum<?> value) {
        return writeLong(value.ordinal());
    }

    public WireWriter writeUuid(UUID value) {
        output.writeUuid(value);
        return this;
    }

    public WireWriter writeWorker(WorkerId value) {
        return writeUuid(value.directoryId()).writeUuid(value.processId());
    }

    public WireWriter writeBytes(byte[] value) {
        output.writeSizedBytes(value);
        return this;
    }

    public WireWriter writeString(String value) {
        output.writeString(value);
        return this;
    }

    public <T> WireWriter writeList(Collection<T> values, Consumer<T> writeElement) {
        output.writeVarLong(values.size());
        values.forEach(writeElement);
        return this;
    }

    public byte[] toByteArray() {
        int length = output.getLength();
        if (hasTaggedFields) {
            taggedFields.writeTo(output);
        }
        byte[] message = output.toByteArray();
        output.truncate(length);
        return message;
    }
}
