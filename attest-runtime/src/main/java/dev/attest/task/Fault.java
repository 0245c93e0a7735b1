package dev.attest.task;

import dev.attest.control.HaltCause;
import org.jspecify.annotations.Nullable;

/** Why a copy halts, and what ends the halt. */
record Fault(Kind kind, String reason, HaltCause cause) {
    enum Kind {
        /** This copy found damage in the log. It publishes the finding, which then counts as {@link #PUBLISHED}. */
        LOG_DAMAGE,
        /** A published halt, or a failed check on Kafka. It ends when its cause is gone. */
        PUBLISHED,
        /** User code failed. It ends for the next attempt: after a backoff, or at an operator's decision. */
        PROCESSOR,
        /** This worker cannot use the copy. It tries again after a backoff, while another worker takes the task. */
        COPY
    }

    Fault(Kind kind, String reason) {
        this(kind, reason, new HaltCause.Unspecified());
    }

    static Fault createLogDamage(HaltCause cause, @Nullable String finding) {
        return new Fault(
                Kind.LOG_DAMAGE, finding + ". The local files are kept; run 'attest recover' for the options", cause);
    }
}
