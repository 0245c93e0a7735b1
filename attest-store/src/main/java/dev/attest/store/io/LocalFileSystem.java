package dev.attest.store.io;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operating system's file system. Unaffected by thread interrupts. */
public final class LocalFileSystem implements FileSystem {
    /** Closing any descriptor of a file releases the process's lock on it, so a locked file is never opened again. */
    private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

    /** Half of 4,096, the lowest common hard limit of a process. */
    private static final DescriptorCache DESCRIPTORS = new DescriptorCache(2048);

    /** Threads start on demand and end after a minute without work. */
    private static final Executor READ_THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "attest-read");
        thread.setDaemon(true);
        return thread;
    });

    /** Leaves a load about 40 MB/s, in 3% of the reads of a disk that allows 3,000 a second. */
    private static final long MAX_YIELD_NANOS = 10_000_000;

    private static final long READER_PAUSE_NANOS = 2_000_000;
    private static final long YIELD_POLL_NANOS = 1_000_000;

    private final LookupThreads lookups = new LookupThreads();
    private final AtomicInteger runningBatchCount = new AtomicInteger();

    /** A batch reserves the device for as long again as it took, because the next one is probably being prepared. */
    private final AtomicLong reservedUntilNanos = new AtomicLong(System.nanoTime());

    /** Reads the first block of {@code file}, past the page cache if the file system has direct I/O. */
    public static void readUncachedBlock(Path file) throws IOException {
        SequentialReads.readFirstBlock(file);
    }

    @Override
    public void runReads(int readCount, IntConsumer read) {
        long startNanos = System.nanoTime();
        runningBatchCount.incrementAndGet();
        try {
            ParallelReads.runReads(
                    readCount, index -> lookups.runLookup(() -> read.accept(index)), READ_THREADS, System::nanoTime);
        } finally {
            reservedUntilNanos.accumulateAndGet(2 * System.nanoTime() - startNanos, Math::max);
            runningBatchCount.decrementAndGet();
        }
    }

    @Override
    public @Nullable Executor findLookupExecutor() {
        return lookups.isDiskSlow() ? lookups : null;
    }

    @Override
    public void yieldToReads() {
        long startNanos = System.nanoTime();
        while ((runningBatchCount.get() > 0 || System.nanoTime() < reservedUntilNanos.get())
                && System.nanoTime() - startNanos < MAX_YIELD_NANOS) {
            LockSupport.parkNanos(YIELD_POLL_NANOS);
        }
    }

    @Override
    public void pauseReader() {
        LockSupport.parkNanos(READER_PAUSE_NANOS);
    }

    /** Afterwards {@code directory} and its content are accessible to their owner only, also if they existed. */
    @Override
    public void createDirectories(Path directory) throws IOException {
        Files.createDirectories(directory, OwnerOnlyAccess.getDirectoryAttributes(directory));

        OwnerOnlyAccess.restrictTree(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public WritableFile createFile(Path file) throws IOException {
        return new LocalFile(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public ReadableFile openFile(Path file) throws IOException {
        return DESCRIPTORS.openFile(file);
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public long getFreeBytes(Path directory) {
        // A deleted directory is created again on the file system of its parent.
        Path parent = directory.toAbsolutePath().getParent();
        return parent != null && Files.notExists(directory)
                ? getFreeBytes(parent)
                : directory.toFile().getUsableSpace();
    }

    @Override
    public void delete(Path path) throws IOException {
        Files.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (LocalFile file = new LocalFile(directory, StandardOpenOption.READ)) {
            file.sync();
        }
    }

    @Override
    public @Nullable Closeable tryLock(Path lockFile) throws IOException {
        Path realPath = Objects.requireNonNull(lockFile.toAbsolutePath().getParent())
                .toRealPath()
                .resolve(lockFile.getFileName());
        if (!LOCKED_FILES.add(realPath)) {
            return null;
        }
        LocalFile file = null;
        boolean isLocked = false;
        try {
            file = new LocalFile(realPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            isLocked = file.tryLock();
        } finally {
            if (!isLocked) {
                unlock(realPath, file);
            }
        }
        LocalFile lockedFile = file;
        return isLocked ? () -> unlock(realPath, lockedFile) : null;
    }

    private static void unlock(Path realPath, @Nullable LocalFile file) throws IOException {
        try {
            if (file != null) {
                file.close();
            }
        } finally {
            LOCKED_FILES.remove(realPath);
        }
    }
}
