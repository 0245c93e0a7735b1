package dev.attest.log.kafka.marker;

import dev.attest.log.fence.DurableState;
import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.fence.TransactionCoordinator.Description;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.CoordinatorPool;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeProducersResult;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest.TxnMarkerEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds transactions that are open on a partition but finished at their coordinator, and writes their markers. */
final class MarkerRepair implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerRepair.class);
    private static final long MIN_OPEN_TIME_MS = 1_000;
    private static final int DESCRIBE_TIMEOUT_MS = 3_000;

    /** The admin client's own timeouts use the wall clock. */
    private static final long ADMIN_TIMEOUT_MS = 30_000;

    /** Every worker scans every partition, so a larger application scans less often. */
    private static final long SCAN_INTERVAL_MS_PER_PARTITION = 10;

    private record OpenTransaction(
            TopicPartition partition, long startOffset, long producerId, int producerEpoch, int coordinatorEpoch) {}

    private final Admin admin;
    private final CoordinatorPool coordinators;
    private final AdminClientConfig config;
    private final List<TopicPartition> partitions;
    private final Predicate<String> isSession;

    MarkerRepair(
            Admin admin,
            CoordinatorPool coordinators,
            AdminClientConfig config,
            List<TopicPartition> partitions,
            Predicate<String> isSession) {
        this.admin = admin;
        this.coordinators = coordinators;
        this.config = config;
        this.partitions = partitions;
        this.isSession = isSession;
    }

    /** Scans until the thread is interrupted. */
    @Override
    public void run() {
        try {
            while (true) {
                Set<OpenTransaction> open = listOpenTransactions(partitions);
                Thread.sleep(MIN_OPEN_TIME_MS);
                for (OpenTransaction transaction : retainOpen(open)) {
                    try {
                        repairMarker(transaction);
                    } catch (ExecutionException | IOException | TimeoutException | RuntimeException e) {
                        LOG.warn(
                                "Cannot check or write the marker of {}; retrying later: {}",
                                transaction,
                                e.toString());
                    }
                }
                Thread.sleep(SCAN_INTERVAL_MS_PER_PARTITION * partitions.size());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void repairMarker(OpenTransaction transaction)
            throws ExecutionException, InterruptedException, IOException, TimeoutException {
        ListTransactionsOptions filter =
                new ListTransactionsOptions().filterProducerIds(List.of(transaction.producerId()));
        for (TransactionListing listing :
                admin.listTransactions(filter).all().get(ADMIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
            String id = listing.transactionalId();
            if (!isSession.test(id)) {
                continue;
            }
            Description session = coordinators
                    .runOperation(id, MarkerRepair::findDurableEnd)
                    .get()
                    .orElse(null);
            if (session == null) {
                continue;
            }
            TransactionOutcome outcome = session.producerId() == transaction.producerId()
                    ? TransactionOutcome.inferOutcome(transaction.producerEpoch(), session.state(), session.epoch())
                    : TransactionOutcome.UNKNOWN;
            if (outcome == TransactionOutcome.PENDING
                    || retainOpen(Set.of(transaction)).isEmpty()) {
                continue;
            }
            if (outcome == TransactionOutcome.UNKNOWN) {
                LOG.error(
                        "{} has no marker, and the coordinator no longer knows its outcome ({}). Readers of the partition are blocked. Aborting it loses records if it was committed.",
                        transaction,
                        session);
            } else {
                writeMarker(transaction, outcome);
            }
        }
    }

    /** Gives the session's state if its last transaction has ended there durably. A marker cannot be withdrawn. */
    static CompletableFuture<Optional<Description>> findDurableEnd(TransactionCoordinator coordinator) {
        return coordinator
                .describeTransaction()
                .thenCompose(session -> TransactionOutcome.isPending(session.state())
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : DurableState.confirmState(coordinator, session)
                                .thenApply(isDurable -> isDurable ? Optional.of(session) : Optional.empty()));
    }

    /**
     * The marker has the transaction's own epoch, so the leader rejects it once the session has written a later
     * transaction. Until then, writing it twice is harmless.
     */
    private void writeMarker(OpenTransaction transaction, TransactionOutcome outcome)
            throws ExecutionException, InterruptedException, IOException, TimeoutException {
        TopicPartition partition = transaction.partition();
        Node leader = Objects.requireNonNull(admin.describeTopics(List.of(partition.topic()))
                        .allTopicNames()
                        .get(ADMIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .get(partition.topic()))
                .partitions()
                .get(partition.partition())
                .leader();
        TxnMarkerEntry marker = new TxnMarkerEntry(
                transaction.producerId(),
                (short) transaction.producerEpoch(),
                transaction.coordinatorEpoch(),
                TransactionResult.forId(outcome == TransactionOutcome.COMMITTED),
                List.of(partition),
                /* transactionVersion= */ (short) 0);
        try (BrokerConnections connections = new BrokerConnections(config, BrokerConnections.MAX_CONNECT_TIMEOUT_MS)) {
            for (Errors error : connections
                    .call(leader == null ? -1 : leader.id(), new WriteTxnMarkersRequest.Builder(List.of(marker)))
                    .errorCounts()
                    .keySet()) {
                if (error == Errors.CLUSTER_AUTHORIZATION_FAILED) {
                    throw error.exception("Writing a marker needs the ACL Alter on the cluster");
                }
                error.maybeThrow();
            }
        }
        LOG.warn("Wrote the marker that the coordinator skipped: {} is {}", transaction, outcome);
    }

    private Set<OpenTransaction> retainOpen(Set<OpenTransaction> transactions) throws InterruptedException {
        Set<OpenTransaction> open = listOpenTransactions(
                transactions.stream().map(OpenTransaction::partition).collect(Collectors.toSet()));
        open.retainAll(transactions);
        return open;
    }

    /** Omits the partitions that cannot be described now. */
    private Set<OpenTransaction> listOpenTransactions(Collection<TopicPartition> selected) throws InterruptedException {
        Set<OpenTransaction> open = new HashSet<>();
        DescribeProducersResult result =
                admin.describeProducers(selected, new DescribeProducersOptions().timeoutMs(DESCRIBE_TIMEOUT_MS));
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ADMIN_TIMEOUT_MS);
        Set<String> deniedTopics = new TreeSet<>();
        for (TopicPartition partition : selected) {
            try {
                for (ProducerState producer : result.partitionResult(partition)
                        .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                        .activeProducers()) {
                    producer.currentTransactionStartOffset()
                            .ifPresent(startOffset -> open.add(new OpenTransaction(
                                    partition,
                                    startOffset,
                                    producer.producerId(),
                                    producer.producerEpoch(),
                                    producer.coordinatorEpoch().orElse(0))));
                }
            } catch (ExecutionException | TimeoutException e) {
                if (e.getCause() instanceof AuthorizationException) {
                    deniedTopics.add(partition.topic());
                }
            }
        }
        if (!deniedTopics.isEmpty()) {
            LOG.warn("Finding skipped markers needs the ACL Read on topics {}", deniedTopics);
        }
        return open;
    }
}
