package dev.attest.faults.chaos;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Continuous input from an idempotent and a transactional producer. */
final class RecordedLoad implements AutoCloseable {
    private static final int BATCH_INTERVAL_MS = 50;
    private static final int RESEND_BATCH_SIZE = 5_000;

    private final List<RecordingProducer> producers;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> senders = new ArrayList<>();
    private final AtomicLong nextIndex = new AtomicLong();
    private volatile boolean isStopping;

    /** Each producer waits for one batch before it sends the next, so the rate is at most {@code eventsPerSecond}. */
    RecordedLoad(String bootstrapServers, String topic, Workload workload, int eventsPerSecond) {
        PaymentSource source = new PaymentSource(workload);
        producers = List.of(
                new RecordingProducer(bootstrapServers, topic, source, null),
                new RecordingProducer(bootstrapServers, topic, source, new SplittableRandom(workload.seed())));
        int batchSize = eventsPerSecond * BATCH_INTERVAL_MS / 1000 / producers.size();
        for (RecordingProducer producer : producers) {
            senders.add(executor.submit(() -> {
                while (!isStopping) {
                    long dueMs = System.currentTimeMillis() + BATCH_INTERVAL_MS;
                    producer.sendBatch(nextIndex.getAndAdd(batchSize), batchSize);
                    Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
                }
                return null;
            }));
        }
    }

    /** Stops, sends every event once more, which exposes any missing or aborted ID in the state, and returns all sends. */
    List<Send> stopAndResend() throws InterruptedException, ExecutionException {
        isStopping = true;
        for (Future<?> sender : senders) {
            sender.get();
        }
        for (long index = 0; index < nextIndex.get(); index += RESEND_BATCH_SIZE) {
            producers.get(0).sendBatch(index, (int) Math.min(RESEND_BATCH_SIZE, nextIndex.get() - index));
        }
        return producers.stream()
                .flatMap(producer -> producer.getSends().stream())
                .toList();
    }

    @Override
    public void close() {
        isStopping = true;
        executor.shutdownNow();
        producers.forEach(RecordingProducer::close);
    }
}
