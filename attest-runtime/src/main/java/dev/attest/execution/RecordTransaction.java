package dev.attest.execution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes one call of user code atomic. Its writes wait in the participants, and reach the write buffer and the staged
 * outputs only if it returns, so a failure costs no replay of earlier records.
 */
final class RecordTransaction {
    /** Holds the writes of the current call. A class, because a virtual call costs less than an interface call. */
    abstract static class Participant {
        abstract void applyWrites();

        abstract void discardWrites();
    }

    private Participant[] participants = new Participant[4];
    private int participantCount;
    private boolean isOpen;
    private @Nullable RuntimeException storeFailure;

    void begin() {
        isOpen = true;
    }

    /** Adds a participant, before its first write of the current call. */
    void enlist(Participant participant) {
        if (!isOpen) {
            throw new IllegalStateException(
                    "stores and outputs can be written only by process(), onTimer() and onClose()");
        }
        if (participantCount == participants.length) {
            participants = Arrays.copyOf(participants, 2 * participantCount);
        }
        participants[participantCount++] = participant;
    }

    /** Remembers a failed read of the task store, which user code could otherwise swallow, and returns it. */
    RuntimeException recordStoreFailure(RuntimeException failure) {
        if (storeFailure == null) {
            storeFailure = failure;
        }
        return failure;
    }

    void rethrowStoreFailure() {
        if (storeFailure != null) {
            throw storeFailure;
        }
    }

    void commit() {
        rethrowStoreFailure();
        for (int index = 0; index < participantCount; index++) {
            participants[index].applyWrites();
        }
        participantCount = 0;
        isOpen = false;
    }

    /** Discards the writes of a call that threw {@code cause}, and throws if user code is not at fault. */
    void abort(Throwable cause) {
        for (int index = 0; index < participantCount; index++) {
            participants[index].discardWrites();
        }
        participantCount = 0;
        isOpen = false;
        rethrowStoreFailure();
        if (cause instanceof OutOfMemoryError error) {
            throw error;
        }
    }
}
