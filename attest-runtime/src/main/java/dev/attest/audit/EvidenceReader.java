package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs the requests of one audit, and repeats those that fail. Its futures complete inside {@link #poll}, so a check is
 * confined to the polling thread, and ends when nobody polls.
 */
public final class EvidenceReader {
    private static final long IDLE_DELAY_MS = 10;
    static final int MIN_PAGE_BYTES = 16 << 10;

    /** For a scan up to the end of a partition, which discards nothing of a page. */
    static final int TAIL_PAGE_BYTES = 256 << 10;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private record Wait(BooleanSupplier condition, CompletableFuture<Void> result) {}

    private final Log log;
    private final Scheduling scheduling;
    private List<Wait> waits = new ArrayList<>();
    private long lastProgressMs;
    private String lastRequest = "start";

    public EvidenceReader(Log log, Scheduling scheduling) {
        this.log = log;
        this.scheduling = scheduling;
        lastProgressMs = scheduling.getNowMs();
    }

    /** Advances all checks, and returns whether {@code result} is complete. Throws the exception with which it has failed. */
    public boolean poll(CompletableFuture<?> result) {
        boolean hasChanged = true;
        while (hasChanged && !waits.isEmpty()) {
            List<Wait> polled = waits;
            waits = new ArrayList<>();
            hasChanged = polled.removeIf(EvidenceReader::pollWait) || !waits.isEmpty();
            waits.addAll(0, polled);
        }
        try {
            var unused = result.getNow(null);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return result.isDone();
    }

    private static boolean pollWait(Wait wait) {
        try {
            if (wait.condition().getAsBoolean()) {
                wait.result().complete(null);
            }
        } catch (RuntimeException e) {
            wait.result().completeExceptionally(e);
        }
        return wait.result().isDone();
    }

    /** Runs {@code check} for a command. It times out only without progress. */
    public static <T> T runCheck(
            Log log, BlockingScheduling scheduling, Function<EvidenceReader, CompletableFuture<T>> check) {
        EvidenceReader reader = new EvidenceReader(log, scheduling);
        CompletableFuture<T> result = check.apply(reader);
        reader.waitWhileAdvancing(scheduling, () -> reader.poll(result));
        return result.join();
    }

    /** Blocks until {@code isDone}, which polls this reader, is true. It times out only without progress. */
    public void waitWhileAdvancing(BlockingScheduling blocking, BooleanSupplier isDone) {
        while (!isDone.getAsBoolean()) {
            long progressMs = lastProgressMs;
            blocking.waitUntil(describeWait(), () -> isDone.getAsBoolean() || lastProgressMs > progressMs);
        }
    }

    /** Returns when a scan last advanced. */
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    public String describeWait() {
        return "the audit, whose last request was to " + lastRequest;
    }

    long getNowMs() {
        return scheduling.getNowMs();
    }

    CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
        Wait wait = new Wait(condition, new CompletableFuture<>());
        waits.add(wait);
        return wait.result();
    }

    CompletableFuture<Void> waitUntilMs(long deadlineMs) {
        return waitUntil(() -> scheduling.hasReached(deadlineMs));
    }

    /** Gives the result of a call that is not repeated, or nothing if it fails. */
    <T> CompletableFuture<Optional<T>> waitForAttempt(CompletableFuture<T> call) {
        return waitUntil(scheduling.watch(call)::isDone)
                .thenApply(done -> call.isCompletedExceptionally() ? Optional.empty() : Optional.of(call.join()));
    }

    <T> CompletableFuture<T> sendRequest(String description, Function<Log, CompletableFuture<T>> call) {
        lastRequest = description;
        Request<T> request = new Request<>(description, scheduling, () -> call.apply(log));
        return waitUntil(request::poll).thenApply(done -> request.getResult());
    }

    CompletableFuture<Long> findEndOffset(TopicPartition partition) {
        return sendRequest("find the end of " + partition, source -> source.getHighWatermark(partition));
    }

    CompletableFuture<Boolean> isSessionProducer(long producerId, List<Long> knownProducerIds) {
        return knownProducerIds.contains(producerId)
                ? completedFuture(true)
                : sendRequest("identify producer ID " + producerId, source -> source.isSessionProducer(producerId));
    }

    /** Like {@link #isSessionProducer}, but also true for a producer ID that Kafka has forgotten. */
    CompletableFuture<Boolean> mayBeSessionProducer(long producerId, List<Long> knownProducerIds) {
        return isSessionProducer(producerId, knownProducerIds)
                .thenCompose(isSession -> isSession
                        ? completedFuture(true)
                        : sendRequest(
                                "identify producer ID " + producerId,
                                source -> source.isForgottenProducer(producerId)));
    }

    /** Gives whether the ACLs keep {@link #mayBeSessionProducer} from telling a forgotten producer from another application's. */
    CompletableFuture<Boolean> areProducersHidden() {
        return sendRequest("check the access to other transactional IDs", Log::mayDescribeAllTransactionalIds)
                .thenApply(mayDescribe -> !mayDescribe);
    }

    static <T> CompletableFuture<Void> runAll(Collection<T> inputs, Function<T, CompletableFuture<?>> check) {
        return CompletableFuture.allOf(inputs.stream().map(check).toArray(CompletableFuture<?>[]::new));
    }

    /** Runs {@code step} until it gives false, with a constant stack depth. */
    CompletableFuture<Void> repeatWhile(Supplier<CompletableFuture<Boolean>> step) {
        AtomicReference<CompletableFuture<Boolean>> current = new AtomicReference<>(completedFuture(true));
        return waitUntil(() -> {
            CompletableFuture<Boolean> result = Objects.requireNonNull(current.get());
            while (result.getNow(false)) {
                result = step.get();
            }
            current.set(result);
            return result.isDone();
        });
    }

    /** Receives the pages of a {@link #scanPages scan}. */
    interface PageVisitor {
        /** Returns the next offset to read, or -1. {@code page} was read at {@code offset}. */
        long visitPage(long offset, BatchPage page);
    }

    /** Reads growing pages from {@code startOffset} on. At the end of the partition it waits for more. */
    CompletableFuture<Void> scanPages(TopicPartition partition, long startOffset, PageVisitor visitor) {
        return scanPages(partition, startOffset, MIN_PAGE_BYTES, visitor);
    }

    CompletableFuture<Void> scanPages(
            TopicPartition partition, long startOffset, int firstPageBytes, PageVisitor visitor) {
        AtomicLong position = new AtomicLong(startOffset);
        AtomicInteger pageBytes = new AtomicInteger(firstPageBytes);
        return repeatWhile(() -> {
            long offset = position.get();
            if (offset < 0) {
                return completedFuture(false);
            }
            int maxBytes = pageBytes.getAndUpdate(bytes -> Math.min(4 * bytes, MAX_PAGE_BYTES));
            return sendRequest(
                            "read " + partition + " at offset " + offset,
                            source -> source.readBatches(partition, offset, maxBytes))
                    .thenCompose(page -> {
                        position.set(visitor.visitPage(offset, page));
                        lastProgressMs = page.nextOffset() > offset ? getNowMs() : lastProgressMs;
                        return waitUntilMs(getNowMs() + (position.get() == offset ? IDLE_DELAY_MS : 0));
                    })
                    .thenApply(done -> true);
        });
    }
}
