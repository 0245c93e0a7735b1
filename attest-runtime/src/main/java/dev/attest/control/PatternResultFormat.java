package dev.attest.control;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Results that have their input's key, and a value that matches {@code pattern}.
 *
 * @param pattern has the groups {@code partition} and {@code offset}, and the optional group {@code id}
 * @param idParser gives that ID of an input's value, or null
 * @param takeoverParser implements {@link #parseTakeoverOffsets}
 * @param startOffsets those of a takeover by partition, or null. The old system's results are those of earlier records, and those
 *     outside transactions
 */
public record PatternResultFormat(
        Pattern pattern,
        Function<byte[], @Nullable String> idParser,
        BiFunction<byte[], Integer, Map<Integer, Long>> takeoverParser,
        @Nullable IntToLongFunction startOffsets)
        implements ResultFormat {
    @Override
    public @Nullable Origin parseOrigin(ConsumerRecord<byte[], byte[]> result) {
        Matcher fields = matchResult(result);
        return fields == null
                ? null
                : new Origin(Integer.parseInt(fields.group("partition")), Long.parseLong(fields.group("offset")));
    }

    /** For a result without an ID, the timestamp is compared instead. */
    @Override
    public boolean isResultOf(ConsumerRecord<byte[], byte[]> result, ConsumerRecord<byte[], byte[]> input) {
        Matcher fields = matchResult(result);
        if (fields == null || !Arrays.equals(result.key(), input.key())) {
            return false;
        }
        String id = fields.group("id");
        return id == null
                ? result.timestamp() == input.timestamp()
                : input.value() != null && id.equals(idParser.apply(input.value()));
    }

    @Override
    public Map<Integer, Long> parseTakeoverOffsets(byte[] value, int task) {
        return takeoverParser.apply(value, task);
    }

    @Override
    public OptionalLong findTakeoverOffset(int partition) {
        return startOffsets == null ? OptionalLong.empty() : OptionalLong.of(startOffsets.applyAsLong(partition));
    }

    private @Nullable Matcher matchResult(ConsumerRecord<byte[], byte[]> result) {
        if (result.value() == null) {
            return null;
        }
        Matcher fields = pattern.matcher(new String(result.value(), StandardCharsets.UTF_8));
        return fields.matches() ? fields : null;
    }
}
