package dev.attest.store.commit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitSchema;
import dev.attest.store.InputProgress;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Encodes a {@link CommitSchema}: its fingerprint (4), and the lists of topics, topic IDs, attributes and stores. */
public final class SchemaCodec {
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
                && schema.attributes().equals(progress.attributes());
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
        output.writeVarLong(schema.stores().size());
        schema.stores().forEach(definition -> HeaderCodec.writeDefinition(output, definition));
    }

    public static CommitSchema readSchema(ByteReader input) {
        return new CommitSchema(
                input.readInt(),
                readList(input, ByteReader::readString),
                readMap(input, ByteReader::readUuid),
                readMap(input, ByteReader::readString),
                readList(input, HeaderCodec::readDefinition));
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
