package dev.attest.testkit.simulation;

import dev.attest.store.io.FileSystem;
import dev.attest.testkit.simulation.DiskFault.Operation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimulatedDisk}. After {@link #kill}, operations throw {@link SimulatedCrash}. */
public final class SimulatedFileSystem implements FileSystem {
    private final SimulatedDisk disk;
    private final Set<OpenFile> openFiles = new LinkedHashSet<>();
    private final Set<Path> locks = new HashSet<>();
    private DiskFault fault = DiskFault.NONE;
    private long operationCount;
    private boolean isKilled;
    private @Nullable Executor lookupExecutor;

    SimulatedFileSystem(SimulatedDisk disk) {
        this.disk = disk;
    }

    /** Ends the process as SIGKILL does: its locks are released and its unsynced writes stay in the page cache. */
    public void kill() {
        synchronized (disk) {
            isKilled = true;
            locks.clear();
        }
    }

    public boolean isKilled() {
        synchronized (disk) {
            return isKilled;
        }
    }

    /** Makes this a slow disk, whose lookups {@code executor} runs. */
    public void setLookupExecutor(Executor executor) {
        lookupExecutor = executor;
    }

    @Override
    public @Nullable Executor findLookupExecutor() {
        return lookupExecutor;
    }

    /** Replaces the current fault. */
    public void setFault(DiskFault fault) {
        synchronized (disk) {
            this.fault = fault;
        }
    }

    /** Kills the process in the operation that follows the next {@code successCount} operations. */
    public void crashAfter(long successCount) {
        injectAfter(successCount, (operation, path) -> {
            kill();
            throw new SimulatedCrash();
        });
    }

    /** Fails the one operation that follows the next {@code successCount} operations with an I/O error. */
    public void failAfter(long successCount) {
        injectAfter(successCount, (operation, path) -> {
            throw new IOException("Input/output error in " + operation + " of " + path);
        });
    }

    /** Returns the number of operations started so far. */
    public long getOperationCount() {
        synchronized (disk) {
            return operationCount;
        }
    }

    /** Returns the path of each descriptor that is not closed. */
    public List<Path> listOpenFiles() {
        synchronized (disk) {
            return openFiles.stream().map(file -> file.path).toList();
        }
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        synchronized (disk) {
            if (disk.findNode(directory) instanceof DirectoryNode) {
                requireAlive();
                return;
            }
            if (directory.getParent() != null) {
                createDirectories(directory.getParent());
            }
            beginOperation(Operation.CREATE_DIRECTORY, directory);
            addEntry(directory, new DirectoryNode());
        }
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.LIST, directory);
            return disk.findNode(directory) instanceof DirectoryNode node
                    ? List.copyOf(node.getEntries().keySet())
                    : List.of();
        }
    }

    @Override
    public WritableFile createFile(Path file) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.CREATE, file);
            FileNode node = new FileNode(new byte[0]);
            addEntry(file, node);
            return openDescriptor(file, node);
        }
    }

    @Override
    public ReadableFile openFile(Path file) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.OPEN, file);
            return openDescriptor(file, getNode(file, FileNode.class));
        }
    }

    @Override
    public long getFreeBytes(Path directory) {
        synchronized (disk) {
            return disk.getFreeBytes();
        }
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.RENAME, source);
            DiskNode node = getNode(source, DiskNode.class);
            if (Objects.equals(source.getParent(), target.getParent())) {
                getParent(source).change(getName(source), getName(target), node);
            } else if (node instanceof DirectoryNode) {
                // Each directory loses its unsynced changes by itself, which would break the atomicity.
                getParent(target).change(null, getName(target), node);
                getParent(target).sync();
                getParent(source).change(getName(source), null, node);
                getParent(source).sync();
            } else {
                getParent(target).change(null, getName(target), node);
                getParent(source).change(getName(source), null, node);
            }
        }
    }

    @Override
    public void delete(Path path) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.DELETE, path);
            DiskNode node = disk.findNode(path);
            if (node instanceof DirectoryNode directory
                    && !directory.getEntries().isEmpty()) {
                throw new DirectoryNotEmptyException(path.toString());
            }
            if (node != null) {
                getParent(path).change(getName(path), null, node);
            }
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.SYNC_DIRECTORY, directory);
            getNode(directory, DirectoryNode.class).sync();
        }
    }

    @Override
    public @Nullable Closeable tryLock(Path lockFile) throws IOException {
        synchronized (disk) {
            beginOperation(Operation.LOCK, lockFile);
            if (disk.isLocked(lockFile)) {
                return null;
            }
            if (disk.findNode(lockFile) == null) {
                addEntry(lockFile, new FileNode(new byte[0]));
            }
            locks.add(lockFile);
            return () -> {
                synchronized (disk) {
                    locks.remove(lockFile);
                }
            };
        }
    }

    boolean holdsLock(Path lockFile) {
        return locks.contains(lockFile);
    }

    private void injectAfter(long successCount, DiskFault injected) {
        long operationNumber = getOperationCount() + successCount + 1;
        setFault((operation, path) -> {
            if (operationCount == operationNumber) {
                injected.inject(operation, path);
            }
        });
    }

    private void requireAlive() {
        if (isKilled) {
            throw new SimulatedCrash();
        }
    }

    private void beginOperation(Operation operation, Path path) throws IOException {
        requireAlive();
        operationCount++;
        fault.inject(operation, path);
    }

    private void addEntry(Path path, DiskNode node) throws IOException {
        if (disk.findNode(path) != null) {
            throw new FileAlreadyExistsException(path.toString());
        }
        getParent(path).change(null, getName(path), node);
    }

    private <T extends DiskNode> T getNode(@Nullable Path path, Class<T> type) throws NoSuchFileException {
        DiskNode node = disk.findNode(path);
        if (node == null || !type.isInstance(node)) {
            throw new NoSuchFileException(String.valueOf(path));
        }
        return type.cast(node);
    }

    private DirectoryNode getParent(Path path) throws NoSuchFileException {
        return getNode(path.getParent(), DirectoryNode.class);
    }

    private static String getName(Path path) {
        return path.getFileName().toString();
    }

    private OpenFile openDescriptor(Path path, FileNode node) {
        OpenFile file = new OpenFile(path, node);
        openFiles.add(file);
        return file;
    }

    private final class OpenFile implements WritableFile, ReadableFile {
        private final Path path;
        private final FileNode node;
        private boolean isClosed;

        OpenFile(Path path, FileNode node) {
            this.path = path;
            this.node = node;
        }

        @Override
        public void append(ByteBuffer source) throws IOException {
            synchronized (disk) {
                requireOpen();
                int count = (int) Math.min(source.remaining(), disk.getFreeBytes());
                try {
                    beginOperation(Operation.APPEND, path);
                } catch (IOException | SimulatedCrash failure) {
                    node.append(source, disk.drawLength(count));
                    throw failure;
                }
                node.append(source, count);
                if (source.hasRemaining()) {
                    throw new IOException("No space left on device for " + path);
                }
            }
        }

        @Override
        public void sync() throws IOException {
            synchronized (disk) {
                requireOpen();
                try {
                    beginOperation(Operation.SYNC, path);
                } catch (IOException failure) {
                    node.markSyncFailed();
                    throw failure;
                }
                node.sync();
            }
        }

        @Override
        public long getLength() throws IOException {
            synchronized (disk) {
                requireOpen();
                return node.getLength();
            }
        }

        @Override
        public void read(ByteBuffer target, long position) throws IOException {
            synchronized (disk) {
                requireOpen();
                beginOperation(Operation.READ, path);
                node.read(target, position);
            }
        }

        @Override
        public void close() {
            synchronized (disk) {
                isClosed = true;
                openFiles.remove(this);
            }
        }

        private void requireOpen() throws IOException {
            requireAlive();
            if (isClosed) {
                throw new java.nio.channels.ClosedChannelException();
            }
        }
    }
}
