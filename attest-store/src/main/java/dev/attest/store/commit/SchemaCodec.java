package dev.attest.store.commit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitSchema;
import dev.attest.store.InputProgress;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.TaggedFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** Encodes a {@link CommitSchema}: its fingerprint (4), and the lists of topics, topic IDs, attributes and stores. */
public final class SchemaCodec {
    /** The name of a first attribute whose value is {@link CommitSchema#fields} instead of a string. */
    private static final String FIELDS_NAME = "";

    private SchemaCodec() {}

    static CommitSchema createSchema(InputProgress progress, List<TableSection> sections) {
        ByteWriter output = new ByteWriter(256);
        writeSchema(
                output,
                new CommitSchema(
                        0,
                        List.copyOf(progress.positions().keySet()),
                        progress.topicIds(),
                        progress.attributes(),
                        progress.fields(),
                        sections.stream().map(TableSection::definition).toList()));
        byte[] bytes = output.toByteArray();
        Bytes.putInt(bytes, 0, Hashing.xxh3_64().hashBytesToInt(bytes));
        return readSchema(new ByteReader(bytes));
    }

    /** Returns whether {@code schema} equals the result of {@link #createSchema}. */
    static boolean isSchemaOf(CommitSchema schema, InputProgress progress, List<TableSection> sections) {
        boolean isEqual = schema.stores().size() == sections.size()
                && schema.topics().size() == progress.positions().size()
                && progress.positions().keySet().containsAll(schema.topics())
                && schema.topicIds().equals(progress.topicIds())
                && schema.attributes().equals(progress.attributes())
                && schema.fields().equals(progress.fields());
        for (int index = 0; isEqual && index < sections.size(); index++) {
            isEqual = schema.stores().get(index).equals(sections.get(index).definition());
        }
        return isEqual;
    }

    public static void writeSchema(ByteWriter output, CommitSchema schema) {
        output.writeInt(schema.fingerprint());
        output.writeVarLong(schema.topics().size());
        schema.topics().forEach(output::writeString);
        output.writeVarLong(schema.topicIds().size());
        writeEntries(output, schema.topicIds(), output::writeUuid);
        output.writeVarLong(schema.attributes().size() + (schema.fields().isEmpty() ? 0L : 1L));
        if (!schema.fields().isEmpty()) {
            output.writeString(FIELDS_NAME);
            schema.fields().writeTo(output);
        }
        writeEntries(output, schema.attributes(), output::writeString);
        output.writeVarLong(schema.stores().size());
        schema.stores().forEach(definition -> HeaderCodec.writeDefinition(output, definition));
    }

    public static CommitSchema readSchema(ByteReader input) {
        int fingerprint = input.readInt();
        List<String> topics = readList(input, ByteReader::readString);
        SortedMap<String, UUID> topicIds = readMap(input, ByteReader::readUuid);
        SortedMap<String, String> attributes = new TreeMap<>();
        TaggedFields fields = TaggedFields.EMPTY;
        for (int count = input.readCount(); count > 0; count--) {
            String name = input.readString();
            if (name.equals(FIELDS_NAME)) {
                fields = TaggedFields.readFrom(input, "a commit schema");
            } else {
                attributes.put(name, input.readString());
            }
        }
        return new CommitSchema(
                fingerprint,
                topics,
                topicIds,
                Collections.unmodifiableSortedMap(attributes),
                fields,
                readList(input, HeaderCodec::readDefinition));
    }

    private static <T> void writeEntries(ByteWriter output, SortedMap<String, T> map, Consumer<T> valueWriter) {
        map.forEach((name, value) -> {
            output.writeString(name);
            valueWriter.accept(value);
        });
    }

    private static <T> SortedMap<String, T> readMap(ByteReader input, Function<ByteReader, T> valueReader) {
        SortedMap<String, T> map = new TreeMap<>();
        for (int count = input.readCount(); count > 0; count--) {
            map.put(input.readString(), valueReader.apply(input));
        }
        return Collections.unmodifiableSortedMap(map);
    }

    private static <T> List<T> readList(ByteReader input, Function<ByteReader, T> elementReader) {
        List<T> list = new ArrayList<>();
        for (int count = input.readCount(); count > 0; count--) {
            list.add(elementReader.apply(input));
        }
        return List.copyOf(list);
    }
}
