package dev.attest.execution;

import dev.attest.program.InterruptedStoreException;
import java.util.Arrays;
import java.util.function.Supplier;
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

    /** Bounds the memory of a call that writes without end. */
    static final long MAX_WRITTEN_BYTES = 64 << 20;

    /** The heap that one pending write needs besides its content. */
    private static final int WRITE_OVERHEAD_BYTES = 64;

    private final AccessScope access = new AccessScope();
    private @Nullable RuntimeException callInterruption;
    private Participant[] participants = new Participant[4];
    private int participantCount;
    private boolean isOpen;
    private @Nullable RuntimeException storeFailure;

    private long writtenBytes;

    /** An error that ended a call to the store. Assigned directly, because the stack can be too full for a method call. */
    @Nullable
    VirtualMachineError storeInterruption;

    /** Receives the store keys of the current call, if that is a sample. */
    @Nullable
    KeyPredictor predictor;

    AccessScope getAccess() {
        return access;
    }

    /** Returns {@code cause}. The current call fails with the first such cause, even if user code catches or wraps it. */
    RuntimeException interruptCall(RuntimeException cause) {
        if (callInterruption == null) {
            callInterruption = cause;
        }
        return cause;
    }

    /** Calls {@code action} for user code, which cannot swallow its {@link PendingAnswerException}. */
    <T> T callInterruptibly(Supplier<T> action) {
        try {
            return action.get();
        } catch (PendingAnswerException e) {
            throw interruptCall(e);
        }
    }

    /** Returns whether a call that may write is running. */
    boolean isOpen() {
        return isOpen;
    }

    void begin() {
        access.endCall();
        isOpen = true;
        writtenBytes = 0;
    }

    /** Adds a participant, before its first write of the current call. */
    @SuppressWarnings("ReferenceEquality") // Participants have no value.
    void enlist(Participant participant) {
        if (!isOpen) {
            throw new IllegalStateException(
                    "stores and outputs can be written only by process(), onTimer() and onClose()");
        }
        if (participantCount == participants.length) {
            participants = Arrays.copyOf(participants, 2 * participantCount);
        }
        // Most calls enlist the same participants, and a store of a reference costs a write barrier.
        if (participants[participantCount] != participant) {
            participants[participantCount] = participant;
        }
        participantCount++;
    }

    /** Precedes each write of the current call, and throws if the call has written too much. */
    void countWrite(long contentBytes) {
        writtenBytes += contentBytes + WRITE_OVERHEAD_BYTES;
        if (writtenBytes > MAX_WRITTEN_BYTES) {
            throw new IllegalStateException("one call has written " + writtenBytes
                    + " bytes to stores and outputs; the limit is " + MAX_WRITTEN_BYTES);
        }
    }

    /** Reverses {@link #countWrite} for a write that a later one has replaced. */
    void discountWrite(long contentBytes) {
        writtenBytes -= contentBytes + WRITE_OVERHEAD_BYTES;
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

    /** Follows user code that has returned, and throws an error that it has swallowed. */
    void rethrowStoreInterruption() {
        access.getRevocation().throwIfRevoked();
        if (storeInterruption != null) {
            throw storeInterruption;
        }
        if (callInterruption != null) {
            throw callInterruption;
        }
    }

    void commit() {
        access.endCall();
        rethrowStoreFailure();
        for (int index = 0; index < participantCount; index++) {
            participants[index].applyWrites();
        }
        participantCount = 0;
        isOpen = false;
    }

    /** Discards the writes of a call that threw {@code cause}. Returns the failure to report, or throws that of the store or a {@link PendingAnswerException}. */
    Throwable abort(Throwable cause) {
        access.getRevocation().throwIfRevoked();
        discardWrites();
        rethrowStoreFailure();
        if (storeInterruption != null) {
            return new InterruptedStoreException(storeInterruption);
        }
        Throwable failure = callInterruption == null ? cause : callInterruption;
        callInterruption = null;
        if (failure instanceof PendingAnswerException pending) {
            throw pending;
        }
        return failure;
    }

    void discardWrites() {
        access.endCall();
        for (int index = 0; index < participantCount; index++) {
            participants[index].discardWrites();
        }
        participantCount = 0;
        isOpen = false;
    }
}
