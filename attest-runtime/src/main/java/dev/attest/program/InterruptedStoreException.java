package dev.attest.program;

/** User code exhausted the stack or the heap inside a call to the store, whose memory can now be inconsistent. */
public final class InterruptedStoreException extends RuntimeException {
    public InterruptedStoreException(VirtualMachineError cause) {
        super(cause);
    }
}
