package dev.attest.recovery;

import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Describes the records of {@link ResultFormat#auxiliaryInput}. A record with a key is a marker, which opens or closes an
 * import.
 *
 * @param handoverTest whether a value advances the handover of the main input
 * @param takeoverParser gives, by input partition, the end offset of each handover that a value of a task makes final
 * @param rowsTest whether a value changes the state
 * @param totalsTest whether a value changes what later results report
 * @param idReader passes each key and ID that a value marks as seen to the consumer
 * @param openingReader returns the offset and the unique key of the last processed opening marker or null, given values by
 *     store name and key
 */
public record ImportFormat(
        Predicate<byte[]> handoverTest,
        BiFunction<byte[], Integer, Map<Integer, Long>> takeoverParser,
        Predicate<byte[]> rowsTest,
        Predicate<byte[]> totalsTest,
        BiConsumer<byte[], BiConsumer<byte[], byte[]>> idReader,
        Function<BiFunction<String, byte[], byte @Nullable []>, Map.@Nullable Entry<Long, byte[]>> openingReader,
        ResultEncoder resultEncoder) {
    /** Returns the value that changes the state as the input of a result has. */
    public interface ResultEncoder {
        /** {@code input} is the value of the result's input record, or null if that is missing. */
        byte[] encodeResult(byte @Nullable [] key, byte[] result, byte @Nullable [] input);
    }
}
