package dev.attest.execution;

import dev.attest.program.EventTimeState;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread and the period in which user code may use a task's stores. The stores share cursors and buffers without
 * locks, so even a read from another thread can change what the task commits.
 */
final class AccessScope {
    /** Learns of each lookup and each use of a store or an output. The arguments are nodes of {@link EventTimeState}. */
    interface UseListener {
        /** {@code factoryNode} names the caller whose factory is running, if any. */
        void onUse(@Nullable String factoryNode, String usedNode);

        /** Precedes a use of a handover or of the partition check. */
        void onContextUse();

        void onStreamTimeRead();
    }

    /** Like {@link UseListener#onUse}, for stores alone. */
    interface StoreListener {
        void onStoreUse(@Nullable String factoryNode, String storeNode);
    }

    /** Not volatile: whichever value another thread reads, it is never that thread. */
    private @Nullable Thread owner;

    private final CallRevocation revocation = new CallRevocation();
    private @Nullable UseListener useListener;
    private @Nullable StoreListener storeListener;
    private @Nullable BiConsumer<String, byte[]> keyListener;
    private @Nullable String factoryNode;
    private long callIndex;
    private volatile boolean isOverdue;

    CallRevocation getRevocation() {
        return revocation;
    }

    void enter() {
        revocation.throwIfRevoked();
        owner = Thread.currentThread();
    }

    void exit() {
        owner = null;
        endCall();
        if (isOverdue) {
            isOverdue = false;
        }
    }

    /** See {@link dev.attest.program.Execution#requestYield}. */
    long requestYield(Thread thread) {
        if (!isOwner(thread)) {
            return -1;
        }
        isOverdue = true;
        return callIndex;
    }

    /** Returns whether the slice should end. This costs less than a reading of the clock after each call. */
    boolean isOverdue() {
        return isOverdue;
    }

    /** Invalidates the scans of the call of user code that has just ended. */
    void endCall() {
        callIndex++;
    }

    @SuppressWarnings("ReferenceEquality") // Threads are compared by identity.
    boolean isOwner(Thread thread) {
        return owner == thread;
    }

    void checkAccess() {
        revocation.throwIfRevoked();
        if (!isOwner(Thread.currentThread())) {
            throw new IllegalStateException(
                    "stores, scans and outputs can be used only during the call of the processor,"
                            + " handler or readCommitted function that they belong to, and only on its thread");
        }
    }

    void setUseListener(UseListener listener) {
        useListener = listener;
    }

    void setStoreListener(StoreListener listener) {
        storeListener = listener;
    }

    /** {@code listener} receives the node of a store and each key that user code uses in it. */
    void setKeyListener(@Nullable BiConsumer<String, byte[]> listener) {
        keyListener = listener;
    }

    @Nullable
    BiConsumer<String, byte[]> findKeyListener() {
        return keyListener;
    }

    void setFactoryNode(@Nullable String node) {
        factoryNode = node;
    }

    /** Like {@link #checkAccess}, before user code looks up or uses the store or output {@code node}. */
    void beginUse(String node) {
        checkAccess();
        if (useListener != null) {
            useListener.onUse(factoryNode, node);
        }
        if (storeListener != null && EventTimeState.isStore(node)) {
            storeListener.onStoreUse(factoryNode, node);
        }
    }

    /** Precedes a use of a handover or of the partition check by user code. */
    void beginContextUse() {
        if (useListener != null && isOwner(Thread.currentThread())) {
            useListener.onContextUse();
        }
    }

    /** Precedes a read of stream time by user code, which any thread may make. */
    void beginStreamTimeRead() {
        if (useListener != null && factoryNode == null && isOwner(Thread.currentThread())) {
            useListener.onStreamTimeRead();
        }
    }

    /** Returns a check that passes only on this thread and until the current call ends. */
    Runnable createCallCheck() {
        checkAccess();
        long expectedIndex = callIndex;
        return () -> {
            checkAccess();
            if (callIndex != expectedIndex) {
                throw new IllegalStateException("a scan can be used only during the call that started it");
            }
        };
    }
}
