package dev.attest.store.engine;

import dev.attest.store.error.StoreException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.table.JobContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Work on another thread, whose outcome the store's thread polls. A failed or cancelled job holds no data or file. */
final class BackgroundJob implements Runnable, JobContext {
    private final TaskDirectory directory;
    private final SplittableRandom random;
    private final List<BlockFileWriter> writers = new ArrayList<>();
    private @Nullable Consumer<JobContext> work;
    private @Nullable Throwable failure;
    private volatile boolean isCancelled;
    private volatile boolean isDone;
    private volatile Runnable yieldAction = () -> {};
    private volatile Runnable pauseAction = () -> {};
    private volatile Runnable doneAction = () -> {};

    BackgroundJob(TaskDirectory directory, long seed, Consumer<JobContext> work) {
        this.directory = directory;
        random = new SplittableRandom(seed);
        this.work = work;
    }

    @Override
    public synchronized void run() {
        Consumer<JobContext> pendingWork = work;
        work = null;
        try {
            if (pendingWork != null) {
                pendingWork.accept(this);
            }
        } catch (RuntimeException | Error e) {
            failure = e;
            List<BlockFileWriter> unusedWriters = List.copyOf(writers);
            closeFiles();
            if (e instanceof RuntimeException) {
                // On a full disk, the checkpoints of other tasks need this space.
                unusedWriters.forEach(BlockFileWriter::deleteFile);
            }
        } finally {
            isDone = true;
            doneAction.run();
        }
    }

    boolean isDone() {
        return isDone;
    }

    boolean isCancelled() {
        return isCancelled;
    }

    /** Returns the files of a job that is done, which the caller now owns, or rethrows its failure. */
    synchronized List<BlockFile> takeFiles() {
        if (failure instanceof Error error) {
            throw error;
        }
        if (failure != null) {
            throw failure instanceof StoreException exception
                    ? exception
                    : new StoreException("a background job failed: " + failure, failure);
        }
        List<BlockFile> files = writers.stream()
                .map(writer -> Objects.requireNonNull(writer.getResult(), "a job did not finish its file"))
                .toList();
        writers.clear();
        return files;
    }

    /** Waits only if the job is executing. After this call it performs no further operation. */
    void cancel() {
        isCancelled = true;
        synchronized (this) {
            work = null;
            closeFiles();
        }
    }

    @Override
    public synchronized BlockFileWriter createFile() {
        BlockFileWriter writer = directory.createFile(random.nextLong(), this::checkCancelled);
        writers.add(writer);
        return writer;
    }

    @Override
    public void checkCancelled() {
        pauseAction.run();
        if (isCancelled) {
            throw new CancellationException("the store was closed");
        }
    }

    /** {@code action} runs on the job's thread, after {@link #isDone} has become true. */
    void setDoneAction(Runnable action) {
        doneAction = action;
    }

    /** {@code action} precedes each check for a cancellation, and can block. */
    void setPauseAction(Runnable action) {
        pauseAction = action;
    }

    void setYieldAction(Runnable action) {
        yieldAction = action;
    }

    @Override
    public void yieldToLookups() {
        checkCancelled();
        yieldAction.run();
    }

    private void closeFiles() {
        writers.forEach(BlockFileWriter::abandon);
        writers.clear();
    }
}
