package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Copy;
import dev.attest.faults.simulation.history.Event;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.JobPause;
import dev.attest.store.StateDirectory;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.commit.EncodedCommitRecord;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands between the runtime and one task store, and records what is opened, applied, made durable and wiped. */
final class StoreObserver implements InvocationHandler {
    private final TaskStore store;
    private final Copy copy;
    private final ProcessObserver process;
    private @Nullable CommitPoint lastCommit;
    private boolean isWiping;

    private StoreObserver(TaskStore store, Copy copy, ProcessObserver process) {
        this.store = store;
        this.copy = copy;
        this.process = process;
        process.setStore(copy.partition(), store);
        lastCommit = store.getEvidence().kind() == Evidence.Kind.INTACT ? store.getLastCommit() : null;
        process.record(new Event.StoreOpened(copy, store.getEvidence(), lastCommit));
    }

    /** Returns a view of {@code directory} whose stores are observed. */
    static StateDirectory observe(StateDirectory directory, ProcessObserver process) {
        return createProxy(StateDirectory.class, (proxy, method, arguments) -> {
            Object result = invokeTarget(directory, method, arguments);
            if (method.getName().equals("setCopyAside") && Boolean.TRUE.equals(result)) {
                Copy copy = process.getCopy((int) arguments[0]);
                copy.disk().durableSequences().remove(copy.partition());
            }
            if (result instanceof TaskStore store) {
                Copy copy = process.getCopy(((TaskIdentity) arguments[0]).partition());
                return createProxy(TaskStore.class, new StoreObserver(store, copy, process));
            }
            return result instanceof JobPause pause ? process.observeJobPause(pause) : result;
        });
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        boolean isWipe = method.getName().equals("wipe");
        if (isWipe || method.getName().equals("startWipe")) {
            isWiping = true;
            process.record(new Event.Wiping(copy, lastCommit, process.getWipeReason()));
            copy.disk().durableSequences().remove(copy.partition());
            lastCommit = null;
        } else if (method.getName().equals("apply") && arguments[0] instanceof CommittedRecord record) {
            lastCommit = new CommitPoint(record.record().getHeader(), record.offset());
            process.record(new Event.Applying(copy, lastCommit));
            if (record.record() instanceof EncodedCommitRecord encoded && encoded.isReset()) {
                copy.disk().durableSequences().remove(copy.partition());
            }
        }
        Object result = invokeTarget(store, method, arguments);
        if (isWipe || (isWiping && method.getName().equals("pollWipe") && Boolean.TRUE.equals(result))) {
            isWiping = false;
            copy.disk().damagedPartitions().remove(copy.partition());
        } else if (method.getName().equals("getDurableCommit") && result instanceof CommitPoint durable) {
            copy.disk()
                    .durableSequences()
                    .put(copy.partition(), durable.header().sequence());
        }
        return result;
    }

    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    static @Nullable Object invokeTarget(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }
}
