package dev.attest.commit;

import dev.attest.audit.Tear;
import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken series of transactions. Any transaction error ends the session for good, with all its producers: it never
 * aborts and continues, and never guesses an outcome. A {@link Rotation} changes its ID.
 */
public final class Session {
    private final Rotation rotation = new Rotation();
    private final Queue<TearRepair> repairs = new ArrayDeque<>();
    private Producers producers;
    private CompletableFuture<?> formerIdleEnd = CompletableFuture.completedFuture(null);
    private @Nullable String endReason;

    public Session(UUID id, Log log, Scheduling scheduling) {
        producers = new Producers(id, log, scheduling);
    }

    public UUID getId() {
        return producers.getSessionId();
    }

    /** Returns Kafka's producer IDs for the current session ID. Requires that the session has been ready. */
    public List<Long> listProducerIds() {
        return producers.listProducerIds();
    }

    public Rotation getRotation() {
        return rotation;
    }

    /** Returns whether a claim may name the session: initialized, so that a fence is final, and not ended. */
    public boolean isReady() {
        return !hasEnded() && producers.isReady();
    }

    public boolean hasEnded() {
        return endReason != null;
    }

    /** Ends the session. Its last transactions can still commit until it is fenced. */
    public void end(String reason) {
        if (endReason == null) {
            endReason = reason;
            producers.close();
            rotation.cancel();
        }
    }

    /** Commits one transaction on a ready session. After a failure the caller ends the session. */
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords) {
        return producers.getNextWriter().commit(outputs, changelogRecords);
    }

    /** See {@link dev.attest.log.TransactionWriter#appendRecords}. After a failure the caller ends the session. */
    public CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        return producers.getNextWriter().appendRecords(records);
    }

    /** Like {@link #commit}, for the repair of {@code tear}. */
    public CompletableFuture<?> commitRepair(Tear tear) {
        return producers.getNextWriter().commit(tear.outputs(), tear.parts(), List.of(tear.describeOutputs()));
    }

    /** Adds the repair of {@code tear} to the next transaction of the {@link CommitCycle}. Only a success completes the result. */
    public CompletableFuture<?> enlistRepair(Tear tear) {
        TearRepair repair = new TearRepair(tear);
        repairs.add(repair);
        return repair.getResult();
    }

    @Nullable
    TearRepair takeRepair() {
        return repairs.poll();
    }

    Producers getProducers() {
        return producers;
    }

    /** Completes once the idle transactions of the present and the former producers have ended. Requires {@link #isReady}. */
    CompletableFuture<?> endIdleTransactions() {
        return CompletableFuture.allOf(formerIdleEnd, producers.endIdleTransactions());
    }

    /** Returns why the session has ended or failed to start, or null. */
    public @Nullable String pollEndReason() {
        String failure = producers.getFailure();
        if (failure != null) {
            end("initialization failed: " + failure);
        }
        return endReason;
    }

    /** Replaces the producers if the rotation permits it, and returns whether it did. No transaction is in flight. */
    boolean rotateProducers() {
        Producers next = rotation.takeProducers();
        if (next != null) {
            // The coordinator would abort an idle transaction at its timeout, possibly after its tasks' last audit.
            Producers former = producers;
            formerIdleEnd = CompletableFuture.allOf(
                    formerIdleEnd, former.endIdleTransactions().handle((done, failure) -> {
                        former.close();
                        return true;
                    }));
            producers = next;
        }
        return next != null;
    }
}
