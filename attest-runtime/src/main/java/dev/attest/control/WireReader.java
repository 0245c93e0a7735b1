package dev.attest.control;

import dev.attest.store.CorruptionException;
import dev.attest.store.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads what {@link WireWriter} wrote. Malformed input gives a {@link CorruptionException} in time linear in its size. */
public final class WireReader {
    private final String messageName;
    private final ByteReader input;

    public WireReader(String messageName, byte[] message, int formatVersion) {
        this.messageName = messageName;
        input = new ByteReader(message);
        int actualVersion = input.readByte();
        if (actualVersion != formatVersion) {
            throw new UnsupportedFormatException(messageName + " has format version " + actualVersion
                    + "; this release reads version " + formatVersion);
        }
    }

    public long readLong() {
        return input.readSignedVarLong();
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
        return input.readUuid();
    }

    public WorkerId readWorker() {
        return new WorkerId(readUuid(), readUuid());
    }

    public byte[] readBytes() {
        return input.readSizedBytes();
    }

    public String readString() {
        return input.readString();
    }

    /** Reads a list whose elements have at least one byte each. */
    public <T> List<T> readList(Supplier<T> readElement) {
        return Stream.generate(readElement).limit(input.readCount()).toList();
    }

    public void checkEnd() {
        input.requireEnd();
    }

    private int readBounded(int maximum) {
        long value = readLong();
        if (value < 0 || value > maximum) {
            throw new CorruptionException(messageName + " has value " + value + " before byte " + input.getPosition()
                    + "; expected 0 to " + maximum);
        }
        return (int) value;
    }
}
