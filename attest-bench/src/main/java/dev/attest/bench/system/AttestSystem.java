package dev.attest.bench.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;

/**
 * This product, with its default settings.
 *
 * @param launcher the {@code attest} script of any checkout or distribution
 * @param properties {@code name=value} lines for the configuration file
 */
public record AttestSystem(String name, Path launcher, List<String> properties) implements SystemUnderTest {
    @Override
    public List<String> createCommand(WorkerSpec spec) {
        return List.of(
                launcher.toString(),
                "payments",
                "--bootstrap-server=" + spec.job().bootstrapServers(),
                "--state-directory=" + spec.stateDirectory(),
                "--application-id=" + spec.job().applicationId(),
                "--input=" + spec.job().inputTopic(),
                "--output=" + spec.job().getOutputTopic(),
                "--threads=" + spec.threadCount(),
                "--standby-replicas=" + spec.standbyCount(),
                "--window=" + Job.WINDOW.toDays() + "d",
                "--config=" + writeConfigFile(spec));
    }

    @Override
    public List<String> createLibraryCommand(Class<?> attestClass, Class<?> streamsClass, Path temporaryDirectory) {
        return createLibraryCommand(attestClass, temporaryDirectory);
    }

    /** Uses the launcher's jars, but only the JVM options that the manual recommends to users of the library. */
    public List<String> createLibraryCommand(Class<?> mainClass, Path temporaryDirectory) {
        List<String> command = PeerCommand.createJavaCommand(1, temporaryDirectory);
        String classPath = PeerCommand.findJar("attest-bench") + ":" + launcher.resolveSibling("../lib/*");
        command.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-cp", classPath, mainClass.getName()));
        command.addAll(properties);
        return command;
    }

    @Override
    public List<String> listChangelogTopics(Job job) {
        return List.of(job.applicationId() + "-changelog");
    }

    @Override
    public AssignmentReader openAssignmentReader(Job job, Admin admin, Path logFile) {
        return new AttestStatusReader(
                List.of(
                        launcher.toString(),
                        "status",
                        "--json",
                        "--watch",
                        "--bootstrap-server=" + job.bootstrapServers(),
                        "--application-id=" + job.applicationId()),
                logFile);
    }

    private Path writeConfigFile(WorkerSpec spec) {
        List<String> lines = new ArrayList<>(List.of("worker.name=" + spec.getName(), "client.id=" + spec.getName()));
        lines.addAll(properties);
        try {
            return Files.write(spec.stateDirectory().resolveSibling(spec.getName() + ".properties"), lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
