package dev.attest.task;

import dev.attest.control.LogMonitor;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.program.Program;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.StateDirectory;
import org.apache.kafka.common.TopicPartition;

/** What all tasks of a worker share. Thread-safe. */
public record TaskContext(
        WorkerSettings settings,
        Program program,
        Log log,
        StateDirectory directory,
        DiskSpace diskSpace,
        OwnershipContext ownership,
        LogMonitor monitor,
        Clock clock,
        WorkerListener listener) {
    Request<OffsetRange> requestOffsets(TopicPartition partition, TaskHost host) {
        return new Request<>("list the offsets of " + partition, host, () -> log.getOffsets(partition));
    }
}
