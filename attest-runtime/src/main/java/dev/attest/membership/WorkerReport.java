package dev.attest.membership;

import dev.attest.task.CopyReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker tells the coordinator.
 *
 * @param stalledMs the longest time for which one of its threads has been in one step or has failed to commit, or
 *     for which its checks on Kafka have failed
 * @param isLeaving whether it is shutting down and waits for its tasks to be handed over
 * @param copies every copy on its disk, closed ones included, in partition order
 * @param speed null until it has measured its speed
 */
public record WorkerReport(
        long stalledMs,
        boolean isLeaving,
        List<CopyReport> copies,
        @Nullable SpeedReport speed) {}
