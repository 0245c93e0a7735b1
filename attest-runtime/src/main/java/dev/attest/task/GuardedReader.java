package dev.attest.task;

import dev.attest.program.InterruptedStoreException;
import dev.attest.runtime.AbandonedCallError;
import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import dev.attest.store.StateReader;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.error.StoreException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the failures inside a store, which the user's function can catch or wrap. It is that
 * function's only path to the store, so it also revokes a function that hangs.
 */
final class GuardedReader implements StateReader, DiscardableCall {
    private final StateReader delegate;
    private final Thread owner = Thread.currentThread();

    /** Held during each call of the store. */
    private final Lock lock = new ReentrantLock();

    private boolean hasEnded;
    private volatile boolean isAbandoned;

    /** A function that mostly waits for the disk holds the lock at almost every attempt, so its next call fails instead. */
    private volatile boolean hasTimedOut;

    private @Nullable Throwable failure;

    GuardedReader(StateReader delegate) {
        this.delegate = delegate;
    }

    @Override
    public boolean tryAbandon(Thread thread) {
        if (!thread.equals(owner)) {
            return false;
        }
        if (!lock.tryLock()) {
            hasTimedOut = true;
            return false;
        }
        try {
            isAbandoned = !hasEnded;
            return isAbandoned;
        } finally {
            lock.unlock();
        }
    }

    Thread getOwner() {
        return owner;
    }

    /** Follows the user's function, and throws {@link AbandonedCallError} if another thread has taken over. */
    void endCall() {
        runUnlessAbandoned(() -> hasEnded = true);
    }

    private <T> T runUnlessAbandoned(Supplier<T> action) {
        lock.lock();
        try {
            if (isAbandoned) {
                throw new AbandonedCallError();
            }
            return action.get();
        } finally {
            lock.unlock();
        }
    }

    /** Throws {@link StoreException} or {@link InterruptedStoreException} if the store must be closed. */
    void rethrowStoreFailure() {
        if (failure instanceof StoreException exception) {
            throw exception;
        } else if (failure instanceof VirtualMachineError error) {
            throw new InterruptedStoreException(error);
        }
    }

    @Override
    public KeyValueReader getKeyValueStore(String name) {
        KeyValueReader store = callStore(() -> delegate.getKeyValueStore(name));
        return new KeyValueReader() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                return callStore(() -> Optional.ofNullable(store.get(key))).orElse(null);
            }

            @Override
            public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
                return callStore(() -> store.scanPage(from, to, limit, maxValueBytes));
            }
        };
    }

    @Override
    public WindowedSetReader getWindowedSet(String name) {
        WindowedSetReader set = callStore(() -> delegate.getWindowedSet(name));
        return (key, member, timeSeconds) -> callStore(() -> set.contains(key, member, timeSeconds));
    }

    private <T> T callStore(Supplier<T> call) {
        return runUnlessAbandoned(() -> {
            rethrowStoreFailure();
            if (hasTimedOut) {
                throw new IllegalStateException("the read has taken over half of progress.timeout.ms");
            }
            try {
                return call.get();
            } catch (StoreException | VirtualMachineError e) {
                failure = e;
                throw e;
            }
        });
    }
}
