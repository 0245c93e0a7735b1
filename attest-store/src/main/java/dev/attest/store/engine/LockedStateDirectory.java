package dev.attest.store.engine;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.Evidence;
import dev.attest.store.JobPause;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.MemoryPool;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link StateDirectory} that {@link StateDirectories#open} returns. */
public final class LockedStateDirectory implements StateDirectory {
    private static final String LOCK_FILE_NAME = "LOCK";
    public static final String ID_FILE_NAME = "DIRECTORY_ID";
    private static final Logger LOG = LoggerFactory.getLogger(LockedStateDirectory.class);

    private final SharedResources shared;
    private final Path path;
    private final SplittableRandom random;
    private final Set<Integer> syncedPartitions = ConcurrentHashMap.newKeySet();
    private final UUID directoryId;

    /** The action that closes the store or receiver of each open task. The key of a prefetch is {@code ~partition}. */
    private final Map<Integer, Runnable> openTasks = new TreeMap<>();

    private final Map<Integer, LocalTaskStore> preloadedTasks = new ConcurrentSkipListMap<>();
    private volatile Closeable lock = () -> {};
    private boolean isClosed;

    public LockedStateDirectory(
            FileSystem fileSystem, Path path, StoreOptions options, Executor executor, RandomGenerator seedSource) {
        this.path = path.toAbsolutePath();
        shared = SharedResources.create(
                new ReadCheckingFileSystem(fileSystem, this.path.resolve(ID_FILE_NAME)), options, executor);
        random = new SplittableRandom(seedSource.nextLong());
        UUID newId = new UUID(seedSource.nextLong(), seedSource.nextLong());

        try {
            acquireLock();
            directoryId = readOrCreateId(fileSystem, this.path, newId);
        } catch (IOException e) {
            releaseLock();
            throw new StoreException("cannot open state directory " + path + ": " + e, e);
        }
    }

    @Override
    public UUID getDirectoryId() {
        return directoryId;
    }

    @Override
    public JobPause createJobPause() {
        return shared.jobs().createPause();
    }

    @Override
    public long getCheckpointProgress() {
        return shared.jobs().getCheckpointProgress();
    }

    @Override
    public long getFreeBytes() {
        return shared.fileSystem().getFreeBytes(path);
    }

    @Override
    public List<Integer> listPartitions() {
        return TaskDirectory.listPartitions(shared.fileSystem(), path, Manifest.FILE_NAME::equals);
    }

    @Override
    public List<Integer> listUnfinishedTransfers() {
        return TaskDirectory.listPartitions(shared.fileSystem(), path, TaskDirectory.OFFER_FILE_NAME::equals);
    }

    @Override
    public List<Integer> listPartitionsWithData() {
        return TaskDirectory.listPartitions(
                shared.fileSystem(),
                path,
                name -> name.endsWith(FileReference.SUFFIX) || name.endsWith(SmallFiles.TEMPORARY_SUFFIX));
    }

    @Override
    public void deleteReceivedFiles(int partition) {
        createTaskDirectory(partition).deleteOffer();
    }

    @Override
    public boolean setCopyAside(int partition, Set<UUID> changelogIds) {
        TaskDirectory directory = createTaskDirectory(partition);
        Manifest manifest = directory.readManifest();
        if (manifest == null || !changelogIds.contains(manifest.identity().changelogTopicId())) {
            return false;
        }
        directory.moveTo(path.resolve("set-aside")
                .resolve(manifest.identity().changelogTopicId().toString()));
        return true;
    }

    @Override
    public void preloadTasks() {
        try {
            listPartitions().forEach(this::openIfIntact);
        } catch (StoreException e) {
            LOG.debug("Not all tasks are preloaded; openTask reports the cause", e);
        }
        // A task's share of the memory is known only when all are open.
        preloadedTasks.values().forEach(LocalTaskStore::startPreload);
    }

    private void openIfIntact(int partition) {
        Manifest manifest = createTaskDirectory(partition).readManifest();
        if (manifest != null && manifest.identity().partition() == partition) {
            LocalTaskStore store = createStore(manifest.identity());
            if (store.getEvidence().kind() == Evidence.Kind.INTACT) {
                store.expectOwnership();
                preloadedTasks.put(partition, store);
            } else {
                store.close();
            }
        }
    }

    @Override
    public TaskStore openTask(TaskIdentity identity) {
        restoreIfDeleted();
        LocalTaskStore store = preloadedTasks.remove(identity.partition());
        if (store == null || !store.getIdentity().equals(identity)) {
            if (store != null) {
                store.close();
            }
            store = createStore(identity);
        }
        store.deleteUnnamedFiles();
        return store;
    }

    @Override
    public CheckpointReceiver receiveCheckpoint(TaskIdentity identity, byte[] manifest, Runnable onJobDone) {
        return openReceiver(
                identity.partition(), identity, createTaskDirectory(identity.partition()), manifest, onJobDone);
    }

    @Override
    public CheckpointReceiver prefetchCheckpoint(byte[] manifest, Runnable onJobDone) {
        TaskIdentity identity = Manifest.decode(manifest).identity();
        return openReceiver(~identity.partition(), identity, null, manifest, onJobDone);
    }

    @Override
    public void deletePrefetchedFiles(int partition) {
        createPrefetchDirectory(partition).wipe();
    }

    /** {@code directory} is null for a prefetch. */
    private CheckpointReceiver openReceiver(
            int taskKey,
            TaskIdentity identity,
            @Nullable TaskDirectory directory,
            byte[] manifest,
            Runnable onJobDone) {
        reserveTask(taskKey);
        try {
            CheckpointReceiver receiver = new CheckpointInstaller(
                    shared,
                    identity,
                    directory,
                    createPrefetchDirectory(identity.partition()),
                    manifest,
                    onJobDone,
                    () -> releaseTask(taskKey));
            setCloseAction(taskKey, receiver::close);
            return receiver;
        } catch (RuntimeException e) {
            releaseTask(taskKey);
            throw e;
        }
    }

    private TaskDirectory createPrefetchDirectory(int partition) {
        return new TaskDirectory(shared.fileSystem(), path.resolve("prefetched"), partition);
    }

    private LocalTaskStore createStore(TaskIdentity identity) {
        int partition = identity.partition();
        reserveTask(partition);
        LocalTaskStore store = new LocalTaskStore(
                shared, identity, createTaskDirectory(partition), drawSeed(), () -> releaseTask(partition));
        setCloseAction(partition, store::close);
        return store;
    }

    private TaskDirectory createTaskDirectory(int partition) {
        return new TaskDirectory(shared.fileSystem(), path, partition, syncedPartitions);
    }

    private synchronized long drawSeed() {
        return random.nextLong();
    }

    private synchronized void reserveTask(int partition) {
        if (isClosed || openTasks.putIfAbsent(partition, () -> {}) != null) {
            throw new IllegalStateException(isClosed ? path + " is closed" : "task " + partition + " is already open");
        }
    }

    private synchronized void setCloseAction(int partition, Runnable action) {
        openTasks.put(partition, action);
    }

    private synchronized void releaseTask(int partition) {
        openTasks.remove(partition);
    }

    /** Closes the tasks that are still open, so that no job writes after the lock is released. */
    @Override
    public void close() {
        List<Runnable> closeActions;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
            preloadedTasks.clear();
            closeActions = List.copyOf(openTasks.values());
        }
        closeActions.forEach(Runnable::run);
        releaseLock();
    }

    /** The ID only guides placement, so a damaged one is replaced. */
    private static UUID readOrCreateId(FileSystem fileSystem, Path path, UUID newId) throws IOException {
        try {
            byte[] content = SmallFiles.readFile(fileSystem, path.resolve(ID_FILE_NAME));
            if (content != null) {
                return UUID.fromString(new String(content, StandardCharsets.US_ASCII).strip());
            }
        } catch (IllegalArgumentException | CorruptionException e) {
            LOG.warn("Replacing the damaged {} of {}", ID_FILE_NAME, path);
        }
        // An ancestor with other entries existed before, so only its new entry needs a sync.
        for (Path ancestor = path.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
            fileSystem.syncDirectory(ancestor);
            if (fileSystem.listDirectory(ancestor).size() > 1) {
                break;
            }
        }
        SmallFiles.replaceFile(fileSystem, path, ID_FILE_NAME, encodeId(newId));
        return newId;
    }

    /** Creates the directory, its lock and its ID again if they were deleted under this worker. */
    private synchronized void restoreIfDeleted() {
        byte[] expectedId = encodeId(directoryId);
        try {
            if (!isClosed
                    && !Arrays.equals(
                            expectedId, SmallFiles.readFile(shared.fileSystem(), path.resolve(ID_FILE_NAME)))) {
                LOG.warn("{} of {} was deleted or changed; locking the directory again", ID_FILE_NAME, path);
                releaseLock();
                acquireLock();
                SmallFiles.replaceFile(shared.fileSystem(), path, ID_FILE_NAME, expectedId);
            }
        } catch (IOException e) {
            throw new StoreException("cannot open state directory " + path + ": " + e, e);
        }
    }

    private static byte[] encodeId(UUID id) {
        return (id + "\n").getBytes(StandardCharsets.US_ASCII);
    }

    private void acquireLock() throws IOException {
        shared.fileSystem().createDirectories(path);
        Closeable acquiredLock = shared.fileSystem().tryLock(path.resolve(LOCK_FILE_NAME));
        if (acquiredLock == null) {
            throw new StoreException("state directory " + path + " is locked by another worker", null);
        }
        lock = acquiredLock;
    }

    private void releaseLock() {
        Closeable heldLock = lock;
        lock = () -> {};
        try {
            heldLock.close();
        } catch (IOException e) {
            LOG.warn("Cannot release the lock of a state directory", e);
        }
    }

    @Override
    public boolean isMemtableMemoryExhausted() {
        MemoryPool pool = shared.memory().memtables();
        return pool.getUsedBytes() > pool.getLimitBytes() / 2 * 3;
    }
}
