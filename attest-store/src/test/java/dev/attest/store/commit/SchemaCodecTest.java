package dev.attest.store.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommitSchema;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.TaggedFields;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SchemaCodecTest {
    private static final CommitSchema SCHEMA = new CommitSchema(
            7,
            List.of("payments"),
            new TreeMap<>(Map.of("payments", new UUID(1, 2))),
            new TreeMap<>(Map.of("name", "value")),
            TaggedFields.EMPTY.withField(TaggedFields.Tag.createOptional(1), output -> output.writeLong(-1)),
            List.of(new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0)));

    @Test
    void readsFieldsAndStores() {
        assertThat(SchemaCodec.readSchema(encodeSchema())).isEqualTo(SCHEMA);
    }

    @Test
    void readerOfLevel3RefusesFieldsAsANewerFormat() {
        assertThatThrownBy(() -> readLevel3Schema(encodeSchema()))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessage("store '#feature level 4' has the unknown kind 0");
    }

    private static ByteReader encodeSchema() {
        ByteWriter output = new ByteWriter(64);
        SchemaCodec.writeSchema(output, SCHEMA);
        return new ByteReader(output.toByteArray());
    }

    /** Reads as 0.3.0 does. */
    private static void readLevel3Schema(ByteReader input) {
        input.readInt();
        readList(input, input::readString);
        readList(input, () -> {
            input.readString();
            input.readUuid();
        });
        readList(input, () -> {
            input.readString();
            input.readString();
        });
        readList(input, () -> HeaderCodec.readDefinition(input));
    }

    private static void readList(ByteReader input, Runnable elementReader) {
        for (int count = input.readCount(); count > 0; count--) {
            elementReader.run();
        }
    }
}
