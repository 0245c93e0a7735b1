package dev.attest.execution;

import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import java.util.function.BooleanSupplier;

/** Ends a call of user code that needs an answer from Kafka. The call has no effect, and is repeated once that arrives. */
final class PendingAnswerException extends RuntimeException {
    /** Ends a call that is repeated as soon as it is next again. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
    static final PendingAnswerException REPETITION = new PendingAnswerException("earlier calls", () -> true);

    private final transient BooleanSupplier isAnswered;
    private final Stall.Cause stallCause;

    /** @param subject what the task waits for, for an operator */
    PendingAnswerException(String subject, BooleanSupplier isAnswered) {
        this(subject, isAnswered, Stall.Cause.INPUT_UNREACHABLE);
    }

    PendingAnswerException(String subject, BooleanSupplier isAnswered, Stall.Cause stallCause) {
        super(subject, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.isAnswered = isAnswered;
        this.stallCause = stallCause;
    }

    /** Returns the result of {@code request}, or throws this exception if it has none yet. */
    static <T> T requireAnswer(Request<T> request, String subject) {
        if (!request.poll()) {
            throw new PendingAnswerException(subject, request::poll);
        }
        return request.getResult();
    }

    Stall toStall(long durationMs) {
        return new Stall(stallCause, "a record waits for " + getMessage(), durationMs);
    }

    boolean pollAnswer() {
        return isAnswered.getAsBoolean();
    }
}
