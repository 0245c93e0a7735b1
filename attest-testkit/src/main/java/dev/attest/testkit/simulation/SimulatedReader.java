package dev.attest.testkit.simulation;

import dev.attest.log.Cursor;
import dev.attest.log.InputGaps;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A {@code read_committed} consumer. Each cursor fetches batches of random size, up to a bounded number ahead. */
@SuppressWarnings("FutureReturnValueIgnored") // The callback of a fetch handles both outcomes.
final class SimulatedReader implements LogReader {
    private static final long LONG_POLL_MS = 200;
    private static final int MAX_BUFFERED_BATCHES = 2;
    private static final int MAX_BATCH_ENTRIES = 500;
    private static final long NEVER = Long.MAX_VALUE;
    private static final String NO_LEADER = "no current leader is known";

    private record Fetched(
            Cursor.@Nullable Batch batch,
            List<ConsumerRecord<byte[], byte[]>> records,
            SimulatedPartition leader,
            long lastStableOffset,
            long highWatermark) {
        Fetched(Cursor.@Nullable Batch batch, SimulatedPartition leader, long offset) {
            this(
                    batch,
                    batch == null
                            ? List.of()
                            : leader.readCommitted(offset, batch.next().offset()),
                    leader,
                    leader.getLastStableOffset(),
                    leader.getOffsets().end());
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedConnection connection;
    private final Set<Runnable> closeActions;
    private final Map<TopicPartition, FetchingCursor> cursors = new LinkedHashMap<>();
    private final Supplier<SimulatedLog.FetchListener> listener;
    private long deferralEndMs = Long.MIN_VALUE;

    SimulatedReader(
            SimulatedCluster cluster,
            SimulatedConnection connection,
            Set<Runnable> closeActions,
            Supplier<SimulatedLog.FetchListener> listener) {
        this.listener = listener;
        this.cluster = cluster;
        this.connection = connection;
        this.closeActions = closeActions;
    }

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        return openGaplessCursor(partition, start, Long.MAX_VALUE, wakeup);
    }

    @Override
    public Cursor openGaplessCursor(
            TopicPartition partition, InputPosition start, long firstRequiredOffset, Runnable wakeup) {
        FetchingCursor cursor = new FetchingCursor(partition, start, firstRequiredOffset, wakeup);
        if (cursors.putIfAbsent(partition, cursor) != null) {
            throw new IllegalStateException("partition " + partition + " already has an open cursor on this reader");
        }
        closeActions.add(cursor.closeAction);
        cursor.startFetch();
        return cursor;
    }

    /** The result completes after the longest round trip, whether or not the responses have arrived. */
    @Override
    public CompletableFuture<?> deferFetches(long delayMs) {
        Scheduler scheduler = cluster.getScheduler();
        CompletableFuture<?> completion = new CompletableFuture<>();
        deferralEndMs = scheduler.getMonotonicMs() + delayMs;
        connection.scheduleInClient(delayMs, () -> cursors.values().forEach(FetchingCursor::startFetch));
        connection.scheduleInClient(delayMs + 2 * connection.getMaxLatencyMs(), () -> completion.complete(null));
        return completion;
    }

    @Override
    public void close() {
        List.copyOf(cursors.values()).forEach(Cursor::close);
    }

    private final class FetchingCursor implements Cursor {
        private final TopicPartition partition;
        private final long firstRequiredOffset;
        private final Runnable wakeup;
        private final Runnable closeAction = this::close;
        private final Queue<Batch> batches = new ArrayDeque<>();
        private InputPosition position;
        private long endOffset = -1;
        private long highWatermark = -1;
        private long unservedSinceMs = NEVER;
        private long pollIntervalMs;
        private long nextPollMs = Long.MIN_VALUE;
        private @Nullable CompletableFuture<Fetched> fetch;
        private @Nullable SimulatedPartition lastLeader;
        private @Nullable LogException failure;
        private boolean isClosed;

        FetchingCursor(TopicPartition partition, InputPosition position, long firstRequiredOffset, Runnable wakeup) {
            this.firstRequiredOffset = firstRequiredOffset;
            this.partition = partition;
            this.position = position;
            this.wakeup = wakeup;
        }

        @Override
        public @Nullable Batch poll() {
            if (isClosed) {
                throw new IllegalStateException("the cursor on " + partition + " is closed");
            }
            Batch batch = batches.poll();
            if (batch == null && failure != null) {
                throw failure;
            }
            startFetch();
            return batch;
        }

        @Override
        public void setPollIntervalMs(long intervalMs) {
            if (intervalMs < pollIntervalMs) {
                nextPollMs = Long.MIN_VALUE;
                startFetch();
            }
            pollIntervalMs = intervalMs;
        }

        /** Makes any later use of the records fail. */
        @Override
        public void recycleBatch(Batch batch) {
            Arrays.fill(batch.records().getArray(), (byte) -1);
        }

        @Override
        public long getEndOffset() {
            return endOffset;
        }

        /** A waiting fetch stands for a series of long polls, each of which would return the high watermark. */
        @Override
        public long getHighWatermark() {
            if (endOffset >= 0 && fetch != null && findObstacle() == null) {
                SimulatedPartition leader = cluster.getPartition(partition);
                if (leader.getLastStableOffset() == endOffset) {
                    highWatermark = leader.getOffsets().end();
                }
            }
            return highWatermark;
        }

        /** The duration counts from the first call that finds the obstacle. */
        @Override
        public @Nullable Stall getStall() {
            String obstacle = fetch == null ? null : findObstacle();
            long nowMs = cluster.getScheduler().getMonotonicMs();
            unservedSinceMs = obstacle == null ? NEVER : Math.min(unservedSinceMs, nowMs);
            return obstacle == null || nowMs - unservedSinceMs < MIN_STALL_MS
                    ? null
                    : new Stall(
                            nowMs - unservedSinceMs,
                            obstacle.equals(NO_LEADER) ? Stall.NO_BROKER : 0,
                            obstacle,
                            /* isThrottled= */ false);
        }

        private @Nullable String findObstacle() {
            if (!connection.isReachable(new Route(Route.Kind.FETCH, partition))) {
                return "no response";
            }
            try {
                return cluster.getPartition(partition).isAvailable() ? null : NO_LEADER;
            } catch (LogException e) {
                return NO_LEADER;
            }
        }

        @Override
        public void close() {
            isClosed = true;
            cursors.remove(partition, this);
            closeActions.remove(closeAction);
            if (fetch != null) {
                fetch.cancel(false);
            }
        }

        private void startFetch() {
            boolean isDeferred = position.offset() == endOffset
                    && cluster.getScheduler().getMonotonicMs() < Math.max(deferralEndMs, nextPollMs);
            if (!isDeferred && !isClosed && fetch == null && failure == null && batches.size() < MAX_BUFFERED_BATCHES) {
                fetch = connection.callAndWait(
                        new Route(Route.Kind.FETCH, partition),
                        this::serveFetch,
                        waiter -> cluster.getPartition(partition).addWaiter(waiter));
                fetch.whenComplete(this::finishFetch);
            }
        }

        private @Nullable Fetched serveFetch() {
            SimulatedPartition leader = cluster.getPartition(partition);
            if (lastLeader != null && !lastLeader.equals(leader)) {
                throw new PositionLostException("Topic " + partition.topic() + " was created again");
            }
            if (!leader.isAvailable()) {
                return null;
            }
            if (position.offset() == EARLIEST) {
                Batch resolved = new Batch(
                        List.of(), new InputPosition(leader.getOffsets().start(), -1));
                return new Fetched(resolved, leader, 0);
            }
            StaleBroker.Leader deposed = cluster.askStaleBroker(broker -> broker.findFetchLeader(partition))
                    .filter(stale -> stale.stableOffset() == position.offset())
                    .orElse(null);
            if (deposed != null) {
                nextPollMs = cluster.getScheduler().getMonotonicMs() + LONG_POLL_MS;
                connection.scheduleInClient(LONG_POLL_MS, this::startFetch);
                return new Fetched(
                        null,
                        List.of(),
                        leader,
                        deposed.stableOffset(),
                        deposed.offsets().end());
            }
            leader.validatePosition(position);
            int entryLimit = 1 + (int) cluster.getScheduler().drawLogUniform(MAX_BATCH_ENTRIES);
            entryLimit = leader.countEntriesBeforeGap(position.offset(), firstRequiredOffset, entryLimit);
            if (entryLimit == 0) {
                throw new PositionLostException(InputGaps.describeGap(partition) + "at offset " + position.offset());
            }
            Batch batch = leader.read(position.offset(), entryLimit);
            return batch == null && endOffset >= 0 ? null : new Fetched(batch, leader, position.offset());
        }

        private void finishFetch(Fetched fetched, @Nullable Throwable error) {
            fetch = null;
            if (isClosed) {
                return;
            }
            if (error != null) {
                failure = (LogException) error;
                wakeup.run();
                return;
            }
            lastLeader = fetched.leader();
            endOffset = fetched.lastStableOffset();
            highWatermark = fetched.highWatermark();
            unservedSinceMs = NEVER;
            Batch batch = fetched.batch();
            if (batch != null) {
                listener.get()
                        .onFetch(
                                fetched.leader(),
                                new OffsetRange(
                                        Math.max(0, position.offset()),
                                        batch.next().offset()),
                                batch.next().leaderEpoch(),
                                fetched.records());
                batches.add(batch);
                position = batch.next();
            }
            if (batch != null && pollIntervalMs > 0) {
                nextPollMs = cluster.getScheduler().getMonotonicMs() + pollIntervalMs;
                connection.scheduleInClient(pollIntervalMs, this::startFetch);
            }
            wakeup.run();
            startFetch();
        }
    }
}
