package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableJob;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Background work that writes at most one file. */
final class RunJob<T> implements TableJob {
    private final long costBytes;
    private final Function<JobContext, @Nullable T> work;
    private final Consumer<@Nullable T> installer;
    private @Nullable T result;
    private long outputBytes;

    RunJob(long costBytes, Function<JobContext, @Nullable T> work, Consumer<@Nullable T> installer) {
        this.costBytes = costBytes;
        this.work = work;
        this.installer = installer;
    }

    /** Returns a job that reads {@code inputBytes} and writes at most about as many. */
    static <T> RunJob<T> createMerge(
            long inputBytes, Function<JobContext, @Nullable T> work, Consumer<@Nullable T> installer) {
        RunJob<T> job = new RunJob<T>(inputBytes, work, installer);
        job.outputBytes = inputBytes;
        return job;
    }

    @Override
    public long getOutputBytes() {
        return outputBytes;
    }

    @Override
    public long getCostBytes() {
        return costBytes;
    }

    @Override
    public void run(JobContext context) {
        result = work.apply(context);
    }

    @Override
    public void install() {
        installer.accept(result);
    }
}
