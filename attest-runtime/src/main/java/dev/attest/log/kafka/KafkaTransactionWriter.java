package dev.attest.log.kafka;

import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.marker.MarkerGuard;
import dev.attest.log.kafka.protocol.TransactionalProducer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs the blocking calls of a session's producer on one thread. */
final class KafkaTransactionWriter implements TransactionWriter, Client {
    private final ExecutorService executor = Futures.createExecutor("commit");
    private final Supplier<@Nullable MarkerGuard> guardSource;
    private final Consumer<Client> onClose;

    // Only the executor's thread uses the next three fields.
    private @Nullable TransactionalProducer producer;

    private Map<TopicPartition, Long> previousOffsets = Map.of();
    private long transactionCount;
    private volatile @Nullable Thread thread;

    /** {@code guardSource} returns null while no broker skips markers. */
    KafkaTransactionWriter(Supplier<@Nullable MarkerGuard> guardSource, Consumer<Client> onClose) {
        this.guardSource = guardSource;
        this.onClose = onClose;
    }

    CompletableFuture<TransactionWriter> initialize(Supplier<TransactionalProducer> factory, List<String> topics) {
        return submit(() -> {
            producer = factory.get();
            producer.initialize(topics);
            return this;
        });
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        return Futures.translateFailure(
                "commit a transaction",
                () -> submit(() -> {
                    MarkerGuard guard = guardSource.get();
                    if (guard != null) {
                        guard.waitForMarkers(previousOffsets);
                        if (transactionCount >= MarkerGuard.MAX_TRANSACTIONS_PER_SESSION) {
                            throw new KafkaException("the session has used up its producer epochs, which is routine");
                        }
                    }
                    TransactionalProducer.Offsets offsets =
                            Objects.requireNonNull(producer).commit(outputs, changelogRecords);
                    previousOffsets = offsets.partitionOffsets();
                    transactionCount++;
                    return offsets.changelogOffsets();
                }));
    }

    @Override
    public synchronized void close() {
        if (!executor.isShutdown()) {
            executor.execute(this::closeProducer);
            executor.shutdown();
            Thread current = thread;
            if (current != null) {
                current.interrupt();
            }
            onClose.accept(this);
        }
    }

    private <T> CompletableFuture<T> submit(Callable<T> call) {
        return CompletableFuture.supplyAsync(
                () -> {
                    thread = Thread.currentThread();
                    try {
                        if (executor.isShutdown()) {
                            throw new IllegalStateException("the writer is closed");
                        }
                        return call.call();
                    } catch (Exception | Error e) {
                        close();
                        throw new CompletionException(e);
                    } finally {
                        thread = null;
                    }
                },
                executor);
    }

    private void closeProducer() {
        Thread.interrupted();
        if (producer != null) {
            producer.close();
        }
    }
}
