package dev.attest.snapshot;

import dev.attest.objectstore.ObjectStore;
import dev.attest.objectstore.ObjectStores;
import dev.attest.runtime.SnapshotSettings;
import java.net.URI;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** What the snapshots of one process share: the open stores, the threads that call them, and the limits. Thread-safe. */
public final class SnapshotService implements AutoCloseable {
    private static final int THREAD_COUNT = 12;

    /** One uses the network while the other uses the disk or the processor. More would pin more files. */
    private static final int MAX_TASK_COUNT = 2;

    final Semaphore uploadPermits = new Semaphore(MAX_TASK_COUNT);
    final Semaphore downloadPermits = new Semaphore(MAX_TASK_COUNT);

    private final SnapshotSettings settings;
    private final Function<URI, ObjectStore> opener;
    private final Executor executor;
    private final Map<URI, ObjectStore> stores = new ConcurrentHashMap<>();

    /** Starts no thread and opens no store before one is needed. */
    public SnapshotService(SnapshotSettings settings) {
        this(settings, ObjectStores::openStore, createExecutor());
    }

    public SnapshotService(SnapshotSettings settings, Function<URI, ObjectStore> opener, Executor executor) {
        this.settings = settings;
        this.opener = opener;
        this.executor = executor;
    }

    private static Executor createExecutor() {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                THREAD_COUNT, THREAD_COUNT, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), job -> {
                    Thread thread = new Thread(job, "attest-snapshot");
                    thread.setDaemon(true);
                    return thread;
                });
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    public SnapshotSettings getSettings() {
        return settings;
    }

    /** Throws {@link IllegalArgumentException} if no provider on the class path supports {@code uri}. */
    public ObjectStore getStore(URI uri) {
        return stores.computeIfAbsent(uri, opener);
    }

    /** Returns the objects of one task. Throws as {@link #getStore}. */
    public TaskObjects openTask(URI uri, String applicationId, UUID changelogId, int partition) {
        return new TaskObjects(getStore(uri), applicationId + "/" + changelogId + "/" + partition + "/");
    }

    Job createJob() {
        return new Job(executor);
    }

    @Override
    public void close() {
        stores.values().forEach(ObjectStore::close);
    }
}
