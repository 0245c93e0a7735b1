package dev.attest.testkit.simulation;

import dev.attest.log.BatchPage;
import dev.attest.log.GapCheck;
import dev.attest.log.LogException;
import dev.attest.log.MarkerCheck;
import dev.attest.log.OutputIndexer;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A transactional producer. It sends each partition's records in batches of random size, then the commit request. */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks forward each outcome to the future that the caller holds.
final class SimulatedWriter implements TransactionWriter {
    /** Epochs run low after 2 to 1,024 commits, so that rotations coincide with faults. */
    private static final int ROTATION_SCALE_COUNT = 10;

    /** Small enough that many transactions need a correction of their output indexes. */
    private static final long MAX_SEARCH_DISTANCE = 32;

    private static final long MARKER_POLL_INTERVAL_MS = 20;

    private final SimulatedCluster cluster;
    private final SimulatedOffsetLog offsetLog;
    private final SimulatedConnection connection;
    private final TransactionalId id;
    private final TransactionId firstTransactionId;
    private final long rotationCommitCount;
    private final Set<Runnable> closeActions;
    private final OutputIndexer indexer = new OutputIndexer(MAX_SEARCH_DISTANCE);
    private final Runnable closeAction = this::close;
    private @Nullable Commit lastCommit;
    private boolean isClosed;

    SimulatedWriter(
            SimulatedCluster cluster,
            SimulatedOffsetLog offsetLog,
            SimulatedConnection connection,
            TransactionalId id,
            TransactionId firstTransactionId,
            Set<Runnable> closeActions) {
        this.cluster = cluster;
        this.offsetLog = offsetLog;
        this.connection = connection;
        this.id = id;
        this.firstTransactionId = firstTransactionId;
        rotationCommitCount = 2L << Math.floorMod(id.getProducerId().hashCode(), ROTATION_SCALE_COUNT);
        this.closeActions = closeActions;
        closeActions.add(closeAction);
    }

    /** Sometimes takes a round trip to the coordinator, which faults can delay without limit. */
    @Override
    public CompletableFuture<?> prepareCommit() {
        return cluster.getScheduler().drawChance(0.2)
                ? connection.call(id.getRoute(), SimulatedConnection.NO_TIMEOUT, () -> true)
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts) {
        if (lastCommit != null && lastCommit.append != null) {
            lastCommit.addRecords(changelogRecords, null);
            return lastCommit.result;
        }
        return startCommit(outputs, changelogRecords, tasks, gapStarts, null);
    }

    @Override
    public CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        CompletableFuture<Boolean> append = new CompletableFuture<>();
        if (lastCommit == null || lastCommit.append == null) {
            return CompletableFuture.anyOf(append, startCommit(List.of(), records, List.of(), Map.of(), append));
        }
        lastCommit.addRecords(records, append);
        return CompletableFuture.anyOf(append, lastCommit.result);
    }

    private CompletableFuture<long[]> startCommit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts,
            @Nullable CompletableFuture<Boolean> append) {
        if ((changelogRecords.isEmpty() && tasks.isEmpty()) || (lastCommit != null && !lastCommit.result.isDone())) {
            throw new IllegalStateException("a commit needs a changelog record, and the outcome of its predecessor");
        }
        if (isClosed || (lastCommit != null && lastCommit.result.isCompletedExceptionally())) {
            return CompletableFuture.failedFuture(new LogException("the writer is closed or has failed", null));
        }
        lastCommit = new Commit(lastCommit == null ? 0 : lastCommit.number + 1, outputs, changelogRecords, tasks);
        lastCommit.append = append;
        // The releases without output indexes have no gap check either.
        lastCommit.gapStarts = cluster.isOmittingOutputIndexes() ? Map.of() : gapStarts;
        lastCommit.start();
        return lastCommit.result;
    }

    @Override
    public long getLastEndOffset(TopicPartition partition) {
        return Objects.requireNonNull(lastCommit).lastOffsets.getOrDefault(partition, -2L) + 1;
    }

    @Override
    public int getLastLeaderEpoch(TopicPartition partition) {
        return Objects.requireNonNull(lastCommit).leaderEpochs.getOrDefault(partition, -1);
    }

    @Override
    public long getProducerId() {
        return firstTransactionId.producerId();
    }

    @Override
    public TransactionId getLastTransactionId() {
        return Objects.requireNonNull(lastCommit).transactionId;
    }

    @Override
    public boolean isNearLastEpoch() {
        boolean isNearLastEpoch = lastCommit != null && lastCommit.number >= rotationCommitCount;
        if (isNearLastEpoch) {
            cluster.getTransactionLog().recordEpochLimit(id.getProducerId());
        }
        return isNearLastEpoch;
    }

    @Override
    public void close() {
        isClosed = true;
        closeActions.remove(closeAction);
        if (lastCommit != null) {
            lastCommit.fail(new LogException("the writer was closed during a commit", null));
        }
    }

    private final class Commit {
        private final CompletableFuture<long[]> result = new CompletableFuture<>();
        private final List<CompletableFuture<?>> requests = new ArrayList<>();
        private final List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        private final List<TaskOutputs> tasks;
        private final long number;
        private int outputCount;
        private int changelogCount;

        /** Completes instead of the commit request, when the records so far are acknowledged. */
        private @Nullable CompletableFuture<Boolean> append;

        private final int coordinatorEpoch = (int) cluster.getTransactionLog().getElectionCount();
        private final Map<TopicPartition, Long> firstOffsets = new LinkedHashMap<>();
        private final Map<TopicPartition, Long> lastOffsets = new LinkedHashMap<>();
        private Map<TopicPartition, GapCheck.Start> gapStarts = Map.of();
        private long[] offsets = new long[0];
        private final Map<TopicPartition, Integer> nextSequences = new LinkedHashMap<>();
        private final Map<TopicPartition, Integer> leaderEpochs = new LinkedHashMap<>();
        private final TransactionId transactionId;
        private int unacknowledgedCount;

        Commit(
                long number,
                Iterable<ProducerRecord<byte[], byte[]>> outputs,
                List<ProducerRecord<byte[], byte[]>> changelog,
                List<TaskOutputs> tasks) {
            this.number = number;
            transactionId =
                    new TransactionId(getProducerId(), Math.toIntExact(firstTransactionId.producerEpoch() + number));
            this.tasks = tasks;
            outputs.forEach(records::add);
            outputCount = records.size();
            changelogCount = changelog.size();
            changelog.forEach(record -> records.add(
                    cluster.isOmittingChangelogHeaders()
                            ? new ProducerRecord<>(record.topic(), record.partition(), record.key(), record.value())
                            : record));
            records.addAll(indexer.createIndexes(listIndexedTasks(), coordinatorEpoch));
        }

        /** Continues a transaction without outputs. The result has the offsets of the last call's records. */
        void addRecords(
                List<ProducerRecord<byte[], byte[]>> changelog, @Nullable CompletableFuture<Boolean> nextAppend) {
            append = nextAppend;
            outputCount = records.size();
            changelogCount = changelog.size();
            records.addAll(changelog);
            if (!result.isDone()) {
                start();
            }
        }

        /** Sends the records that were added since the last call. */
        void start() {
            int firstIndex = offsets.length;
            offsets = Arrays.copyOf(offsets, records.size());
            Arrays.fill(offsets, firstIndex, offsets.length, -1);
            unacknowledgedCount = offsets.length - firstIndex;
            Map<TopicPartition, List<Integer>> indexesByPartition = new LinkedHashMap<>();
            try {
                for (int index = firstIndex; index < records.size(); index++) {
                    TopicPartition partition =
                            cluster.routeRecord(records.get(index)).getName();
                    indexesByPartition
                            .computeIfAbsent(partition, key -> new ArrayList<>())
                            .add(index);
                }
            } catch (LogException failure) {
                fail(failure);
                return;
            }
            indexesByPartition.forEach(this::sendRecords);
        }

        void fail(Throwable failure) {
            if (result.completeExceptionally(failure)) {
                requests.forEach(request -> request.cancel(false));
            }
        }

        private void sendRecords(TopicPartition partition, List<Integer> indexes) {
            Scheduler scheduler = cluster.getScheduler();
            int count = scheduler.drawChance(0.7)
                    ? indexes.size()
                    : 1 + scheduler.getRandom().nextInt(indexes.size());
            List<Integer> batch = indexes.subList(0, count);
            sendRequest(
                    new Route(Route.Kind.PRODUCE, partition),
                    SimulatedLog.DELIVERY_TIMEOUT_MS,
                    () -> appendBatch(partition, batch),
                    () -> {
                        unacknowledgedCount -= count;
                        if (count < indexes.size()) {
                            sendRecords(partition, indexes.subList(count, indexes.size()));
                        } else if (unacknowledgedCount == 0) {
                            sendCommitRequest();
                        }
                    });
        }

        private @Nullable Boolean appendBatch(TopicPartition partition, List<Integer> batch) {
            SimulatedPartition leader = cluster.getPartition(partition);
            SimulatedTransaction transaction = leader.isAvailable() ? id.joinTransaction(transactionId, leader) : null;
            if (transaction == null) {
                return null;
            }
            for (int index : batch) {
                if (offsets[index] < 0) {
                    leader.validateBatch(transactionId, nextSequences.getOrDefault(partition, 0));
                    nextSequences.merge(partition, 1, Integer::sum);
                    offsets[index] = transaction.append(leader, records.get(index));
                    firstOffsets.putIfAbsent(partition, offsets[index]);
                    leaderEpochs.putIfAbsent(partition, leader.getLeaderEpoch());
                    lastOffsets.put(partition, offsets[index]);
                }
            }
            return true;
        }

        private List<TaskOutputs> listIndexedTasks() {
            return cluster.isOmittingOutputIndexes() ? List.of() : tasks;
        }

        private void sendCommitRequest() {
            if (append != null) {
                append.complete(true);
                return;
            }
            if (records.addAll(indexer.createCorrections(listIndexedTasks(), coordinatorEpoch, firstOffsets))) {
                start();
                return;
            }
            continueAfter(
                    GapCheck.checkGaps(
                            this::readBatches,
                            gapStarts,
                            changelog -> Objects.requireNonNull(firstOffsets.get(changelog))),
                    this::publishReceipts);
        }

        private void publishReceipts() {
            var receipts = WriteReceipt.createOffsets(
                    listIndexedTasks(),
                    transactionId,
                    changelog -> Objects.requireNonNull(firstOffsets.get(changelog)),
                    changelog -> Objects.requireNonNull(lastOffsets.get(changelog)));
            if (receipts.isEmpty()) {
                endTransaction();
                return;
            }
            sendRequest(
                    SimulatedLog.GROUP_ROUTE,
                    SimulatedLog.DELIVERY_TIMEOUT_MS,
                    () -> {
                        offsetLog.commitOffsets(receipts);
                        return true;
                    },
                    this::endTransaction);
        }

        private void endTransaction() {
            sendRequest(
                    id.getRoute(),
                    SimulatedConnection.NO_TIMEOUT,
                    () -> id.commit(transactionId) ? true : null,
                    this::confirmCommit);
        }

        private void confirmCommit() {
            CompletableFuture<Void> confirmation =
                    coordinatorEpoch == cluster.getTransactionLog().getElectionCount()
                            ? CompletableFuture.completedFuture(null)
                            : new MarkerCheck(this::readBatches, this::createRetryDelay, transactionId, lastOffsets)
                                    .getResult();
            continueAfter(
                    confirmation,
                    () -> result.complete(Arrays.copyOfRange(offsets, outputCount, outputCount + changelogCount)));
        }

        private CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
            return connection.call(new Route(Route.Kind.ADMIN, partition), SimulatedLog.DELIVERY_TIMEOUT_MS, () -> {
                SimulatedPartition leader = cluster.getPartition(partition);
                return leader.isAvailable() ? leader.readBatches(offset) : null;
            });
        }

        private CompletableFuture<?> createRetryDelay() {
            return new SimulatedCoordinator(cluster, connection, id).createDelay(MARKER_POLL_INTERVAL_MS);
        }

        private void sendRequest(
                Route route, long timeoutMs, SimulatedConnection.Handler<Boolean> handler, Runnable continuation) {
            continueAfter(connection.call(route, timeoutMs, handler), continuation);
        }

        private void continueAfter(CompletableFuture<?> request, Runnable continuation) {
            requests.add(request);
            request.whenComplete((reply, failure) -> {
                if (failure == null) {
                    try {
                        continuation.run();
                    } catch (LogException refusal) {
                        fail(refusal);
                    }
                } else {
                    fail(failure);
                }
            });
        }
    }
}
