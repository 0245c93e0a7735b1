package dev.attest.log.kafka;

import dev.attest.log.Cursor;
import dev.attest.log.Futures;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.kafka.fetch.FetchQueues;
import dev.attest.log.kafka.fetch.Fetcher;
import dev.attest.log.kafka.fetch.LeaderChecks;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Fetcher} on its own thread. */
final class KafkaLogReader implements LogReader, Client {
    /** Young collections copy the queued input, and a busy thread can leave a cursor unpolled for most of a second. */
    private static final FetchQueues.Limits INPUT_LIMITS = new FetchQueues.Limits(8 << 20, Duration.ofSeconds(1));

    private static final FetchQueues.Limits OTHER_LIMITS = new FetchQueues.Limits(24 << 20, Duration.ofMillis(200));

    private final FetchQueues queues;
    private final LeaderChecks leaderChecks;
    private final Consumer<Client> onClose;
    private volatile @Nullable Fetcher activeFetcher;
    private volatile boolean isClosed;

    KafkaLogReader(Purpose purpose, ClientSettings settings, LeaderChecks leaderChecks, Consumer<Client> onClose) {
        this.leaderChecks = leaderChecks;
        this.onClose = onClose;
        queues = new FetchQueues(
                purpose == Purpose.INPUT ? INPUT_LIMITS : OTHER_LIMITS, System::nanoTime, this::wakeFetcher);
        settings.createThread("fetch-" + purpose.name().toLowerCase(Locale.ROOT), () -> runFetcher(purpose, settings))
                .start();
    }

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        return queues.openCursor(partition, start, wakeup);
    }

    @Override
    public Cursor openGaplessCursor(
            TopicPartition partition, InputPosition start, long firstRequiredOffset, Runnable wakeup) {
        return queues.openCursor(partition, start, firstRequiredOffset, wakeup);
    }

    @Override
    public void setMinFetchIntervalMs(int intervalMs) {
        Fetcher fetcher = activeFetcher;
        if (fetcher != null) {
            fetcher.setMinIntervalMs(intervalMs);
        }
    }

    @Override
    public CompletableFuture<?> deferFetches(long delayMs) {
        Fetcher fetcher = activeFetcher;
        return fetcher == null ? CompletableFuture.completedFuture(null) : fetcher.deferFetches(delayMs);
    }

    @Override
    public void deliverWakeups() {
        queues.deliverWakeups();
    }

    @Override
    public void close() {
        isClosed = true;
        wakeFetcher();
        onClose.accept(this);
    }

    private void wakeFetcher() {
        Fetcher fetcher = activeFetcher;
        if (fetcher != null) {
            fetcher.wakeUp();
        }
    }

    /** After an exception, the next run continues each cursor at its position. */
    private void runFetcher(Purpose purpose, ClientSettings settings) throws InterruptedException {
        if (!isClosed) {
            try (Fetcher fetcher = createFetcher(purpose, settings)) {
                if (purpose == Purpose.INPUT) {
                    queues.useInputLimits(fetcher.getMaxPartitionBytes());
                }
                activeFetcher = fetcher;
                while (!isClosed) {
                    fetcher.runStep();
                }
            } catch (Error e) {
                queues.failAll(Futures.createFailure("fetch", e));
                throw e;
            } finally {
                activeFetcher = null;
            }
        }
        queues.failAll(new LogException("The reader is closed", null));
    }

    /** The cause of a failure can be a wrong setting, so it is reported to the open cursors. */
    private Fetcher createFetcher(Purpose purpose, ClientSettings settings) {
        try {
            return new Fetcher(settings.createConsumerConfig(purpose), queues, leaderChecks);
        } catch (RuntimeException e) {
            queues.failOpenCursors(Futures.createFailure("fetch", e));
            throw e;
        }
    }
}
