package dev.attest.worker;

import dev.attest.api.Partitioner;
import dev.attest.control.Agreement;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.CandidateUpdate;
import dev.attest.log.LogDescription;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.task.WorkerContext;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a restart after the control topic has lost records that this worker had read. First it fences the sessions of
 * all claims that it knows, because no later owner would fence one whose claim is lost. It also repeats the removals of
 * partitioner candidates, because a task could otherwise admit a key that has state in one that has yet to run.
 */
final class LostControlTail {
    private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
    private final ControlReader control;
    private final WorkerContext context;
    private final Supplier<UUID> nonces;
    private final String topic;
    private @Nullable UUID topicId;
    private @Nullable Request<Boolean> preparation;

    LostControlTail(ControlReader control, WorkerContext context, Supplier<UUID> nonces) {
        this.nonces = nonces;
        this.control = control;
        this.context = context;
        topic = context.program().getTopics().getControl().topic();
    }

    CompletableFuture<Void> getRestartRequest() {
        return restartRequest;
    }

    /** Requires that the worker has joined its application. */
    void poll(Scheduling scheduling) {
        if (topicId == null) {
            topicId = findTopicId(context.monitor().getDescription());
        }
        if (preparation == null && control.isLogDamaged()) {
            // A deleted topic needs an operator: with the changelog gone too, a restart would begin a new application.
            preparation =
                    new Request<>("fence the sessions of lost claims", scheduling, () -> prepareRestart(nonces.get()));
        }
        if (preparation != null && preparation.poll() && preparation.getResult()) {
            restartRequest.complete(null);
        }
    }

    /** Gives whether the worker may restart. */
    private CompletableFuture<Boolean> prepareRestart(UUID nonce) {
        return fenceKnownSessions()
                .thenCompose(fenced -> context.log().describeTopics(List.of(topic)))
                .thenCompose(description -> Objects.equals(topicId, findTopicId(description))
                        ? restoreCandidates(nonce).thenApply(restored -> true)
                        : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<?> restoreCandidates(UUID nonce) {
        Agreement agreement = control.getAgreement();
        if (agreement == null) {
            return CompletableFuture.completedFuture(null);
        }
        int epoch = agreement.getCandidateEpoch();
        List<Partitioner> hashes = control.getCandidateSet(epoch).getHashes();
        return hashes.isEmpty() || hashes.equals(Partitioner.HASHES)
                ? CompletableFuture.completedFuture(null)
                : context.ownership()
                        .writer()
                        .append(new CandidateUpdate(
                                nonce,
                                epoch,
                                CandidateUpdate.Kind.RESTRICTION,
                                CandidateUpdate.ALL_PARTITIONS,
                                control.getFeatureLevel(),
                                hashes));
    }

    private CompletableFuture<Void> fenceKnownSessions() {
        return CompletableFuture.allOf(
                IntStream.range(0, context.monitor().getChangelog().getPartitionCount())
                        .boxed()
                        .flatMap(partition -> control.getTask(partition).claims().stream())
                        .map(claim -> claim.value().sessionId())
                        .distinct()
                        .map(context.log()::fence)
                        .toArray(CompletableFuture[]::new));
    }

    private @Nullable UUID findTopicId(LogDescription description) {
        LogDescription.Topic described = description.topics().get(topic);
        return described == null ? null : described.id();
    }
}
