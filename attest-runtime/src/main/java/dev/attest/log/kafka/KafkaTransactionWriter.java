package dev.attest.log.kafka;

import dev.attest.log.TransactionWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Runs the blocking calls of a session's producer on one thread. */
final class KafkaTransactionWriter implements TransactionWriter, Client {
    private final ExecutorService executor = Futures.createExecutor("commit");
    private final Consumer<Client> onClose;

    /** Only the executor's thread uses it. */
    private @Nullable TransactionalProducer producer;

    private volatile @Nullable Thread thread;

    KafkaTransactionWriter(Consumer<Client> onClose) {
        this.onClose = onClose;
    }

    CompletableFuture<TransactionWriter> initialise(Supplier<TransactionalProducer> factory, List<String> topics) {
        return submit(() -> {
            producer = factory.get();
            producer.initialise(topics);
            return this;
        });
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        return Futures.translate(
                "commit a transaction",
                () -> submit(() -> Objects.requireNonNull(producer).commit(outputs, changelogRecords)));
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
