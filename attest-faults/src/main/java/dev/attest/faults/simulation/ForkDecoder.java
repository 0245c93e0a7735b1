package dev.attest.faults.simulation;

import dev.attest.store.CommitHeader;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.error.MissingSchemaException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Decodes the commits of a changelog that can fork, so that a commit can use the schema of any earlier one. */
final class ForkDecoder {
    private final Map<Integer, List<CommitHeader>> headers = new HashMap<>();
    private final Map<Integer, List<ConsumerRecord<byte[], byte[]>>> pendingParts = new HashMap<>();
    private final Map<Integer, CommitRecordDecoder> decoders = new HashMap<>();

    /** Returns the commit that {@code part} completes, or null. */
    CommitRecordDecoder.@Nullable Decoded addPart(ConsumerRecord<byte[], byte[]> part) {
        List<CommitHeader> earlier = headers.computeIfAbsent(part.partition(), key -> new ArrayList<>());
        var parts = pendingParts.computeIfAbsent(part.partition(), key -> new ArrayList<>());
        CommitRecordDecoder decoder = decoders.computeIfAbsent(part.partition(), key -> new CommitRecordDecoder());
        parts.add(part);
        CommitRecordDecoder.Decoded decoded = null;
        for (int index = earlier.size(); ; index--) {
            try {
                for (var next : index == earlier.size() ? List.of(part) : parts) {
                    decoded = decoder.addPart(next.offset(), next.value());
                }
                break;
            } catch (MissingSchemaException e) {
                if (index == 0) {
                    throw e;
                }
                decoder.useSchemaOf(earlier.get(index - 1));
            }
        }
        if (decoded != null) {
            parts.clear();
            earlier.add(decoded.record().getHeader());
        }
        return decoded;
    }
}
