package dev.attest.log.kafka.marker;

import dev.attest.log.kafka.protocol.CoordinatorPool;
import dev.attest.log.kafka.protocol.RequestLoop;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/**
 * When a coordinator of Kafka 4.3 or later ends a transaction while one of its partitions has no leader, it writes no
 * marker there. The records stay undecided until the same producer's next marker, which can have the other outcome.
 * Three rules make this a delay only:
 *
 * <ol>
 *   <li>A session begins a transaction only after the markers of its previous one are replicated ({@link
 *       MarkerWait}). No marker ever covers two transactions.
 *   <li>A fence aborts instead of initializing the ID again ({@code SessionFencer}), so the coordinator keeps the
 *       outcome of the session's last transaction ({@link TransactionOutcome}).
 *   <li>Any worker writes a missing marker with that outcome ({@link MarkerRepair}).
 * </ol>
 *
 * <p>Thread-safe.
 */
public final class MarkerGuard implements AutoCloseable {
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
            List<TopicPartition> partitions,
            Predicate<String> isSession,
            ThreadFactory threads) {
        this.loop = loop;
        repairThread = threads.newThread(new MarkerRepair(loop, coordinators, partitions, isSession));
        repairThread.start();
    }

    /** Returns the wait for one session. */
    public MarkerWait createWait() {
        return new MarkerWait(loop);
    }

    @Override
    public void close() {
        repairThread.interrupt();
    }
}
