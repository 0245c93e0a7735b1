package dev.attest.execution;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.InputProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A digest of results that does not depend on their order. See {@link dev.attest.api.Handover#reportReplayedResult}.
 *
 * @param decisions the sum of the hashes of each input offset and its decision
 * @param values the sum of the hashes of each input offset and its value
 */
public record ReplayDigest(long count, long decisions, long values) {
    /** The hashes of one result, without its input offset. */
    public record ResultHash(long decision, long value) {
        public static ResultHash fromResult(byte[] decision, byte[] value) {
            return new ResultHash(HASHER.hashBytesToLong(decision), HASHER.hashBytesToLong(value));
        }
    }

    public static final ReplayDigest EMPTY = new ReplayDigest(0, 0, 0);

    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final String ATTRIBUTE_PREFIX = "replayed:";
    private static final String VALUE_PREFIX = "1;";

    /** Returns the digest of the results that the unfinished handover of {@code topic} has suppressed. */
    public static ReplayDigest fromProgress(InputProgress progress, String topic) {
        String value = progress.attributes().getOrDefault(ATTRIBUTE_PREFIX.concat(topic), "");
        return value.startsWith(VALUE_PREFIX) ? parseFields(value.substring(VALUE_PREFIX.length())) : EMPTY;
    }

    void saveAttribute(String topic, Map<String, String> attributes) {
        if (count == 0) {
            attributes.remove(ATTRIBUTE_PREFIX.concat(topic));
        } else {
            attributes.put(ATTRIBUTE_PREFIX + topic, VALUE_PREFIX + formatFields());
        }
    }

    static ReplayDigest parseFields(String text) {
        String[] fields = text.split(";", -1);
        return new ReplayDigest(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
    }

    String formatFields() {
        return count + ";" + decisions + ";" + values;
    }

    public ReplayDigest addResult(long inputOffset, byte[] decision, byte[] value) {
        return addResult(inputOffset, ResultHash.fromResult(decision, value));
    }

    public ReplayDigest addResult(long inputOffset, ResultHash hash) {
        return new ReplayDigest(
                count + 1,
                decisions + HASHER.hashLongLongToLong(inputOffset, hash.decision()),
                values + HASHER.hashLongLongToLong(inputOffset, hash.value()));
    }

    /** Describes how the replayed results of {@code actual} differ from these committed ones, or returns null. */
    public @Nullable String describeDifference(ReplayDigest actual, boolean comparesValues) {
        if (count != actual.count) {
            return "the replay has " + actual.count + " results, but the output has " + count;
        }
        if (decisions != actual.decisions) {
            return "at least one of " + count + " replayed records has another status than its committed result";
        }
        return comparesValues && values != actual.values
                ? "at least one of " + count + " replayed records has another total than its committed result"
                : null;
    }
}
