package dev.attest.metrics;

import dev.attest.api.CounterSpec;
import dev.attest.commit.CommitPhase;
import dev.attest.log.Traffic;
import dev.attest.program.FailurePolicy;
import dev.attest.program.RecordCounts;
import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.task.WorkerListener;
import dev.attest.worker.WorkerStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one worker's metrics, which {@code docs/operations.md} and {@code design/metrics.md} list.
 *
 * <pre>{@code
 * WorkerMetrics metrics = new WorkerMetrics(registry);
 * RunningWorker worker = Attest.start(application, config, metrics);
 * metrics.bindStatus(worker::getStatus);
 * }</pre>
 */
public final class WorkerMetrics implements WorkerListener {
    private static final long MAX_STATUS_AGE_NANOS = Duration.ofMillis(100).toNanos();

    private final MeterRegistry registry;
    private final Timer commitLatency;
    private final Map<CommitPhase, Timer> phaseTimers = new EnumMap<>(CommitPhase.class);
    private final Counter busySeconds;
    private final Counter outputCount;
    private final Counter sessionEndCount;
    private final Counter wipeCount;
    private final Counter failureCount;
    private final Counter truncationCount;
    private final Counter lateCount;
    private final Counter delayedCount;
    private final Map<Integer, List<Meter>> taskMeters = new ConcurrentHashMap<>();
    private final Set<Integer> wipedPartitions = ConcurrentHashMap.newKeySet();
    private final SnapshotMetrics snapshots;
    private final Map<CounterSpec, Counter> jobCounters = new ConcurrentHashMap<>();
    private volatile Consumer<Map<CounterSpec, Long>> counterObserver = increases -> {};
    private @Nullable Supplier<WorkerStatus> statusSource;
    private Map<Integer, CopyReport> copies = Map.of();
    private Map<String, Traffic> traffic = Map.of();
    private long copiesReadNanos;

    public WorkerMetrics(MeterRegistry registry) {
        this.registry = registry;
        snapshots = new SnapshotMetrics(registry);
        commitLatency = Timer.builder("attest.commit.latency")
                .publishPercentileHistogram()
                .maximumExpectedValue(Duration.ofSeconds(10))
                .register(registry);
        for (CommitPhase phase : CommitPhase.values()) {
            phaseTimers.put(phase, registry.timer("attest.commit.phase", "phase", phase.name()));
        }
        busySeconds = Counter.builder("attest.busy").baseUnit("seconds").register(registry);
        outputCount = registry.counter("attest.outputs.committed");
        sessionEndCount = registry.counter("attest.sessions.ended");
        wipeCount = registry.counter("attest.wipes");
        failureCount = registry.counter("attest.record.failures");
        truncationCount = registry.counter("attest.changelog.truncations");
        lateCount = registry.counter("attest.records.late");
        delayedCount = registry.counter("attest.records.delayed");
        // An alert on an increase needs the series to exist before the first event.
        getVerdictCounter(Verdict.Kind.REBUILD, true);
        Stream.of(true, false).forEach(this::getTransferCounter);
        Arrays.stream(FailurePolicy.Outcome.values()).forEach(this::getRemovalCounter);
        Arrays.stream(Verdict.Kind.values()).forEach(kind -> getVerdictCounter(kind, false));
    }

    /** Registers the gauges that read the worker's status. */
    public void bindStatus(Supplier<WorkerStatus> source) {
        synchronized (this) {
            statusSource = source;
            copiesReadNanos = System.nanoTime() - MAX_STATUS_AGE_NANOS;
        }
        for (String client : source.get().traffic().keySet()) {
            registerTrafficCounter("attest.kafka.requests", client, Traffic::requestCount);
            registerTrafficCounter("attest.kafka.sent.bytes", client, Traffic::sentBytes);
            registerTrafficCounter("attest.kafka.received.bytes", client, Traffic::receivedBytes);
        }
        for (PhaseName phase : PhaseName.values()) {
            Gauge.builder("attest.tasks", () -> sumCopies(copy -> copy.phase() == phase ? 1 : 0))
                    .tag("phase", phase.name())
                    .register(registry);
        }
        Gauge.builder(
                        "attest.tasks.without.standby",
                        () -> Math.max(0, source.get().tasksWithoutStandbyCount()))
                .register(registry);
        Gauge.builder("attest.disk", () -> sumCopies(CopyReport::diskBytes))
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("attest.transfers", () -> sumTransfers(transfer -> 1)).register(registry);
        registerTransferGauge("attest.transfer.size", TransferProgress::totalBytes);
        registerTransferGauge("attest.transfer.received", TransferProgress::receivedBytes);
        registerTransferGauge("attest.transfer.verified", TransferProgress::verifiedBytes);
        for (Stall.Cause cause : Stall.Cause.values()) {
            Gauge.builder("attest.tasks.stalled", () -> countStalledTasks(cause, source))
                    .tag("cause", cause.name())
                    .register(registry);
        }
        Gauge.builder(
                        "attest.stalled",
                        () -> streamStalls()
                                        .mapToLong(Stall::durationMs)
                                        .reduce(source.get().report().stalledMs(), Math::max)
                                / 1000.0)
                .baseUnit("seconds")
                .register(registry);
    }

    private void registerTransferGauge(String name, ToLongFunction<TransferProgress> field) {
        Gauge.builder(name, () -> sumTransfers(field)).baseUnit("bytes").register(registry);
    }

    private long sumTransfers(ToLongFunction<TransferProgress> field) {
        return sumCopies(copy -> copy.transfer() == null ? 0 : field.applyAsLong(copy.transfer()));
    }

    @Override
    public void onTransition(int partition, PhaseName from, PhaseName to) {
        if (to == PhaseName.CLOSED) {
            Optional.ofNullable(taskMeters.remove(partition)).ifPresent(meters -> meters.forEach(registry::remove));
        } else {
            taskMeters.computeIfAbsent(partition, this::registerTaskMeters);
        }
        if (from == PhaseName.RUNNING) {
            snapshots.removeTask(partition);
        }
        if (to == PhaseName.STANDBY) {
            wipedPartitions.remove(partition);
        }
    }

    @Override
    public void onVerdict(int partition, Verdict verdict) {
        getVerdictCounter(verdict.kind(), wipedPartitions.remove(partition)).increment();
    }

    @Override
    public void onChangelogTruncation(int partition) {
        truncationCount.increment();
    }

    @Override
    public void onWipe(int partition, String reason) {
        wipedPartitions.add(partition);
        wipeCount.increment();
    }

    @Override
    public void onTransferEnd(int partition, boolean isPublished) {
        getTransferCounter(isPublished).increment();
    }

    @Override
    public void onSnapshotTaken(int partition, long uploadedBytes) {
        snapshots.recordSnapshot(uploadedBytes);
    }

    @Override
    public void onSnapshotFailure(int partition) {
        snapshots.recordFailure();
    }

    @Override
    public void onSnapshotLoad(int partition, boolean isPublished) {
        snapshots.recordLoad(isPublished);
    }

    @Override
    public void onSnapshotStatus(int partition, long ageMs, long changelogBytes) {
        snapshots.updateTask(partition, ageMs, changelogBytes);
    }

    private Counter getTransferCounter(boolean isPublished) {
        return registry.counter("attest.transfers.ended", "outcome", isPublished ? "published" : "failed");
    }

    @Override
    public void onCommit(long latencyMs, int taskCount, int committedOutputCount) {
        commitLatency.record(latencyMs, TimeUnit.MILLISECONDS);
        outputCount.increment(committedOutputCount);
    }

    @Override
    public void onCommitPhase(CommitPhase phase, long durationMs) {
        Objects.requireNonNull(phaseTimers.get(phase)).record(durationMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void onSessionEnd(UUID sessionId, String reason) {
        sessionEndCount.increment();
    }

    @Override
    public void onRecordCounts(RecordCounts increase) {
        lateCount.increment((double) increase.lateCount());
        delayedCount.increment((double) increase.delayedCount());
    }

    /** Publishes the {@code expected} counters before their first increment, and passes all increases on to {@code observer}. */
    public void observeCounters(List<CounterSpec> expected, Consumer<Map<CounterSpec, Long>> observer) {
        expected.forEach(this::getJobCounter);
        counterObserver = observer;
    }

    @Override
    public void onCounterIncreases(Map<CounterSpec, Long> increases) {
        increases.forEach((spec, increase) -> getJobCounter(spec).increment(increase.doubleValue()));
        counterObserver.accept(increases);
    }

    private Counter getJobCounter(CounterSpec spec) {
        return jobCounters.computeIfAbsent(
                spec, absent -> registry.counter("attest.job." + spec.name(), spec.tagName(), spec.tagValue()));
    }

    @Override
    public void onBusyTime(long nanos) {
        busySeconds.increment((double) nanos / 1e9);
    }

    @Override
    public void onRecordFailure(int partition) {
        failureCount.increment();
    }

    @Override
    public void onRecordRemoved(FailurePolicy.Removal removal) {
        getRemovalCounter(removal.outcome()).increment();
    }

    private Counter getRemovalCounter(FailurePolicy.Outcome outcome) {
        return registry.counter("attest.records.removed", "outcome", outcome.name());
    }

    private long countStalledTasks(Stall.Cause cause, Supplier<WorkerStatus> source) {
        long copyCount = streamStalls().filter(stall -> stall.cause() == cause).count();
        return cause == Stall.Cause.UPGRADE_PENDING
                ? Math.max(copyCount, source.get().tasksAwaitingAgreementCount())
                : copyCount;
    }

    private Stream<Stall> streamStalls() {
        return getCopies().values().stream()
                .map(CopyReport::stall)
                .filter(Objects::nonNull)
                .filter(Stall::isSignificant);
    }

    /** A verdict's own reason is free text, so the tag is one of a fixed set. */
    private Counter getVerdictCounter(Verdict.Kind kind, boolean wasWiped) {
        String reason = switch (kind) {
            case REUSE -> "at_last_commit";
            case REPLAY -> "behind_last_commit";
            case REBUILD -> wasWiped ? "damaged_or_too_old" : "no_local_state";
            case HALT -> "needs_operator";
        };
        return registry.counter("attest.verdicts", "verdict", kind.name(), "reason", reason);
    }

    private List<Meter> registerTaskMeters(int partition) {
        String task = Integer.toString(partition);
        return List.of(
                Gauge.builder("attest.task.input.lag", () -> readCopy(partition, CopyReport::inputLag))
                        .tag("task", task)
                        .register(registry),
                Gauge.builder("attest.task.changelog.lag", () -> readCopy(partition, CopyReport::changelogLag))
                        .tag("task", task)
                        .register(registry),
                FunctionCounter.builder(
                                "attest.task.processed",
                                this,
                                metrics -> metrics.readCopy(partition, CopyReport::processedCount))
                        .tag("task", task)
                        .register(registry));
    }

    private void registerTrafficCounter(String name, String client, ToLongFunction<Traffic> field) {
        FunctionCounter.builder(name, this, metrics -> (double) field.applyAsLong(metrics.getTraffic(client)))
                .tag("client", client)
                .register(registry);
    }

    private synchronized Traffic getTraffic(String client) {
        refreshStatus();
        return Objects.requireNonNull(traffic.get(client));
    }

    private synchronized Map<Integer, CopyReport> getCopies() {
        refreshStatus();
        return copies;
    }

    private double readCopy(int partition, ToLongFunction<CopyReport> field) {
        CopyReport copy = getCopies().get(partition);
        return copy == null || field.applyAsLong(copy) < 0 ? Double.NaN : (double) field.applyAsLong(copy);
    }

    private long sumCopies(ToLongFunction<CopyReport> field) {
        return getCopies().values().stream().mapToLong(field).sum();
    }

    /** Reading the status takes time in proportion to the tasks, so the gauges of one scrape share it. */
    private void refreshStatus() {
        if (statusSource != null && System.nanoTime() - copiesReadNanos >= MAX_STATUS_AGE_NANOS) {
            WorkerStatus status = statusSource.get();
            traffic = status.traffic();
            copies = status.report().copies().stream().collect(Collectors.toMap(CopyReport::partition, copy -> copy));
            copiesReadNanos = System.nanoTime();
        }
    }
}
