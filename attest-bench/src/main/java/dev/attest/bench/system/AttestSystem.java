package dev.attest.bench.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    public List<String> listChangelogTopics(Job job) {
        return List.of(job.applicationId() + "-changelog");
    }

    @Override
    public Assignment readAssignment(Job job, Admin admin) {
        ProcessBuilder command = new ProcessBuilder(
                        launcher.toString(),
                        "status",
                        "--json",
                        "--bootstrap-server=" + job.bootstrapServers(),
                        "--application-id=" + job.applicationId())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        try (var output = command.start().getInputStream()) {
            JsonNode status = new ObjectMapper().readTree(output);
            Map<Integer, String> owners = new TreeMap<>();
            for (JsonNode task : status.path("tasks")) {
                if (task.path("phase").asText().equals("RUNNING")) {
                    owners.put(
                            task.path("partition").asInt(), task.path("worker").asText());
                }
            }
            Optional<String> coordinator = status.path("workers")
                    .valueStream()
                    .filter(worker -> worker.path("coordinator").asBoolean())
                    .map(worker -> worker.path("name").asText())
                    .findFirst();
            return new Assignment(owners, coordinator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path writeConfigFile(WorkerSpec spec) {
        List<String> lines = new ArrayList<>(List.of("worker.name=" + spec.getName()));
        lines.addAll(properties);
        try {
            return Files.write(spec.stateDirectory().resolveSibling(spec.getName() + ".properties"), lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
