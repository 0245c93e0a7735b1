package dev.attest.commit;

import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transactional producers that one session ID names. Two are used in turn, so that one commits while the
 * coordinator completes the other's transaction. A third is a spare ({@code journal/commit-cycle.md}).
 */
final class Producers {
    static final int FULL_COUNT = TransactionWriter.MAX_TURN_COUNT + 1;

    private final UUID sessionId;
    private final List<CompletableFuture<TransactionWriter>> writers;
    private final CompletableFuture<Void> initialization;
    private final Scheduling scheduling;
    private final @Nullable CompletableFuture<?>[] preparations;
    private final int turnCount;
    private int turnIndex;
    private int avoidedIndex = -1;

    Producers(UUID sessionId, Log log, Scheduling scheduling) {
        this.sessionId = sessionId;
        this.scheduling = scheduling;
        writers = log.openWriters(sessionId);
        preparations = new CompletableFuture<?>[writers.size()];
        turnCount = Math.min(writers.size(), TransactionWriter.MAX_TURN_COUNT);
        initialization = scheduling.watch(CompletableFuture.allOf(writers.toArray(CompletableFuture<?>[]::new)));
    }

    UUID getSessionId() {
        return sessionId;
    }

    /** Requires {@link #isReady}. */
    List<Long> listProducerIds() {
        return writers.stream().map(writer -> writer.join().getProducerId()).toList();
    }

    /** Returns whether all are initialized. An initialization after a fence would undo the fence. */
    boolean isReady() {
        return initialization.isDone() && !initialization.isCompletedExceptionally();
    }

    /** Returns why the initialization failed, or null. */
    @Nullable
    String getFailure() {
        return initialization.isCompletedExceptionally() ? Scheduling.describeFailure(initialization) : null;
    }

    /** See {@link TransactionWriter#endIdleTransaction}. Requires {@link #isReady}. */
    CompletableFuture<?> endIdleTransactions() {
        return CompletableFuture.allOf(writers.stream()
                .map(writer -> writer.join().endIdleTransaction())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the index of {@code writer}, which is one of these producers. */
    int findIndex(TransactionWriter writer) {
        return IntStream.range(0, writers.size())
                .filter(index -> writers.get(index).join().equals(writer))
                .findFirst()
                .orElseThrow();
    }

    /** Gives all turns of the writer {@code index} to the other one. An {@code index} of -1 ends that. */
    void setAvoidedIndex(int index) {
        avoidedIndex = index;
        if (turnIndex == index) {
            passTurn();
        }
    }

    private void passTurn() {
        do {
            turnIndex = (turnIndex + 1) % turnCount;
        } while (turnIndex == avoidedIndex);
    }

    /** Returns the writer of the next regular transaction. */
    TransactionWriter getNextWriter() {
        return writers.get(turnIndex).join();
    }

    /** Returns whether the next writer is ready. One that is not loses its turn to one that is. */
    boolean pollNextWriter() {
        for (int attempt = 0; attempt < turnCount; attempt++) {
            if (pollWriter(turnIndex)) {
                return true;
            }
            passTurn();
        }
        return false;
    }

    /** Returns whether all writers that are used in turn are ready, so that no markers of theirs are queued. */
    boolean pollAllWriters() {
        return IntStream.range(0, turnCount).allMatch(index -> index == avoidedIndex || pollWriter(index));
    }

    private boolean pollWriter(int index) {
        CompletableFuture<?> preparation = preparations[index];
        if (preparation == null) {
            preparation = writers.get(index).join().prepareCommit();
            preparations[index] = preparation.isDone() ? preparation : scheduling.watch(preparation);
        }
        return preparation.isDone();
    }

    /** Returns the mean of the marker queue delays of the writers that are used in turn. */
    long computeQueueDelayMs() {
        long totalMs = 0;
        for (int index = 0; index < turnCount; index++) {
            totalMs += index == avoidedIndex ? 0 : writers.get(index).join().getMarkerQueueDelayMs();
        }
        return totalMs / (avoidedIndex < 0 ? turnCount : turnCount - 1);
    }

    /** Notes that the next writer has started a transaction. */
    void advanceTurn() {
        preparations[turnIndex] = null;
        passTurn();
    }

    /** Requires {@link #FULL_COUNT} producers, which an operator's session lacks. */
    TransactionWriter getSpareWriter() {
        return writers.get(FULL_COUNT - 1).join();
    }

    /** Returns whether the spare writer is ready. */
    boolean pollSpareWriter() {
        return pollWriter(FULL_COUNT - 1);
    }

    /** Notes that the spare writer has committed a transaction. */
    void recordSpareCommit() {
        preparations[FULL_COUNT - 1] = null;
    }

    void close() {
        for (CompletableFuture<TransactionWriter> writer : writers) {
            var unused = writer.thenAccept(TransactionWriter::close);
        }
    }
}
