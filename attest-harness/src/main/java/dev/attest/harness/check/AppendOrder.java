package dev.attest.harness.check;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the order of each merchant's results between the input partitions of one task. Only the brokers' append times show that
 * order: a record with a producer's timestamp can have arrived at any later time.
 */
final class AppendOrder {
    /** Covers the brokers' clocks, and the replication that precedes a record's visibility. */
    private static final Duration TOLERANCE = Duration.ofMinutes(5);

    private record Append(int partition, long offset, long timeMs) {}

    /** The input with the latest append time that has its result, by merchant. */
    private final Map<ByteBuffer, Append> latestAppends = new HashMap<>();

    /** Takes the inputs in the order of their results. Describes the input that has overtaken {@code input}, if there is one. */
    Optional<String> addInput(PaymentModel.Input input) {
        byte[] key = input.key();
        if (key == null) {
            return Optional.empty();
        }
        Append latest = latestAppends.merge(
                ByteBuffer.wrap(key),
                new Append(input.partition(), input.offset(), input.timestamp()),
                (earlier, later) -> later.timeMs() >= earlier.timeMs() ? later : earlier);
        long leadMs = latest.timeMs() - input.timestamp();
        return latest.partition() != input.partition() && leadMs > TOLERANCE.toMillis()
                ? Optional.of("the result follows that of offset " + latest.offset() + " of partition "
                        + latest.partition() + ", which was appended " + leadMs + " ms later")
                : Optional.empty();
    }
}
