package dev.attest.watermark;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Appends a message when it changes, one at a time. It repeats the message for readers that have missed it. */
final class MessagePublisher<T extends Record> {
    static final long REPEAT_INTERVAL_MS = 1_000;

    private final MessageType<T> type;
    private final Log log;
    private final Scheduling scheduling;
    private CompletableFuture<?> append = CompletableFuture.completedFuture(null);
    private @Nullable T sentMessage;
    private long sentMs = Long.MIN_VALUE / 2;
    private long createdMs = Long.MIN_VALUE / 2;
    private boolean mayHaveChanged;

    MessagePublisher(MessageType<T> type, Log log, Scheduling scheduling) {
        this.type = type;
        this.log = log;
        this.scheduling = scheduling;
    }

    void markChanged() {
        mayHaveChanged = true;
    }

    /** Appends at most once in {@code minIntervalMs}, and calls {@code createMessage} at most four times as often. */
    void publishIfDue(TopicPartition partition, long minIntervalMs, Supplier<T> createMessage) {
        long nowMs = scheduling.getNowMs();
        boolean isRepeatDue = append.isCompletedExceptionally() || nowMs - sentMs >= REPEAT_INTERVAL_MS;
        if (!(mayHaveChanged || isRepeatDue)
                || !append.isDone()
                || !scheduling.hasReached(Math.max(sentMs + minIntervalMs, createdMs + minIntervalMs / 4))) {
            return;
        }
        mayHaveChanged = false;
        createdMs = nowMs;
        T message = createMessage.get();
        if (isRepeatDue || !message.equals(sentMessage)) {
            sentMessage = message;
            sentMs = nowMs;
            append = scheduling.watch(type.appendMessage(log, partition, message));
        }
    }
}
