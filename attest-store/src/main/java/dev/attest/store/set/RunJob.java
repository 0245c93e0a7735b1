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

    RunJob(long costBytes, Function<JobContext, @Nullable T> work, Consumer<@Nullable T> installer) {
        this.costBytes = costBytes;
        this.work = work;
        this.installer = installer;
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
