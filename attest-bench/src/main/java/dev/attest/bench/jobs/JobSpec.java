package dev.attest.bench.jobs;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What the benchmark tells a worker of either system about its job. */
public record JobSpec(String applicationId, JobKind kind, long windowMs) {
    /** Reverses {@link #formatArguments}, and removes the properties that are not the system's own. */
    public static JobSpec extractFrom(Map<String, String> properties) {
        return new JobSpec(
                Objects.requireNonNull(properties.get("application.id"), "application.id"),
                JobKind.valueOf(Objects.requireNonNull(properties.remove("job.kind"), "job.kind")),
                Long.parseLong(Objects.requireNonNull(properties.remove("job.window.ms"), "job.window.ms")));
    }

    List<String> formatArguments() {
        return List.of("application.id=" + applicationId, "job.kind=" + kind.name(), "job.window.ms=" + windowMs);
    }

    public Duration getWindow() {
        return Duration.ofMillis(windowMs);
    }

    public String getEventTopic() {
        return applicationId + "-events";
    }

    public String getTableTopic() {
        return applicationId + "-cards";
    }

    public String getResultTopic() {
        return applicationId + "-results";
    }
}
