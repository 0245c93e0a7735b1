package dev.attest.store.commit;

import dev.attest.store.CommitSchema;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes the topic names and store definitions of commit records, which are nearly always the previous record's. */
public final class NameCache {
    private @Nullable CommitSchema schema;

    private final Fields<String> topics = new Fields<>(ByteReader::readString);
    private final Fields<StoreDefinition> definitions = new Fields<>(HeaderCodec::readDefinition);

    /** Sets the schema that the next records of format version 2 can refer to. */
    public void setSchema(CommitSchema newSchema) {
        schema = newSchema;
    }

    @Nullable
    CommitSchema findSchema(int fingerprint) {
        return schema != null && schema.fingerprint() == fingerprint ? schema : null;
    }

    /** Expects the first topic and the first definition of a record next. */
    void rewind() {
        topics.nextIndex = 0;
        definitions.nextIndex = 0;
    }

    String readTopic(ByteReader input) {
        return topics.readValue(input);
    }

    StoreDefinition readDefinition(ByteReader input) {
        return definitions.readValue(input);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Field<T>(byte[] bytes, T value) {}

    /** The fields of one type in the previous record. No encoding is a prefix of another. */
    private static final class Fields<T> {
        private final Function<ByteReader, T> decoder;
        private final List<Field<T>> fields = new ArrayList<>();
        private int nextIndex;

        Fields(Function<ByteReader, T> decoder) {
            this.decoder = decoder;
        }

        T readValue(ByteReader input) {
            if (nextIndex < fields.size()) {
                Field<T> field = fields.get(nextIndex);
                int start = input.getPosition();
                int end = start + Math.min(field.bytes().length, input.getRemaining());
                if (Arrays.equals(field.bytes(), 0, field.bytes().length, input.getArray(), start, end)) {
                    nextIndex++;
                    input.skip(end - start);
                    return field.value();
                }
            }
            return decodeValue(input);
        }

        private T decodeValue(ByteReader input) {
            int start = input.getPosition();
            T value = decoder.apply(input);
            fields.subList(nextIndex++, fields.size()).clear();
            fields.add(new Field<>(Arrays.copyOfRange(input.getArray(), start, input.getPosition()), value));
            return value;
        }
    }
}
