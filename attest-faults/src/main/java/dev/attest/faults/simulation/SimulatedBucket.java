package dev.attest.faults.simulation;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.recovery.SnapshotSource;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.snapshot.StoredTask;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The object store of one simulation. Workers use it once it has their settings. */
final class SimulatedBucket {
    enum Operation {
        PUT,
        GET,
        LIST,
        DELETE
    }

    /** One call, whose effect a {@link Interceptor} can omit, delay or follow with a failure. */
    interface Call {
        void apply() throws IOException;
    }

    interface Interceptor {
        Interceptor NONE = (process, operation, key, call) -> call.apply();

        /** {@code process} is null for a command. */
        void intercept(@Nullable WorkerProcess process, Operation operation, String key, Call call) throws IOException;
    }

    /** The current content, which a fault can change. */
    final NavigableMap<String, byte[]> objects = new TreeMap<>();

    /** The content that each key was written with. */
    final Map<String, byte[]> writtenObjects = new HashMap<>();

    private Function<WorkerProcess, SnapshotSettings> settings = process -> SnapshotSettings.DEFAULT;
    private Interceptor interceptor = Interceptor.NONE;
    private Consumer<String> onDelete = key -> {};
    private boolean isEnabled;

    /** Applies to the processes that start from now on. */
    void setSettings(Function<WorkerProcess, SnapshotSettings> value) {
        settings = value;
        isEnabled = true;
    }

    boolean isEnabled() {
        return isEnabled;
    }

    void setInterceptor(Interceptor value) {
        interceptor = value;
    }

    /** Fails every call until {@code action} returns. */
    void runDuringOutage(Runnable action) {
        Interceptor previous = interceptor;
        interceptor = (process, operation, key, call) -> {
            throw new IOException("the store is unavailable");
        };
        action.run();
        interceptor = previous;
    }

    /** {@code action} gets the key of each object that the product deletes. */
    void setDeleteListener(Consumer<String> action) {
        onDelete = action;
    }

    /** {@code process} is null for a command. */
    SnapshotService createService(@Nullable WorkerProcess process, Executor executor) {
        return new SnapshotService(
                process == null ? SnapshotSettings.DEFAULT : settings.apply(process),
                uri -> connect(process),
                executor);
    }

    SnapshotSource createSource(List<StoredTask> tasks) {
        return new SnapshotSource(URI.create("s3://bucket/"), connect(null), tasks, null);
    }

    SnapshotSource createSource() {
        return createSource(listTasks());
    }

    List<StoredTask> listTasks() {
        try {
            return StoredTask.listTasks(connect(null), null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ObjectStore connect(@Nullable WorkerProcess process) {
        return new ObjectStore() {
            @Override
            public void putObject(String key, ObjectContent content) throws IOException {
                byte[] bytes = content.openRange(0, content.getLength()).readAllBytes();
                interceptor.intercept(process, Operation.PUT, key, () -> {
                    writtenObjects.put(key, bytes);
                    objects.put(key, bytes);
                });
            }

            @Override
            public InputStream openObject(String key, long position, long length) throws IOException {
                interceptor.intercept(process, Operation.GET, key, () -> {});
                byte[] bytes = objects.get(key);
                if (bytes == null) {
                    throw new MissingObjectException(key);
                }
                return new ByteArrayInputStream(bytes, (int) Math.min(position, bytes.length), (int) length);
            }

            @Override
            public SortedMap<String, Long> listObjects(String prefix) throws IOException {
                interceptor.intercept(process, Operation.LIST, prefix, () -> {});
                SortedMap<String, Long> lengths = new TreeMap<>();
                objects.subMap(prefix, prefix + Character.MAX_VALUE)
                        .forEach((key, bytes) -> lengths.put(key, (long) bytes.length));
                return lengths;
            }

            @Override
            public void deleteObject(String key) throws IOException {
                interceptor.intercept(process, Operation.DELETE, key, () -> {
                    objects.remove(key);
                    onDelete.accept(key);
                });
            }
        };
    }
}
