package dev.attest.changelog;

import dev.attest.control.HaltCause;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.SnapshotCatalog;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One task's changelog partition, with the means to reach it. */
public record Changelog(
        TopicPartition partition, Log log, LogReader reader, Scheduling scheduling, Supplier<CommitMemory> memory)
        implements ChangelogAccess {
    /** Creates one whose readers share their memory with no others. */
    public Changelog(TopicPartition partition, Log log, LogReader reader, Scheduling scheduling) {
        this(partition, log, reader, scheduling, () -> new CommitMemory(() -> false));
    }

    public Changelog withMemory(Supplier<CommitMemory> value) {
        return new Changelog(partition, log, reader, scheduling, value);
    }

    public Request<OffsetRange> requestOffsets() {
        return new Request<>("list the offsets of " + partition, scheduling, () -> log.getOffsets(partition));
    }

    /** Checks that the log start has not passed the commits that rebuild the state at {@code lastCommit}, from nothing or a snapshot. */
    public void checkLogStart(long logStart, @Nullable CommitHeader lastCommit) {
        long maxLogStart = lastCommit == null ? 0 : SnapshotCatalog.findMaxLogStart(lastCommit);
        if (logStart > maxLogStart) {
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    partition + " starts at offset " + logStart
                            + (lastCommit == null
                                    ? " and has no commit"
                                    : ", but a rebuild needs it from offset " + maxLogStart)
                            + ": records were deleted");
        }
    }
}
