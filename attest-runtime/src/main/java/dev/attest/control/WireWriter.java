package dev.attest.control;

import dev.attest.store.io.ByteWriter;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Writes a control or heartbeat message: a format version byte, then fields. Integers are zigzag varints, enums are
 * ordinals, and strings, byte arrays and lists follow their length.
 */
public final class WireWriter {
    private final ByteWriter output = new ByteWriter(128);

    public WireWriter(int formatVersion) {
        output.writeByte(formatVersion);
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
        return output.toByteArray();
    }
}
