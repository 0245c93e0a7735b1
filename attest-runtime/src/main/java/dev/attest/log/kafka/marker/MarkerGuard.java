package dev.attest.log.kafka.marker;

import dev.attest.log.kafka.protocol.CoordinatorPool;
import dev.attest.log.kafka.protocol.OffsetLookup;
import dev.attest.log.kafka.protocol.RequestLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * When a coordinator of Kafka 4.3 or later ends a transaction while one of its partitions has no leader, it writes no
 * marker there. The records stay undecided until the same producer's next marker, which can have the other outcome.
 * Three rules make this a delay only:
 *
 * <ol>
 *   <li>A session begins a transaction only after the markers of its previous one are replicated ({@link
 *       #waitForMarkers}). No marker ever covers two transactions.
 *   <li>A fence aborts instead of initializing the ID again ({@code SessionFencer}), so the coordinator keeps the
 *       outcome of the session's last transaction ({@link TransactionOutcome}).
 *   <li>Any worker writes a missing marker with that outcome ({@link MarkerRepair}).
 * </ol>
 *
 * <p>Thread-safe.
 */
public final class MarkerGuard implements AutoCloseable {
    /** At epoch 32,767 the coordinator replaces the producer ID and forgets the old one, so a session ends before. */
    public static final int MAX_TRANSACTIONS_PER_SESSION = 32_000;

    private static final long MAX_POLL_INTERVAL_MS = 100;

    private final RequestLoop loop;
    private final Thread repairThread;

    /**
     * Starts to repair {@code partitions} in the background.
     *
     * @param isSession selects the transactional IDs that follow the rules
     */
    public MarkerGuard(
            RequestLoop loop,
            CoordinatorPool coordinators,
            Map<String, Object> adminSettings,
            List<TopicPartition> partitions,
            Predicate<String> isSession,
            ThreadFactory threads) {
        this.loop = loop;
        repairThread = threads.newThread(() -> {
            Admin admin = Admin.create(adminSettings);
            try {
                new MarkerRepair(admin, coordinators, new AdminClientConfig(adminSettings), partitions, isSession)
                        .run();
            } finally {
                Thread.interrupted();
                admin.close(Duration.ZERO);
            }
        });
        repairThread.start();
    }

    /**
     * Blocks, without a time limit, until the last stable offset of each partition is above {@code offsets}, which
     * has one offset of the transaction for each partition that it wrote.
     */
    public void waitForMarkers(Map<TopicPartition, Long> offsets) throws ExecutionException, InterruptedException {
        Set<TopicPartition> undecided = new HashSet<>(offsets.keySet());
        for (long delayMs = 0; !undecided.isEmpty(); delayMs = Math.min(2 * delayMs + 1, MAX_POLL_INTERVAL_MS)) {
            Thread.sleep(delayMs);
            Map<TopicPartition, Future<Long>> stableOffsets = new HashMap<>();
            undecided.forEach(
                    partition -> stableOffsets.put(partition, OffsetLookup.LAST_STABLE.getOffset(loop, partition)));
            try {
                for (Map.Entry<TopicPartition, Future<Long>> stable : stableOffsets.entrySet()) {
                    if (stable.getValue().get() > Objects.requireNonNull(offsets.get(stable.getKey()))) {
                        undecided.remove(stable.getKey());
                    }
                }
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException)) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() {
        repairThread.interrupt();
    }
}
