package dev.attest.bench.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.attest.harness.cluster.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Follows one {@code attest status --watch}, since a new JVM for each reading would disturb the measured waits. */
final class AttestStatusReader implements AssignmentReader {
    /** In changelog offsets. A commit has at least two, so this is at most five seconds. */
    private static final long MAX_STANDBY_LAG = 100;

    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final ChildProcess process;

    /** Replaces {@code logFile}. */
    AttestStatusReader(List<String> command, Path logFile) {
        var unused = logFile.toFile().delete();
        process = new ChildProcess(
                command,
                Map.of("JAVA_OPTS", "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"),
                logFile,
                ChildProcess.Lifetime.ATTACHED);
    }

    @Override
    public Assignment readAssignment() {
        if (!process.isAlive()) {
            process.start();
            return Assignment.UNKNOWN;
        }
        String log = process.readLog();
        // The last line can be incomplete.
        int end = log.lastIndexOf("}\n");
        return end < 0 ? Assignment.UNKNOWN : parseStatus(log.substring(log.lastIndexOf('\n', end) + 1, end + 1));
    }

    @Override
    public void close() {
        process.kill();
    }

    static Assignment parseStatus(String line) {
        JsonNode status;
        try {
            status = line.startsWith("{") ? MAPPER.readTree(line) : MAPPER.missingNode();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<Integer, String> owners = new TreeMap<>();
        Map<Integer, String> firstStandbys = new TreeMap<>();
        boolean isRestoring = false;
        for (JsonNode task : status.path("tasks")) {
            if (task.path("phase").asText().equals("RUNNING")) {
                owners.put(task.path("partition").asInt(), task.path("worker").asText());
            }
            JsonNode standbys = task.path("standbys");
            if (!standbys.isEmpty()) {
                firstStandbys.put(
                        task.path("partition").asInt(),
                        standbys.get(0).path("worker").asText());
            }
            isRestoring |= standbys.size() != 1
                    || !standbys.get(0).path("phase").asText().equals("STANDBY")
                    || standbys.get(0).path("changelog_lag").asLong() > MAX_STANDBY_LAG;
        }
        Optional<String> coordinator = status.path("workers")
                .valueStream()
                .filter(worker -> worker.path("coordinator").asBoolean())
                .map(worker -> worker.path("name").asText())
                .findFirst();
        return new Assignment(owners, firstStandbys, coordinator, isRestoring);
    }
}
