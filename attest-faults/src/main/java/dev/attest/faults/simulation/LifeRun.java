package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.life.CounterJob;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.LifeModel;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What the steps of one {@link LifeSimulation} share: the running region, the load, the model's checks and the snapshots. */
final class LifeRun {
    /** Longer than any delay of a marker. */
    static final long MARKER_DELAY_MS = 500;

    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.CRASH_OF_ALL,
            Fault.CRASH_AFTER_TRANSITION,
            Fault.CRASH_IN_DISK_OPERATION,
            Fault.GRACEFUL_STOP,
            Fault.PROCESS_PAUSE,
            Fault.THREAD_PAUSE,
            Fault.PAUSE_AFTER_TRANSITION,
            Fault.NETWORK_PARTITION,
            Fault.LEADER_OUTAGE,
            Fault.LOST_DISK,
            Fault.CONTROL_COMPACTION);

    /** The workers' clocks are wrong by up to years. */
    private static final long RETENTION_MS = Duration.ofDays(36_500).toMillis();

    final Scheduler scheduler;
    final Coverage coverage = new Coverage();
    final Recorder recorder;
    final Environment template;
    final int taskCount;
    final List<Fault> faults;
    final LifeJob job;
    final LifeModel model;
    final LifeProducer producer;
    final @Nullable LifeImports imports;
    final List<String> steps = new ArrayList<>();
    final List<String> inputTopics = new ArrayList<>(List.of(LifeJob.INPUT));

    /** For each topic of the running region, the record counts that a mirror must have reached for a snapshot to fit. */
    final Map<TopicPartition, Integer> minMirroredCounts = new HashMap<>();

    final Set<String> snapshotDirectories = new HashSet<>();
    LifeRegion region;
    boolean areSnapshotsBlocked;
    private long loadGeneration;
    private @Nullable UUID lastStoredChangelogId;

    /** {@code trace} receives one line per event. */
    LifeRun(long seed, @Nullable Consumer<String> trace) {
        scheduler = new Scheduler(seed);
        recorder = new Recorder(scheduler, coverage, trace);
        taskCount = scheduler.drawElement(List.of(1, 1, 2, 3));
        Scenario scenario = Scenario.drawForRegions(
                        scheduler,
                        taskCount,
                        scheduler.drawElement(List.of(1, 2, 2, 3)),
                        scheduler.drawElement(List.of(300L, 3_000L)),
                        scheduler.drawChance(0.2) ? FeatureLevel.LEVEL_4 : FeatureLevel.LATEST)
                .withUpgradeTime(scheduler.getRandom().nextLong(10_000, 60_000));
        template = new Environment(
                scheduler, scenario, new SimulatedCluster(scheduler), new PaymentsWorkload(scheduler, 1), recorder);
        double faultProbability = scheduler.drawElement(List.of(0.0, 0.3, 0.7));
        faults = FAULTS.stream()
                .filter(fault -> scheduler.drawChance(faultProbability))
                .toList();
        job = scheduler.drawChance(0.5)
                ? new PaymentsJob(scheduler, taskCount, coverage)
                : new CounterJob(scheduler, taskCount, coverage);
        model = job.getModel();
        producer = new LifeProducer(scheduler, model, taskCount);
        imports =
                job instanceof PaymentsJob payments ? new LifeImports(scheduler, payments.getModel(), producer) : null;
        long intervalMs = scheduler.drawElement(List.of(5_000L, 20_000L, 3_600_000L));
        template.bucket()
                .setSettings(process -> new SnapshotSettings(SimulatedRegion.STORE, false, intervalMs, RETENTION_MS));
        region = new LifeRegion(template, job);
        template.bucket().setInterceptor(this::interceptCall);
    }

    private void interceptCall(
            @Nullable WorkerProcess process, SimulatedBucket.Operation operation, String key, SimulatedBucket.Call call)
            throws IOException {
        boolean isSnapshot =
                operation == SimulatedBucket.Operation.PUT && (key.endsWith(".run") || key.endsWith(".manifest"));
        if ((isSnapshot && areSnapshotsBlocked)
                || (process != null && !faults.isEmpty() && scheduler.drawChance(0.01))) {
            throw new IOException("the store refuses the request");
        }
        call.apply();
        // A failover uses only the snapshots of the last changelog that has any.
        if (operation == SimulatedBucket.Operation.PUT
                && key.endsWith(".confirmed")
                && key.contains(region.getChangelogId().toString())
                && snapshotDirectories.add(key.substring(0, key.lastIndexOf('/')))) {
            markMirrorMinimum();
            lastStoredChangelogId = region.getChangelogId();
        }
    }

    void noteStep(String name) {
        steps.add(name);
        recorder.note("life: " + name, "");
    }

    LifeOperator getOperator() {
        return new LifeOperator(region, job, imports, () -> Objects.requireNonNull(lastStoredChangelogId));
    }

    void sendRecords(Set<String> excludedKeys) {
        for (long count = 1 + scheduler.drawLogUniform(30); count > 0; count--) {
            producer.sendRandomRecord(region.getCluster(), scheduler.drawElement(job.listInputs()), excludedKeys);
        }
    }

    /** Sends records at random times of the next 20 s, or until {@link #stopLoad}. */
    void startLoad(Set<String> excludedKeys) {
        long generation = ++loadGeneration;
        for (long count = scheduler.drawLogUniform(8); count > 0; count--) {
            scheduler.schedule(scheduler.drawLogUniform(20_000), () -> {
                if (generation == loadGeneration) {
                    sendRecords(excludedKeys);
                }
            });
        }
    }

    void stopLoad() {
        loadGeneration++;
    }

    void runLoad() {
        for (long count = 1 + scheduler.drawLogUniform(4); count > 0; count--) {
            sendRecords(Set.of());
            region.runFor(scheduler.drawLogUniform(2_000));
        }
    }

    /** Returns whether all input has its results. */
    boolean checkResults() {
        boolean isComplete = true;
        for (int task = 0; task < taskCount; task++) {
            int selectedTask = task;
            isComplete &= model.checkResults(
                    task,
                    region.readRecords(LifeJob.OUTPUT, task),
                    region.listPartitions(job.listInputs()).stream()
                            .filter(partition -> partition.getName().partition() % taskCount == selectedTask)
                            .map(partition -> partition.readCommitted(0))
                            .toList());
        }
        return isComplete;
    }

    void waitForResults() {
        stopLoad();
        region.runFor(MARKER_DELAY_MS);
        region.waitUntil("all results", () -> region.areTasksRunning() && checkResults());
    }

    /** Lets the results show the state of every key. */
    void probeState() {
        producer.keys.forEach(
                key -> producer.sendNewRecord(region.getCluster(), scheduler.drawElement(job.listInputs()), key));
        sendRecords(Set.of());
        waitForResults();
    }

    void takeSnapshot() {
        areSnapshotsBlocked = false;
        getOperator().createSnapshots();
        markMirrorMinimum();
        if (imports != null) {
            imports.markSnapshot();
        }
    }

    void markMirrorMinimum() {
        minMirroredCounts.clear();
        listMirroredPartitions()
                .forEach(partition -> minMirroredCounts.put(
                        partition.getName(), partition.readCommitted(0).size()));
    }

    List<SimulatedPartition> listMirroredPartitions() {
        return region.listPartitions(
                Stream.concat(inputTopics.stream(), Stream.of(LifeJob.OUTPUT)).toList());
    }

    void stopWorkers() {
        if (scheduler.drawChance(0.5)) {
            region.stopWorkersGracefully();
        } else {
            region.stopWorkers();
        }
    }
}
