package dev.attest.log;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Owns the rule that a session's ID names all its transactional producers, so that a claim and a fence cover each of
 * them. An ID that ends in {@code a77e57}, the producer count and 0 has that many, which differ in the last digit. Any
 * other ID is its session's only producer.
 */
public final class SessionIds {
    private static final long SUFFIX_MASK = 0xffffffffL;
    private static final long TAG = 0xa77e5700L;
    private static final long TAG_MASK = 0xffffff00L;
    private static final int DIGIT_BITS = 4;
    private static final long DIGIT_MASK = 0xf;

    private SessionIds() {}

    /** Returns an ID with 96 bits of {@code randomId} that names {@code producerCount} producers, at most 15. */
    public static UUID createSessionId(UUID randomId, int producerCount) {
        long suffix = TAG | ((long) producerCount << DIGIT_BITS);
        return new UUID(
                randomId.getMostSignificantBits(), (randomId.getLeastSignificantBits() & ~SUFFIX_MASK) | suffix);
    }

    /** Returns the IDs of the session's producers. The first is {@code sessionId}. */
    public static List<UUID> listProducerIds(UUID sessionId) {
        long lowBits = sessionId.getLeastSignificantBits();
        return IntStream.range(0, (lowBits & DIGIT_MASK) == 0 ? getProducerCount(lowBits) : 1)
                .mapToObj(index -> new UUID(sessionId.getMostSignificantBits(), lowBits + index))
                .toList();
    }

    /** Returns the session whose producers include {@code producerId}. */
    public static UUID getSessionId(UUID producerId) {
        long lowBits = producerId.getLeastSignificantBits();
        return (lowBits & DIGIT_MASK) < getProducerCount(lowBits)
                ? new UUID(producerId.getMostSignificantBits(), lowBits & ~DIGIT_MASK)
                : producerId;
    }

    /** Runs {@code fence} for all producers of the session in parallel, and succeeds only if each does. */
    public static CompletableFuture<Void> fenceProducers(UUID sessionId, Function<UUID, CompletableFuture<?>> fence) {
        return CompletableFuture.allOf(
                listProducerIds(sessionId).stream().map(fence).toArray(CompletableFuture<?>[]::new));
    }

    private static int getProducerCount(long lowBits) {
        return (lowBits & TAG_MASK) == TAG ? (int) Math.max(1, (lowBits >> DIGIT_BITS) & DIGIT_MASK) : 1;
    }
}
