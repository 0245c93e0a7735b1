package dev.attest.cli.status;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Futures;
import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.placement.ClusterStatus;
import dev.attest.placement.ClusterStatusReader;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;

/** Reads an application's status from Kafka. Only {@link #readCheckedStatus} writes. */
public final class StatusSource implements AutoCloseable {
    private static final long PROBE_TIMEOUT_MS = 10_000;
    private static final long MAX_PROMPT_PROBE_MS = 500;

    private final String applicationId;
    private final Log log;

    public StatusSource(AttestConfig config) {
        applicationId = config.getApplicationId();
        log = KafkaLog.connect(config, applicationId);
    }

    public StatusSource(String bootstrapServers, String applicationId) {
        this(AttestConfig.of(
                Map.of(AttestConfig.BOOTSTRAP_SERVERS, bootstrapServers, AttestConfig.APPLICATION_ID, applicationId)));
    }

    /** Returns empty if no worker has created the application's topics. */
    public Optional<StatusView> findStatus() {
        String changelog = Topics.createInternal(applicationId).getChangelog();
        try {
            return ClusterStatusReader.readStatus(log, applicationId).map(status -> {
                // All requests are sent before the first is awaited, so that they travel in one batch.
                List<CompletableFuture<OffsetRange>> ranges = status.tasks().stream()
                        .map(task -> log.getOffsets(new TopicPartition(changelog, task.partition())))
                        .toList();
                StatusView view = StatusView.createView(
                        applicationId,
                        status,
                        partition -> ranges.get(partition).join().start(),
                        CommittedLags.measureLags(
                                log,
                                changelog,
                                status.inputs(),
                                status.tasks().size(),
                                status.tasks().stream()
                                        .filter(task -> !TaskRow.isAdvancing(task))
                                        .map(ClusterStatus.Task::partition)
                                        .toList()));
                return view.tasks().stream().anyMatch(TaskRow::isOwnerSilent)
                                && log.probeProducerQuota(Topics.createInternal(applicationId)
                                                .getHeartbeat())
                                        .join()
                        ? view.withExceededQuota()
                        : view;
            });
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading the status", e);
        }
    }

    public StatusView readStatus() {
        return findStatus().orElseThrow(() -> new ConfigurationException(describeMissingTopics()));
    }

    private String describeMissingTopics() {
        List<String> expected = Topics.createInternal(applicationId).listAll();
        Set<String> existing = log.describeTopics(expected).join().topics().keySet();
        if (existing.isEmpty()) {
            return "application " + applicationId
                    + " has no topics on this cluster: check --application-id, or start a worker";
        }
        List<String> missing =
                expected.stream().filter(topic -> !existing.contains(topic)).toList();
        return "application " + applicationId
                + (missing.isEmpty()
                        ? " has just created its topics: run the command again"
                        : " lacks the topics " + missing
                                + ": a worker creates them when it starts. See docs/runbook.md if they were deleted");
    }

    /**
     * Like {@link #readStatus}. If no worker has sent a heartbeat, an empty record in the heartbeat partition shows whether one could
     * have. A user without the ACL Write gets no such check.
     */
    StatusView readCheckedStatus() {
        StatusView status = readStatus();
        if (!status.workers().isEmpty() || status.tasks().stream().noneMatch(TaskRow::hasNoLiveOwner)) {
            return status;
        }
        TopicPartition heartbeats = Topics.createInternal(applicationId).getHeartbeat();
        long startMs = Clock.SYSTEM.getMonotonicMs();
        try {
            log.append(heartbeats, null, null)
                    .orTimeout(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .anyMatch(AuthorizationException.class::isInstance)) {
                return status;
            }
            return status.withHiddenHeartbeats(
                    e.getCause() instanceof TimeoutException
                            ? heartbeats + " has not confirmed one within " + PROBE_TIMEOUT_MS + " ms"
                            : Futures.describeError(Futures.unwrapCause(e)));
        }
        // What has delayed the record can have hidden heartbeats until now.
        return Clock.SYSTEM.getMonotonicMs() - startMs > MAX_PROMPT_PROBE_MS ? readStatus() : status;
    }

    /** Polls until the application exists and its status satisfies {@code condition}. */
    public StatusView waitForStatus(String description, Predicate<StatusView> condition) {
        AtomicReference<StatusView> match = new AtomicReference<>();
        ClusterAdmin.waitUntil(description, () -> {
            findStatus().filter(condition).ifPresent(match::set);
            return match.get() != null;
        });
        return Objects.requireNonNull(match.get());
    }

    /** Throws {@link IllegalStateException} if a worker of the application is alive. */
    public static void requireStopped(AttestConfig config) {
        try (StatusSource source = new StatusSource(config)) {
            List<String> names = source.findStatus().stream()
                    .flatMap(status -> status.workers().stream())
                    .map(row -> row.worker().name())
                    .toList();
            if (!names.isEmpty()) {
                throw new IllegalStateException("application " + config.getApplicationId()
                        + " is running: stop these workers first: " + String.join(", ", names));
            }
            RunningWorkerCheck.findRunningWorker(
                            source.log, source.applicationId, worker -> true, new BlockingScheduling())
                    .ifPresent(worker -> {
                        throw new IllegalStateException("application " + source.applicationId
                                + " is running: stop worker " + worker + " and all others first");
                    });
        }
    }

    @Override
    public void close() {
        log.close();
    }
}
