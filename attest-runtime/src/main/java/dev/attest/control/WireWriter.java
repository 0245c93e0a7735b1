package dev.attest.control;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Writes a control or heartbeat message: a format version byte, then fields. Integers are zigzag varints, UUIDs are 16
 * big-endian bytes, enums are ordinals, and strings, byte arrays and lists follow their length.
 */
public final class WireWriter {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final ByteBuffer scratch = ByteBuffer.allocate(16);

    public WireWriter(int formatVersion) {
        output.write(formatVersion);
    }

    public WireWriter writeLong(long value) {
        ByteUtils.writeVarlong(value, scratch);
        return flushScratch();
    }

    public WireWriter writeEnum(Enum<?> value) {
        @SuppressWarnings("EnumOrdinal") // Format fixtures pin the order of the constants.
        int ordinal = value.ordinal();
        return writeLong(ordinal);
    }

    public WireWriter writeUuid(UUID value) {
        scratch.putLong(value.getMostSignificantBits()).putLong(value.getLeastSignificantBits());
        return flushScratch();
    }

    public WireWriter writeWorker(WorkerId value) {
        return writeUuid(value.directoryId()).writeUuid(value.processId());
    }

    public WireWriter writeBytes(byte[] value) {
        writeLong(value.length);
        output.writeBytes(value);
        return this;
    }

    public WireWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public <T> WireWriter writeList(Collection<T> values, Consumer<T> writeElement) {
        writeLong(values.size());
        values.forEach(writeElement);
        return this;
    }

    public byte[] toByteArray() {
        return output.toByteArray();
    }

    private WireWriter flushScratch() {
        output.write(scratch.array(), 0, scratch.position());
        scratch.clear();
        return this;
    }
}
