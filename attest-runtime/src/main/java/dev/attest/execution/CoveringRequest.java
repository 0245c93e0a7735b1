package dev.attest.execution;

import dev.attest.runtime.Request;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An answer from Kafka that is newer than the first record of an input. One request covers every record that existed when
 * it began, so a backlog needs only one, and no clock judges its age. The queue is not empty during any call.
 */
final class CoveringRequest<T> {
    private final InputQueue queue;
    private final String subject;
    private final Supplier<Request<T>> factory;
    private @Nullable Request<T> request;
    private long coveredEndOffset;

    CoveringRequest(InputQueue queue, String subject, Supplier<Request<T>> factory) {
        this.queue = queue;
        this.subject = subject;
        this.factory = factory;
    }

    /** Returns the answer, or throws {@link PendingAnswerException}. */
    T requireAnswer() {
        return PendingAnswerException.requireAnswer(getRequest(), subject);
    }

    /** Returns whether the answer has arrived, without starting a request. */
    boolean hasAnswer() {
        return request != null && queue.getFirstOffset() < coveredEndOffset && request.poll();
    }

    void discardAnswer() {
        request = null;
    }

    private Request<T> getRequest() {
        if (request == null || queue.getFirstOffset() >= coveredEndOffset) {
            coveredEndOffset = queue.getEndOffset();
            request = factory.get();
        }
        return request;
    }
}
