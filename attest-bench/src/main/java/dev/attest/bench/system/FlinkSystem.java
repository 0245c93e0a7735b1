package dev.attest.bench.system;

import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;

/** Flink in one JVM. It has no standby, and its checkpoints are in its state directory. */
record FlinkSystem(String name, List<String> properties) implements SystemUnderTest {
    @Override
    public List<String> createCommand(WorkerSpec spec) {
        List<String> command =
                PeerCommand.createCommand("attest-bench-flink", "dev.attest.bench.peer.flink.FlinkPayments", spec);
        command.add("parallelism.default=" + spec.threadCount());
        if (spec.traffic() == WorkerSpec.Traffic.BACKLOG) {
            // Each checkpoint flushes the memtables, so a backlog drains faster with fewer checkpoints.
            command.add("execution.checkpointing.interval=2s");
        }
        command.addAll(properties);
        return command;
    }

    @Override
    public List<String> listChangelogTopics(Job job) {
        return List.of();
    }

    @Override
    public boolean canImportIds() {
        return false;
    }

    @Override
    public boolean isDistributed() {
        return false;
    }

    @Override
    public AssignmentReader openAssignmentReader(Job job, Admin admin, Path logFile) {
        return () -> Assignment.UNKNOWN;
    }
}
