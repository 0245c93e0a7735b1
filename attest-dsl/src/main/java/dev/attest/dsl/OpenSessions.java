package dev.attest.dsl;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/**
 * The open sessions of one key.
 *
 * @param timerMs the key's only timer, which is not after the first session's closing
 * @param sessions in the order of their times
 */
record OpenSessions<A>(long timerMs, List<Session<A>> sessions) {
    /** The times are those of its first and last records. */
    record Session<A>(long firstMs, long lastMs, A aggregate) {}

    private static final int SESSION_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    static <A> Serde<OpenSessions<A>> createSerde(Serde<A> aggregateSerde) {
        var serializer = aggregateSerde.serializer();
        var deserializer = aggregateSerde.deserializer();
        return Serdes.serdeFrom(
                (topic, open) -> {
                    List<byte[]> aggregates = new ArrayList<>(open.sessions().size());
                    int byteCount = Long.BYTES;
                    for (Session<A> session : open.sessions()) {
                        byte[] bytes = serializer.serialize(topic, session.aggregate());
                        // The serializer can reuse its array.
                        aggregates.add(Objects.requireNonNull(bytes, "a serialized aggregate is null")
                                .clone());
                        byteCount += SESSION_HEADER_BYTES + bytes.length;
                    }
                    ByteBuffer output = ByteBuffer.allocate(byteCount).putLong(open.timerMs());
                    for (int index = 0; index < aggregates.size(); index++) {
                        Session<A> session = open.sessions().get(index);
                        output.putLong(session.firstMs())
                                .putLong(session.lastMs())
                                .putInt(aggregates.get(index).length)
                                .put(aggregates.get(index));
                    }
                    return output.array();
                },
                (topic, bytes) -> {
                    ByteBuffer input = ByteBuffer.wrap(bytes);
                    OpenSessions<A> open = new OpenSessions<>(input.getLong(), new ArrayList<>());
                    while (input.hasRemaining()) {
                        long firstMs = input.getLong();
                        long lastMs = input.getLong();
                        byte[] aggregate = new byte[input.getInt()];
                        input.get(aggregate);
                        open.sessions().add(new Session<>(firstMs, lastMs, deserializer.deserialize(topic, aggregate)));
                    }
                    return open;
                });
    }
}
