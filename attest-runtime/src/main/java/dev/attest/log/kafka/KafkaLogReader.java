package dev.attest.log.kafka;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.log.kafka.FetchQueues.Change;
import dev.attest.log.kafka.FetchQueues.Demand;
import dev.attest.log.kafka.FetchQueues.QueueCursor;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/** One thread that moves batches from a consumer without a group into {@link FetchQueues}. */
final class KafkaLogReader implements LogReader, Client {
    /**
     * Queued input records are many small objects that each young collection copies, and a busy thread can leave a
     * cursor unpolled for some hundred milliseconds (journal/throughput.md).
     */
    private static final FetchQueues.Limits INPUT_LIMITS =
            new FetchQueues.Limits(256 << 10, 2 << 20, Duration.ofSeconds(1));

    private static final FetchQueues.Limits OTHER_LIMITS =
            new FetchQueues.Limits(3 << 20, 24 << 20, Duration.ofMillis(200));
    private static final Duration LONG_POLL = Duration.ofSeconds(10);
    private static final Duration SHORT_POLL = Duration.ofMillis(50);

    private final FetchQueues queues;
    private final Consumer<Client> onClose;
    private final Thread thread;
    private volatile @Nullable KafkaConsumer<byte[], byte[]> activeConsumer;
    private volatile boolean isClosed;

    // Only the fetch thread uses the fields below.
    private final BoundedDeserializer keys = new BoundedDeserializer();
    private final BoundedDeserializer values = new BoundedDeserializer();
    private final Map<TopicPartition, QueueCursor> assigned = new HashMap<>();

    /** The time of assignment of each cursor without an end offset, oldest first. */
    private final Map<QueueCursor, Long> awaitingEndOffset = new LinkedHashMap<>();

    KafkaLogReader(Purpose purpose, ClientSettings settings, Consumer<Client> onClose) {
        this.onClose = onClose;
        queues = new FetchQueues(
                purpose == Purpose.INPUT ? INPUT_LIMITS : OTHER_LIMITS, System::nanoTime, this::wakeFetcher);
        thread = Futures.createThread(
                "fetch-" + purpose.name().toLowerCase(Locale.ROOT),
                () -> runFetchLoop(settings.createConsumerSettings(purpose)));
        thread.start();
    }

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        return queues.openCursor(partition, start, wakeup);
    }

    @Override
    public void close() {
        isClosed = true;
        wakeFetcher();
        onClose.accept(this);
    }

    private void wakeFetcher() {
        if (!Thread.currentThread().equals(thread)) {
            KafkaConsumer<byte[], byte[]> consumer = activeConsumer;
            if (consumer != null) {
                consumer.wakeup();
            }
            LockSupport.unpark(thread);
        }
    }

    private void runFetchLoop(Map<String, Object> settings) {
        KafkaConsumer<byte[], byte[]> consumer = null;
        try {
            consumer = new KafkaConsumer<>(settings, keys, values);
            activeConsumer = consumer;
            while (!isClosed) {
                boolean hasCapacity = queues.hasCapacity();
                applyChanges(consumer, queues.takeChanges());
                if (hasCapacity && !assigned.isEmpty()) {
                    fetchBatches(consumer);
                } else {
                    LockSupport.parkNanos((hasCapacity ? LONG_POLL : SHORT_POLL).toNanos());
                }
            }
            queues.failAll(new LogException("The reader is closed", null));
        } catch (RuntimeException | Error e) {
            queues.failAll(Futures.createFailure("fetch", e));
        } finally {
            activeConsumer = null;
            if (consumer != null) {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        }
    }

    private void applyChanges(KafkaConsumer<byte[], byte[]> consumer, List<Change> changes) {
        // Unassigning first discards what the consumer has buffered for a partition that starts again.
        boolean hasRemoved = false;
        for (Change change : changes) {
            if (change.demand() == Demand.UNASSIGN || change.seekPosition() != null) {
                hasRemoved |= assigned.remove(change.cursor().partition, change.cursor());
                awaitingEndOffset.remove(change.cursor());
            }
        }
        if (hasRemoved) {
            consumer.assign(assigned.keySet());
        }
        List<Change> starts =
                changes.stream().filter(change -> change.seekPosition() != null).toList();
        if (!starts.isEmpty()) {
            starts.forEach(start -> assigned.put(start.cursor().partition, start.cursor()));
            consumer.assign(assigned.keySet());
        }
        for (Change change : changes) {
            Set<TopicPartition> partition = Set.of(change.cursor().partition);
            InputPosition start = change.seekPosition();
            if (start != null) {
                seek(consumer, change.cursor(), start);
            } else if (change.demand() == Demand.PAUSE) {
                consumer.pause(partition);
            } else if (change.demand() == Demand.FETCH) {
                consumer.resume(partition);
            }
        }
    }

    private void seek(KafkaConsumer<byte[], byte[]> consumer, QueueCursor cursor, InputPosition start) {
        if (start.offset() == EARLIEST) {
            consumer.seekToBeginning(Set.of(cursor.partition));
        } else {
            Optional<Integer> leaderEpoch = Optional.of(start.leaderEpoch()).filter(epoch -> epoch >= 0);
            consumer.seek(cursor.partition, new OffsetAndMetadata(start.offset(), leaderEpoch, ""));
        }
        awaitingEndOffset.put(cursor, System.nanoTime());
    }

    private void fetchBatches(KafkaConsumer<byte[], byte[]> consumer) {
        keys.startPoll();
        values.startPoll();
        try {
            ConsumerRecords<byte[], byte[]> records =
                    consumer.poll(awaitingEndOffset.isEmpty() ? LONG_POLL : SHORT_POLL);
            // Nothing in this loop can throw WakeupException, which would lose the remaining batches.
            records.nextOffsets().forEach((partition, next) -> {
                QueueCursor cursor = Objects.requireNonNull(assigned.get(partition));
                consumer.currentLag(partition).ifPresent(lag -> cursor.setEndOffset(next.offset() + lag));
                awaitingEndOffset.remove(cursor);
                cursor.add(new Cursor.Batch(
                        records.records(partition),
                        new InputPosition(next.offset(), next.leaderEpoch().orElse(-1))));
            });
            readIdleEndOffsets(consumer);
        } catch (WakeupException e) {
            // The loop applies the change that caused it.
        } catch (OffsetOutOfRangeException e) {
            e.offsetOutOfRangePartitions().forEach((partition, offset) -> {
                // The consumer can report the position of a cursor that was closed meanwhile.
                QueueCursor cursor = assigned.get(partition);
                if (cursor != null && cursor.isFetching(offset)) {
                    cursor.fail(new PositionLostException(
                            "Offset " + offset + " of " + partition + " is not in the log: " + e.getMessage()));
                }
            });
        } catch (KafkaException e) {
            failAffectedCursors(e);
        }
    }

    /** A fetch without records is invisible to the caller of {@code poll}, but it sets the lag. */
    private void readIdleEndOffsets(KafkaConsumer<byte[], byte[]> consumer) {
        long nowNanos = System.nanoTime();
        awaitingEndOffset.entrySet().removeIf(entry -> {
            QueueCursor cursor = entry.getKey();
            // Before the first fetch, currentLag would send a request of its own for each partition.
            OptionalLong lag = nowNanos - entry.getValue() < SHORT_POLL.toNanos()
                    ? OptionalLong.empty()
                    : consumer.currentLag(cursor.partition);
            if (lag.isEmpty()) {
                return false;
            }
            long position;
            try {
                position = consumer.position(cursor.partition, Duration.ZERO);
            } catch (TimeoutException e) {
                return false;
            }
            cursor.setEndOffset(position + lag.getAsLong());
            if (cursor.isFetching(EARLIEST)) {
                cursor.add(new Cursor.Batch(List.of(), new InputPosition(position, -1)));
            } else {
                cursor.wakeCaller();
            }
            return true;
        });
    }

    /** The consumer names a corrupt batch's partition in the message only. */
    private void failAffectedCursors(KafkaException error) {
        List<String> words = List.of(Futures.describeError(error).split("[\\s=,]|\\. "));
        List<QueueCursor> named = assigned.values().stream()
                .filter(cursor -> error instanceof TopicAuthorizationException denied
                        ? denied.unauthorizedTopics().contains(cursor.partition.topic())
                        : words.contains(cursor.partition.toString()))
                .toList();
        if (named.isEmpty() && error instanceof TopicAuthorizationException) {
            return;
        }
        for (QueueCursor cursor : named.isEmpty() ? assigned.values() : named) {
            cursor.fail(Futures.createFailure("read " + cursor.partition, error));
        }
    }
}
