package dev.attest.faults.eventtime;

import dev.attest.api.InputMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source, stage or handler of a random job. A handler has the name of its store, which is the first of {@code stores}.
 *
 * @param mode has no meaning for a handler
 * @param stages the stages that it writes to
 * @param feedbackDelayMs null unless this is a feedback stage
 */
record Caller(
        String name,
        Kind kind,
        InputMode mode,
        List<Store> stores,
        List<String> stages,
        Lookup lookup,
        @Nullable Long feedbackDelayMs) {
    enum Kind {
        SOURCE,
        DECLARED_TABLE,
        /** A source that materializes its only store. */
        TABLE,
        STAGE,
        WINDOW_HANDLER,
        TIMER_HANDLER
    }

    /** How the application learns what the caller uses. */
    enum Lookup {
        IN_FACTORY,
        DECLARED_WITH_USES,
        /** Its factory looks up its stores, and each call its stages. */
        STAGES_PER_CALL
    }

    boolean isHandler() {
        return kind == Kind.WINDOW_HANDLER || kind == Kind.TIMER_HANDLER;
    }

    boolean isSource() {
        return kind != Kind.STAGE && !isHandler();
    }

    Caller withFeedback(long delayMs) {
        return new Caller(name, kind, InputMode.MERGED, stores, stages, lookup, delayMs);
    }

    Caller withLookup(Lookup value) {
        return new Caller(name, kind, mode, stores, stages, value, feedbackDelayMs);
    }

    @Override
    public String toString() {
        return name + ": " + mode + " " + kind + ", " + lookup + ", uses " + stores + ", writes " + stages
                + (feedbackDelayMs == null ? "" : ", feedback delay " + feedbackDelayMs);
    }
}
