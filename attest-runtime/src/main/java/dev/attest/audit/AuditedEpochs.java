package dev.attest.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * The leader epochs up to which a task is audited. Each commit and each checkpoint has them, so an acquisition that finds
 * the same ones needs no other evidence.
 *
 * @param outputHash a hash of the topic IDs and leader epochs of the partitions that the task can write
 */
public record AuditedEpochs(int changelogEpoch, int outputHash) {
    /** For the commit of an operator, after which the next acquisition audits everything. */
    public static final AuditedEpochs NONE = new AuditedEpochs(-1, 0);

    private static final String HEADER_KEY = "a";
    private static final RecordCodec<AuditedEpochs> CODEC = new RecordCodec<>(AuditedEpochs.class);

    /** Returns the header of a commit's last part, from feature level 4 on. It ends with room for {@link #setOutputCount}. */
    public Header encodeHeader() {
        byte[] fields = CODEC.encode(this);
        return new RecordHeader(HEADER_KEY, Arrays.copyOf(fields, fields.length + Integer.BYTES));
    }

    /** States in that header, if {@code headers} have it, how many partitions the commit's output indexes name. */
    public static void setOutputCount(Headers headers, int partitionCount) {
        Header header = headers.lastHeader(HEADER_KEY);
        if (header != null) {
            byte[] value = header.value().clone();
            ByteBuffer.wrap(value).putInt(value.length - Integer.BYTES, partitionCount);
            headers.remove(HEADER_KEY).add(HEADER_KEY, value);
        }
    }

    /** Returns the argument of {@link #setOutputCount}, or 0. */
    static int decodeOutputCount(Headers headers) {
        Header header = headers.lastHeader(HEADER_KEY);
        return header == null || header.value() == null || header.value().length < Integer.BYTES
                ? 0
                : ByteBuffer.wrap(header.value()).getInt(header.value().length - Integer.BYTES);
    }

    static @Nullable AuditedEpochs decodeHeader(Headers headers) {
        Header header = headers.lastHeader(HEADER_KEY);
        try {
            return header == null || header.value() == null
                    ? null
                    : CODEC.decode(Arrays.copyOf(header.value(), Math.max(0, header.value().length - Integer.BYTES)));
        } catch (CorruptionException e) {
            return NONE;
        }
    }

    /** Returns one partition's term of the sum {@code outputHash}. */
    static int hashEpoch(UUID topicId, int partition, int leaderEpoch) {
        return Hashing.xxh3_64()
                .hashStream()
                .putUUID(topicId)
                .putInt(partition)
                .putInt(leaderEpoch)
                .getAsInt();
    }
}
