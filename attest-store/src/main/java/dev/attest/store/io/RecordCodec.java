package dev.attest.store.io;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Encodes a Java record, whose declaration is the schema: its length, and then its components in order. A reader skips
 * components that a later release has appended, and an appended {@link Optional} is empty in an earlier release's bytes. Integers are zigzag varints, an enum constant is its name, and a string, a byte array, a
 * {@link List}, a {@link SortedMap} or an {@link Optional} follows its size. A value of a sealed type follows the simple
 * name of its record. No component may be null.
 */
public final class RecordCodec<T extends Record> {
    private record Codec(BiConsumer<ByteWriter, Object> writer, Function<ByteReader, Object> reader) {}

    private static final Map<Type, Codec> SCALAR_CODECS = Map.of(
            long.class,
            new Codec((output, value) -> output.writeSignedVarLong((long) value), ByteReader::readSignedVarLong),
            int.class,
            new Codec((output, value) -> output.writeSignedVarLong((int) value), input ->
                    (int) input.readSignedVarLong()),
            boolean.class,
            new Codec(
                    (output, value) -> output.writeByte((boolean) value ? 1 : 0),
                    input -> input.readVarIntAtMost(1) == 1),
            String.class,
            new Codec((output, value) -> output.writeString((String) value), ByteReader::readString),
            byte[].class,
            new Codec((output, value) -> output.writeSizedBytes((byte[]) value), ByteReader::readSizedBytes),
            UUID.class,
            new Codec((output, value) -> output.writeUuid((UUID) value), ByteReader::readUuid));

    private final Class<T> type;
    private final Codec codec;

    /** Throws {@link IllegalArgumentException} if a component of {@code type} has an unsupported type. */
    public RecordCodec(Class<T> type) {
        this.type = type;
        codec = createCodec(type);
    }

    public byte[] encode(T value) {
        ByteWriter output = new ByteWriter(64);
        codec.writer().accept(output, value);
        return output.toByteArray();
    }

    /**
     * Decodes all of {@code bytes}.
     *
     * @throws CorruptionException if they are malformed
     * @throws UnsupportedFormatException if they name an unknown enum constant
     */
    public T decode(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        T value = type.cast(codec.reader().apply(input));
        input.requireEnd();
        return value;
    }

    private static Codec createCodec(Type type) {
        Codec scalar = SCALAR_CODECS.get(
                type instanceof Class<?> boxed
                        ? MethodType.methodType(boxed).unwrap().returnType()
                        : type);
        if (scalar != null) {
            return scalar;
        } else if (type instanceof Class<?> declared && declared.isEnum()) {
            return createEnumCodec(declared);
        } else if (type instanceof Class<?> declared && declared.isRecord()) {
            return createRecordCodec(declared);
        } else if (type instanceof Class<?> declared && declared.isSealed()) {
            return createSealedCodec(declared);
        } else if (type instanceof ParameterizedType generic) {
            Codec first = createCodec(generic.getActualTypeArguments()[0]);
            if (generic.getRawType().equals(List.class)) {
                return createListCodec(first, value -> (List<?>) value, list -> list);
            } else if (generic.getRawType().equals(Optional.class)) {
                return createListCodec(
                        first,
                        value -> ((Optional<?>) value).stream().toList(),
                        list -> list.stream().findFirst());
            } else if (generic.getRawType().equals(SortedMap.class)) {
                return createMapCodec(first, createCodec(generic.getActualTypeArguments()[1]));
            }
        }
        throw new IllegalArgumentException("RecordCodec does not support the type " + type.getTypeName());
    }

    private static Codec createEnumCodec(Class<?> type) {
        return new Codec((output, value) -> output.writeString(((Enum<?>) value).name()), input -> {
            String name = input.readString();
            return Stream.of(type.getEnumConstants())
                    .filter(constant -> ((Enum<?>) constant).name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new UnsupportedFormatException(
                            type.getSimpleName() + " has no constant " + name + " in this release"));
        });
    }

    private static Codec createSealedCodec(Class<?> type) {
        Map<String, Codec> codecs = Stream.of(type.getPermittedSubclasses())
                .collect(Collectors.toMap(Class::getSimpleName, RecordCodec::createCodec));
        Function<String, Codec> selector = name -> Optional.ofNullable(codecs.get(name))
                .orElseThrow(() -> new UnsupportedFormatException(
                        type.getSimpleName() + " has no subtype " + name + " in this release"));
        return new Codec(
                (output, value) -> {
                    String name = value.getClass().getSimpleName();
                    output.writeString(name);
                    selector.apply(name).writer().accept(output, value);
                },
                input -> selector.apply(input.readString()).reader().apply(input));
    }

    private static Codec createListCodec(
            Codec element, Function<Object, Collection<?>> toElements, Function<List<Object>, Object> fromElements) {
        return new Codec(
                (output, value) -> {
                    Collection<?> elements = toElements.apply(value);
                    output.writeVarLong(elements.size());
                    elements.forEach(each -> element.writer().accept(output, each));
                },
                input -> fromElements.apply(
                        Stream.generate(() -> element.reader().apply(input))
                                .limit(input.readCount())
                                .toList()));
    }

    private static Codec createMapCodec(Codec key, Codec value) {
        Codec entryCodec = new Codec(
                (output, entry) -> {
                    key.writer().accept(output, ((Map.Entry<?, ?>) entry).getKey());
                    value.writer().accept(output, ((Map.Entry<?, ?>) entry).getValue());
                },
                input -> Map.entry(key.reader().apply(input), value.reader().apply(input)));
        return createListCodec(entryCodec, map -> ((Map<?, ?>) map).entrySet(), entries -> {
            SortedMap<Object, Object> map = new TreeMap<>();
            entries.forEach(entry -> map.put(((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue()));
            return Collections.unmodifiableSortedMap(map);
        });
    }

    private static Codec createRecordCodec(Class<?> type) {
        List<RecordComponent> components = List.of(type.getRecordComponents());
        List<Codec> codecs = components.stream()
                .map(component -> createCodec(component.getGenericType()))
                .toList();
        List<Method> accessors =
                components.stream().map(RecordComponent::getAccessor).toList();
        accessors.forEach(accessor -> accessor.setAccessible(true));
        Constructor<?> constructor = invoke(() -> type.getDeclaredConstructor(
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new)));
        constructor.setAccessible(true);
        return new Codec(
                (output, value) -> {
                    ByteWriter body = new ByteWriter(32);
                    for (int index = 0; index < codecs.size(); index++) {
                        Method accessor = accessors.get(index);
                        codecs.get(index).writer().accept(body, invoke(() -> accessor.invoke(value)));
                    }
                    output.writeSizedBytes(body.toByteArray());
                },
                input -> {
                    ByteReader body = input.readSizedSlice();
                    Object[] values = IntStream.range(0, codecs.size())
                            .mapToObj(index -> body.getRemaining() == 0
                                            && components.get(index).getType().equals(Optional.class)
                                    ? Optional.empty()
                                    : codecs.get(index).reader().apply(body))
                            .toArray();
                    return invoke(() -> constructor.newInstance(values));
                });
    }

    private interface ReflectiveCall<R> {
        R call() throws ReflectiveOperationException;
    }

    private static <R> R invoke(ReflectiveCall<R> call) {
        try {
            return call.call();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access or construct a record", e);
        }
    }
}
