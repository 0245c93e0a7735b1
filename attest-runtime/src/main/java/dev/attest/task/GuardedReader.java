package dev.attest.task;

import dev.attest.program.InterruptedStoreException;
import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import dev.attest.store.StateReader;
import dev.attest.store.StoreException;
import dev.attest.store.WindowedSetReader;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records the failures inside a store, which the user's function can catch or wrap. */
final class GuardedReader implements StateReader {
    private final StateReader delegate;
    private @Nullable Throwable failure;

    GuardedReader(StateReader delegate) {
        this.delegate = delegate;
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
        rethrowStoreFailure();
        try {
            return call.get();
        } catch (StoreException | VirtualMachineError e) {
            failure = e;
            throw e;
        }
    }
}
