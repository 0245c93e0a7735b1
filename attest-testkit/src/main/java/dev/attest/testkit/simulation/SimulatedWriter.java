package dev.attest.testkit.simulation;

import dev.attest.log.LogException;
import dev.attest.log.TransactionWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A transactional producer. It sends each partition's records in batches of random size, then the commit request. */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks forward each outcome to the future that the caller holds.
final class SimulatedWriter implements TransactionWriter {
    /** Epochs run low after 2 to 1,024 commits, so that rotations coincide with faults. */
    private static final int ROTATION_SCALE_COUNT = 10;

    private final SimulatedCluster cluster;
    private final SimulatedConnection connection;
    private final TransactionalId id;
    private final int epoch;
    private final long rotationCommitCount;
    private final Set<Runnable> closeActions;
    private final Runnable closeAction = this::close;
    private @Nullable Commit lastCommit;
    private boolean isClosed;

    SimulatedWriter(
            SimulatedCluster cluster,
            SimulatedConnection connection,
            TransactionalId id,
            int epoch,
            Set<Runnable> closeActions) {
        this.cluster = cluster;
        this.connection = connection;
        this.id = id;
        this.epoch = epoch;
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
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        if (changelogRecords.isEmpty() || (lastCommit != null && !lastCommit.result.isDone())) {
            throw new IllegalStateException("a commit needs a changelog record, and the outcome of its predecessor");
        }
        if (isClosed || (lastCommit != null && lastCommit.result.isCompletedExceptionally())) {
            return CompletableFuture.failedFuture(new LogException("the writer is closed or has failed", null));
        }
        lastCommit = new Commit(lastCommit == null ? 0 : lastCommit.number + 1, outputs, changelogRecords);
        lastCommit.start();
        return lastCommit.result;
    }

    @Override
    public long getLastEndOffset(TopicPartition partition) {
        return Objects.requireNonNull(lastCommit).endOffsets.getOrDefault(partition, -1L);
    }

    @Override
    public boolean isNearLastEpoch() {
        return lastCommit != null && lastCommit.number >= rotationCommitCount;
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
        private final List<ProducerRecord<byte[], byte[]>> records;
        private final long number;
        private final int outputCount;
        private final long[] offsets;
        private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
        private int unacknowledgedCount;

        Commit(
                long number,
                Iterable<ProducerRecord<byte[], byte[]>> outputs,
                List<ProducerRecord<byte[], byte[]>> changelog) {
            this.number = number;
            this.records = Stream.concat(StreamSupport.stream(outputs.spliterator(), false), changelog.stream())
                    .toList();
            this.outputCount = records.size() - changelog.size();
            this.offsets = new long[records.size()];
            this.unacknowledgedCount = records.size();
            Arrays.fill(offsets, -1);
        }

        void start() {
            Map<TopicPartition, List<Integer>> indexesByPartition = new LinkedHashMap<>();
            try {
                for (int index = 0; index < records.size(); index++) {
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
            SimulatedTransaction transaction = leader.isAvailable() ? id.joinTransaction(epoch, number) : null;
            if (transaction == null) {
                return null;
            }
            for (int index : batch) {
                if (offsets[index] < 0) {
                    offsets[index] = transaction.append(leader, records.get(index));
                    endOffsets.put(partition, offsets[index] + 1);
                }
            }
            return true;
        }

        private void sendCommitRequest() {
            sendRequest(
                    id.getRoute(),
                    SimulatedConnection.NO_TIMEOUT,
                    () -> id.commit(epoch, number) ? true : null,
                    () -> result.complete(Arrays.copyOfRange(offsets, outputCount, offsets.length)));
        }

        private void sendRequest(
                Route route, long timeoutMs, SimulatedConnection.Handler<Boolean> handler, Runnable continuation) {
            CompletableFuture<Boolean> request = connection.call(route, timeoutMs, handler);
            requests.add(request);
            request.whenComplete((reply, failure) -> {
                if (failure == null) {
                    continuation.run();
                } else {
                    fail(failure);
                }
            });
        }
    }
}
