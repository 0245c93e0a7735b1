package dev.attest.log.kafka.marker;

import dev.attest.log.TransactionId;
import dev.attest.log.fence.TransactionCoordinator.Description;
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
 *   <li>A session begins a transaction only after the markers of its previous one are replicated ({@code
 *       MarkerWait}). No marker ever covers two transactions.
 *   <li>A fence aborts instead of initializing the ID again ({@code SessionFencer}), so the coordinator keeps the
 *       outcome of the session's last transaction ({@link TransactionOutcome}).
 *   <li>Any worker writes a missing marker with that outcome ({@link MarkerRepair}).
 * </ol>
 *
 * <p>Thread-safe.
 */
public final class MarkerGuard implements AutoCloseable {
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
        repairThread = threads.newThread(new MarkerRepair(loop, coordinators, partitions, isSession));
        repairThread.start();
    }

    /** Returns whether the completed {@code session} still shows the outcome of {@code transaction}. */
    public static boolean canRepair(TransactionId transaction, Description session) {
        return TransactionOutcome.inferOutcome(transaction.producerEpoch(), session.state(), session.epoch())
                != TransactionOutcome.UNKNOWN;
    }

    @Override
    public void close() {
        repairThread.interrupt();
    }
}
