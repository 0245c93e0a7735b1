package dev.attest.store.commit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitSchema;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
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
    /**
     * {@link CommitSchema#fields} are stored like a store with this name and an unknown kind, which 0.3.0 refuses as a newer
     * format. It could take any other addition for a damaged changelog, and halt the task on all workers.
     */
    private static final String FIELDS_NAME = "#feature level 4";

    private static final int FIELDS_KIND = 0;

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
        writeMap(output, schema.topicIds(), output::writeUuid);
        writeMap(output, schema.attributes(), output::writeString);
        output.writeVarLong(schema.stores().size() + (schema.fields().isEmpty() ? 0L : 1L));
        if (!schema.fields().isEmpty()) {
            output.writeString(FIELDS_NAME);
            output.writeByte(FIELDS_KIND);
            schema.fields().writeTo(output);
        }
        schema.stores().forEach(definition -> HeaderCodec.writeDefinition(output, definition));
    }

    public static CommitSchema readSchema(ByteReader input) {
        int fingerprint = input.readInt();
        List<String> topics = readList(input, ByteReader::readString);
        SortedMap<String, UUID> topicIds = readMap(input, ByteReader::readUuid);
        SortedMap<String, String> attributes = readMap(input, ByteReader::readString);
        TaggedFields fields = TaggedFields.EMPTY;
        List<StoreDefinition> stores = new ArrayList<>();
        for (int count = input.readCount(); count > 0; count--) {
            String name = input.readString();
            int kind = input.readByte();
            if (kind == FIELDS_KIND) {
                fields = TaggedFields.readFrom(input, "a commit schema");
            } else {
                stores.add(HeaderCodec.readDefinition(name, kind, input));
            }
        }
        return new CommitSchema(fingerprint, topics, topicIds, attributes, fields, List.copyOf(stores));
    }

    private static <T> void writeMap(ByteWriter output, SortedMap<String, T> map, Consumer<T> valueWriter) {
        output.writeVarLong(map.size());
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
