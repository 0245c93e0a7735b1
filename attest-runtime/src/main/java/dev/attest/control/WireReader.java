package dev.attest.control;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads what {@link WireWriter} wrote. Malformed input gives a {@link CorruptionException} in time linear in its size. */
public final class WireReader {
    private final String messageName;
    private final ByteReader input;
    private final int formatVersion;
    private TaggedFields taggedFields = TaggedFields.EMPTY;

    /** Starts to read a message of a version from 1 to {@code maxFormatVersion}. */
    public WireReader(String messageName, byte[] message, int maxFormatVersion) {
        this.messageName = messageName;
        input = new ByteReader(message);
        formatVersion = input.readByte();
        if (formatVersion < 1 || formatVersion > maxFormatVersion) {
            throw new UnsupportedFormatException(messageName + " has format version " + formatVersion
                    + "; this release reads up to version " + maxFormatVersion);
        }
    }

    private WireReader(WireReader message, ByteReader field) {
        messageName = message.messageName;
        formatVersion = message.formatVersion;
        input = field;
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

    /**
     * Reads the tagged fields, if the message's version has them, and checks that nothing follows.
     *
     * @throws UnsupportedFormatException if a required field is not among {@code knownTags}
     */
    public void checkEnd(TaggedFields.Tag... knownTags) {
        if (formatVersion >= 2) {
            taggedFields = TaggedFields.readFrom(input, messageName, knownTags);
        }
        input.requireEnd();
    }

    /** Returns the value of {@code tag}, if the message has it. Call it after {@link #checkEnd}. */
    public <T> Optional<T> readTagged(TaggedFields.Tag tag, Function<WireReader, T> readValue) {
        return Optional.ofNullable(taggedFields.findField(tag))
                .map(field -> readValue.apply(new WireReader(this, field)));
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
