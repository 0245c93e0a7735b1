package dev.attest.store.set;

import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableJob;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Background work that writes at most one run. */
final class RunJob implements TableJob {
    private final long costBytes;
    private final Function<JobContext, @Nullable Run> work;
    private final Consumer<@Nullable Run> installer;
    private @Nullable Run result;

    RunJob(long costBytes, Function<JobContext, @Nullable Run> work, Consumer<@Nullable Run> installer) {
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
