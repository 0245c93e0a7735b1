package dev.attest.faults.snapshot;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Starts MirrorMaker 2 with the settings of {@code docs/regions.md}. */
final class MirrorMaker {
    private MirrorMaker() {}

    /** {@code name} keeps the state of one mirror apart from that of others. */
    static ChildProcess startMirror(String name, LocalCluster source, LocalCluster target, Path directory)
            throws IOException {
        Path settings = Files.writeString(directory.resolve(name + ".properties"), """
                clusters = SOURCE, target
                SOURCE.bootstrap.servers = %s
                target.bootstrap.servers = %s
                SOURCE->target.enabled = true
                SOURCE->target.topics = payments,merchant-totals
                replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy
                SOURCE.consumer.isolation.level = read_committed
                target.exactly.once.source.support = enabled
                dedicated.mode.enable.internal.rest = true
                listeners = http://127.0.0.1:%d
                emit.heartbeats.enabled = false
                emit.checkpoints.enabled = false
                emit.offset-syncs.enabled = false
                sync.topic.acls.enabled = false
                replication.factor = 1
                config.storage.replication.factor = 1
                offset.storage.replication.factor = 1
                offset.storage.partitions = 1
                status.storage.replication.factor = 1
                status.storage.partitions = 1
                plugin.discovery = service_load
                """.replace("SOURCE", name)
                .formatted(source.getBootstrapServers(), target.getBootstrapServers(), FreePorts.choosePort()));
        Path libraries = Installation.getBrokerLibraryDirectory()
                .resolve("../../mirror/target/lib")
                .normalize();
        return target.startProcess(
                name,
                List.of(
                        ChildProcess.getJavaExecutable(),
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                        "-cp",
                        libraries + "/*",
                        "org.apache.kafka.connect.mirror.MirrorMaker",
                        settings.toString(),
                        "--clusters",
                        "target"),
                Map.of());
    }
}
