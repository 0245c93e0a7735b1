package dev.attest.log.kafka;

import dev.attest.log.OffsetRange;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Combines the offset lookups of one millisecond into two admin calls. Each partition completes by itself. */
final class OffsetLookup {
    private final Admin admin;
    private Set<TopicPartition> pending = new HashSet<>();
    private CompletableFuture<Results> pendingResults = new CompletableFuture<>();

    private record Results(ListOffsetsResult starts, ListOffsetsResult ends) {}

    OffsetLookup(Admin admin) {
        this.admin = admin;
    }

    synchronized CompletableFuture<OffsetRange> getOffsets(TopicPartition partition) {
        if (pending.isEmpty()) {
            pendingResults = CompletableFuture.supplyAsync(
                    this::sendRequests, CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run));
        }
        pending.add(partition);
        // The two lookups are not atomic, so the start can pass an end that was read earlier.
        return pendingResults.thenCompose(results -> Futures.toCompletableFuture(
                        results.starts().partitionResult(partition))
                .thenCombine(
                        Futures.toCompletableFuture(results.ends().partitionResult(partition)),
                        (start, end) -> new OffsetRange(start.offset(), Math.max(start.offset(), end.offset()))));
    }

    private Results sendRequests() {
        Set<TopicPartition> batch;
        synchronized (this) {
            batch = pending;
            pending = new HashSet<>();
        }
        return new Results(listOffsets(batch, OffsetSpec.earliest()), listOffsets(batch, OffsetSpec.latest()));
    }

    private ListOffsetsResult listOffsets(Set<TopicPartition> partitions, OffsetSpec spec) {
        return admin.listOffsets(partitions.stream().collect(Collectors.toMap(Function.identity(), unused -> spec)));
    }
}
