package dev.attest.migration;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.log.OffsetRange;
import dev.attest.store.InputPosition;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Binds a snapshot's position to one history of the input, by the last committed record below it. A topic keeps its ID if
 * Kafka returns to an earlier state, and producers then fill the same offsets with other records.
 */
final class InputFingerprint {
    /** The input has no record below the position, or its retention has deleted them. */
    static final String UNKNOWN = "";

    /** The input has lost the records below the position. */
    static final String LOST = "lost";

    private InputFingerprint() {}

    /** Returns {@code <offset>:<hash>}, {@link #UNKNOWN} or {@link #LOST}. Thread-safe. */
    static String computeFingerprint(TopicView input, int partition, InputPosition position) {
        OffsetRange range = input.fetchRange(partition);
        if (position.offset() > range.end()) {
            return LOST;
        }
        return input.findLastRecord(partition, range.start(), position.offset())
                .map(record ->
                        position.leaderEpoch() >= 0 && record.leaderEpoch().orElse(-1) > position.leaderEpoch()
                                ? LOST
                                : formatFingerprint(record))
                .orElse(UNKNOWN);
    }

    /** Returns whether the input shows another history below {@code position} than the snapshot reflects. */
    static boolean hasDiverged(TopicView input, SnapshotPosition position) {
        String expected =
                position.content() == null ? UNKNOWN : position.content().inputFingerprint();
        if (expected.equals(UNKNOWN) || expected.equals(LOST)) {
            return expected.equals(LOST);
        }
        String actual = computeFingerprint(input, position.partition(), new InputPosition(position.nextOffset(), -1));
        return !actual.equals(UNKNOWN) && !actual.equals(expected);
    }

    /** Returns the part of {@code fingerprint} that a copy of the record at another offset shares. */
    static Optional<String> findHash(String fingerprint) {
        int index = fingerprint.indexOf(':');
        return index < 0 ? Optional.empty() : Optional.of(fingerprint.substring(index + 1));
    }

    static String formatFingerprint(ConsumerRecord<byte[], byte[]> record) {
        return record.offset() + ":" + computeHash(record);
    }

    static String computeHash(ConsumerRecord<byte[], byte[]> record) {
        HashStream64 hash = Hashing.xxh3_64()
                .hashStream()
                .putLong(record.timestamp())
                .putByteArray(Objects.requireNonNullElse(record.key(), new byte[0]))
                .putByteArray(Objects.requireNonNullElse(record.value(), new byte[0]));
        return Long.toHexString(hash.getAsLong());
    }
}
