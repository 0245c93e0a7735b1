package dev.attest.bench.system;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The part of the command line that the peers share. */
final class PeerCommand {
    private PeerCommand() {}

    /** Returns a mutable command that runs {@code mainClass} from the build output of {@code module}. */
    static List<String> createCommand(String module, String mainClass, WorkerSpec spec) {
        List<String> command = createPeerCommand(
                module, mainClass, spec.threadCount(), spec.stateDirectory().resolveSibling(""));
        command.addAll(List.of(
                "bootstrap.servers=" + spec.job().bootstrapServers(),
                "state.dir=" + spec.stateDirectory(),
                "payments.input=" + spec.job().inputTopic(),
                "payments.output=" + spec.job().getOutputTopic(),
                "payments.partitions=" + spec.job().partitionCount(),
                "payments.window.seconds=" + Job.WINDOW.toSeconds()));
        return command;
    }

    static List<String> createPeerCommand(String module, String mainClass, int threadCount, Path temporaryDirectory) {
        Path jar = findJar(module);
        List<String> command = createJavaCommand(threadCount, temporaryDirectory);
        command.addAll(List.of("-XX:+UseParallelGC", "-cp", jar + ":" + jar.resolveSibling("lib/*"), mainClass));
        return command;
    }

    static Path findJar(String module) {
        // The launcher of a checkout is attest-cli/target/bin/attest.
        Path target = Installation.getLauncher()
                .resolve("../../../../" + module + "/target")
                .normalize();
        Path jar = target.resolve(module + ".jar");
        if (!Files.exists(jar)) {
            throw new IllegalArgumentException(jar + " is missing: run mvn package -DskipTests -Pflink");
        }
        return jar;
    }

    /** Returns the JVM and the options that do not depend on the system. */
    static List<String> createJavaCommand(int threadCount, Path temporaryDirectory) {
        // The heap of an attest worker, which also holds its stores' memory.
        int heapMebibytes = 800 + 400 * threadCount;
        List<String> command = new ArrayList<>(List.of(
                ChildProcess.getJavaExecutable(),
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-XX:+UseTransparentHugePages",
                "--enable-native-access=ALL-UNNAMED",
                // RocksDB extracts its native library there, and a killed process does not delete it.
                "-Djava.io.tmpdir=" + temporaryDirectory));
        if (Runtime.version().feature() >= 25) {
            command.add("-XX:+UseCompactObjectHeaders");
        }
        return command;
    }
}
