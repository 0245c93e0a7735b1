package dev.attest.log.kafka.marker;

import dev.attest.log.fence.DurableState;
import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.fence.TransactionCoordinator.Description;
import dev.attest.log.kafka.protocol.CoordinatorPool;
import dev.attest.log.kafka.protocol.OpenTransactionLookup;
import dev.attest.log.kafka.protocol.OpenTransactionLookup.OpenTransaction;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.TransactionResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds transactions that are open on a partition but finished at their coordinator, and writes their markers. */
final class MarkerRepair implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerRepair.class);
    private static final long MIN_OPEN_TIME_MS = 1_000;
    static final RequestLoop.Policy POLICY =
            new RequestLoop.Policy(/* connectionIndex= */ 7, /* timeoutMs= */ 3_000, /* isRepeatable= */ true);

    /** Every worker scans every partition, so a larger application scans less often. */
    private static final long SCAN_INTERVAL_MS_PER_PARTITION = 10;

    private final RequestLoop loop;
    private final CoordinatorPool coordinators;
    private final List<TopicPartition> partitions;
    private final Predicate<String> isSession;

    MarkerRepair(
            RequestLoop loop,
            CoordinatorPool coordinators,
            List<TopicPartition> partitions,
            Predicate<String> isSession) {
        this.loop = loop;
        this.coordinators = coordinators;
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
                    } catch (ExecutionException | RuntimeException e) {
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

    private void repairMarker(OpenTransaction transaction) throws ExecutionException, InterruptedException {
        for (String id : findSessions(transaction.producerId())) {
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
                MarkerWriter.writeMarker(
                                loop, transaction, TransactionResult.forId(outcome == TransactionOutcome.COMMITTED))
                        .get();
                LOG.warn("Wrote the marker that the coordinator skipped: {} is {}", transaction, outcome);
            }
        }
    }

    /** Omits the brokers that cannot list their transactions now. */
    private Set<String> findSessions(long producerId) throws ExecutionException, InterruptedException {
        MetadataResponse metadata = loop.call(
                        Route.ANY_BROKER,
                        POLICY,
                        new MetadataRequest.Builder(List.of(), /* allowAutoTopicCreation= */ false),
                        MetadataResponse.class::cast)
                .get();
        var request = new ListTransactionsRequest.Builder(
                new ListTransactionsRequestData().setProducerIdFilters(List.of(producerId)));
        var listings = metadata.brokers().stream()
                .map(broker -> loop.call(
                                connections -> broker,
                                POLICY,
                                request,
                                response -> ((ListTransactionsResponse) response)
                                        .data()
                                        .transactionStates())
                        .exceptionally(error -> {
                            LOG.warn("Cannot list the transactions of broker {}: {}", broker.id(), error.toString());
                            return List.of();
                        }))
                .toList();
        Set<String> ids = new TreeSet<>();
        for (var listing : listings) {
            listing.get().forEach(state -> ids.add(state.transactionalId()));
        }
        ids.removeIf(isSession.negate());
        return ids;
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

    private Set<OpenTransaction> retainOpen(Set<OpenTransaction> transactions) throws InterruptedException {
        Set<OpenTransaction> open = listOpenTransactions(
                transactions.stream().map(OpenTransaction::partition).collect(Collectors.toSet()));
        open.retainAll(transactions);
        return open;
    }

    /** Omits the partitions that cannot be described now. */
    private Set<OpenTransaction> listOpenTransactions(Collection<TopicPartition> selected) throws InterruptedException {
        Set<OpenTransaction> open = new HashSet<>();
        Map<TopicPartition, CompletableFuture<List<OpenTransaction>>> lookups = new HashMap<>();
        selected.forEach(partition -> lookups.put(
                partition, loop.call(new Route.Leader(partition), POLICY, OpenTransactionLookup.INSTANCE, partition)));
        Set<String> deniedTopics = new TreeSet<>();
        for (var lookup : lookups.entrySet()) {
            try {
                open.addAll(lookup.getValue().get());
            } catch (ExecutionException e) {
                if (e.getCause() instanceof AuthorizationException) {
                    deniedTopics.add(lookup.getKey().topic());
                }
            }
        }
        if (!deniedTopics.isEmpty()) {
            LOG.warn("Finding skipped markers needs the ACL Read on topics {}", deniedTopics);
        }
        return open;
    }
}
