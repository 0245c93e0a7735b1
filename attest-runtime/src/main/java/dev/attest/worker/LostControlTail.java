package dev.attest.worker;

import dev.attest.control.ControlReader;
import dev.attest.log.LogDescription;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.task.WorkerContext;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a restart after the control topic has lost records that this worker had read. First it fences the sessions of
 * all claims that it knows, because no later owner would fence one whose claim is lost.
 */
final class LostControlTail {
    private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
    private final ControlReader control;
    private final WorkerContext context;
    private final String topic;
    private @Nullable UUID topicId;
    private @Nullable Request<Boolean> preparation;

    LostControlTail(ControlReader control, WorkerContext context) {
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
            preparation = new Request<>(
                    "fence the sessions of lost claims",
                    scheduling,
                    () -> fenceKnownSessions()
                            .thenCompose(fenced -> context.log().describeTopics(List.of(topic)))
                            .thenApply(description -> Objects.equals(topicId, findTopicId(description))));
        }
        if (preparation != null && preparation.poll() && preparation.getResult()) {
            restartRequest.complete(null);
        }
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
