package dev.attest.control;

import dev.attest.store.CorruptionException;
import dev.attest.store.UnsupportedFormatException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Reads what {@link WireWriter} wrote. Malformed input gives a {@link CorruptionException} in time linear in its size. */
public final class WireReader {
    private final String messageName;
    private final ByteBuffer input;

    public WireReader(String messageName, byte[] message, int formatVersion) {
        this.messageName = messageName;
        input = ByteBuffer.wrap(message);
        int actualVersion = Byte.toUnsignedInt(read(input::get));
        if (actualVersion != formatVersion) {
            throw new UnsupportedFormatException(messageName + " has format version " + actualVersion
                    + "; this release reads version " + formatVersion);
        }
    }

    public long readLong() {
        return read(() -> ByteUtils.readVarlong(input));
    }

    /** Reads a non-negative {@code int}. */
    public int readCount() {
        return readBounded(Integer.MAX_VALUE);
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        E[] constants = type.getEnumConstants();
        return constants[readBounded(constants.length - 1)];
    }

    public UUID readUuid() {
        return read(() -> new UUID(input.getLong(), input.getLong()));
    }

    public WorkerId readWorker() {
        return new WorkerId(readUuid(), readUuid());
    }

    public byte[] readBytes() {
        byte[] value = new byte[readBounded(input.remaining())];
        return read(() -> {
            input.get(value);
            return value;
        });
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    /** Reads a list whose elements have at least one byte each. */
    public <T> List<T> readList(Supplier<T> readElement) {
        return Stream.generate(readElement)
                .limit(readBounded(input.remaining()))
                .toList();
    }

    public void checkEnd() {
        if (input.hasRemaining()) {
            throw new CorruptionException(messageName + " has " + input.remaining() + " trailing bytes");
        }
    }

    private int readBounded(int maximum) {
        long value = readLong();
        if (value < 0 || value > maximum) {
            throw new CorruptionException(messageName + " has value " + value + " before byte " + input.position()
                    + "; expected 0 to " + maximum);
        }
        return (int) value;
    }

    private <T> T read(Supplier<T> readField) {
        try {
            return readField.get();
        } catch (BufferUnderflowException | IllegalArgumentException e) {
            throw new CorruptionException(messageName + " is truncated or malformed at byte " + input.position());
        }
    }
}
