package dev.attest.faults.simulation;

import dev.attest.api.StartPosition;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.life.CounterJob;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.LifeModel;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.StoredContext;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * An application's whole life: a random sequence of {@link Step}s under load and faults, which a {@link LifeModel} judges. Each
 * step is exact, or is refused with a way on that a {@link LifeOperator} takes.
 */
final class LifeSimulation {
    enum Step {
        LOAD,
        DEPLOYMENT,
        ERASURE,
        IMPORT,
        GROWTH,
        SNAPSHOT,
        BLOCKED_SNAPSHOTS,
        WAITING_REGION,
        LOST_TOPICS,
        FAILOVER
    }

    private static final List<Step> WEIGHTED_STEPS = Stream.concat(
                    Stream.of(Step.values()),
                    Stream.of(Step.DEPLOYMENT, Step.DEPLOYMENT, Step.ERASURE, Step.LOST_TOPICS, Step.FAILOVER))
            .toList();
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

    /** Longer than any delay of a marker. */
    private static final long MARKER_DELAY_MS = 500;

    /** Longer than the faults of a step, and than the time for which an absent worker delays a change. */
    private static final long ABSENCE_TIMEOUT_MS = 35_000;

    private final Scheduler scheduler;
    private final Coverage coverage = new Coverage();
    private final Recorder recorder;
    private final Environment template;
    private final int taskCount;
    private final List<Fault> faults;
    private final LifeJob job;
    private final LifeModel model;
    private final LifeProducer producer;
    private final @Nullable LifeImports imports;
    private final boolean hasStartPosition;
    private final List<Step> plannedSteps;
    private final List<String> steps = new ArrayList<>();
    private final List<String> inputTopics = new ArrayList<>(List.of(LifeJob.INPUT));
    private final List<String> formerClusterIds = new ArrayList<>();

    /** For each topic of the running region, the record counts that a mirror must have reached for a snapshot to fit. */
    private final Map<TopicPartition, Integer> minMirroredCounts = new HashMap<>();

    private final Set<String> snapshotDirectories = new HashSet<>();
    private LifeRegion region;
    private @Nullable LifeRegion waitingRegion;
    private boolean areSnapshotsBlocked;
    private long loadGeneration;
    private @Nullable UUID lastStoredChangelogId;

    /** {@code trace} receives one line per event. */
    LifeSimulation(long seed, @Nullable Consumer<String> trace) {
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
        // No change of the workers' timing affects what is drawn here.
        hasStartPosition = scheduler.drawChance(0.35);
        plannedSteps = Stream.generate(() -> scheduler.drawElement(WEIGHTED_STEPS))
                .limit(scheduler.getRandom().nextInt(4, 11))
                .toList();
        region = new LifeRegion(template, job);
    }

    /** Runs to the end and returns what was reached, or throws {@link AssertionError} with the steps so far. */
    Coverage run() {
        recorder.note("runs", template.scenario().toString());
        template.bucket().setInterceptor(this::interceptCall);
        try {
            startApplication();
            plannedSteps.forEach(this::runStep);
            probeState();
        } catch (LifeModel.ExcusedFailure e) {
            recorder.note("life: ended by a wrong result that a plan has printed: " + e.getMessage(), "");
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(
                    (e instanceof AssertionError ? e.getMessage() : e.toString()) + "\n  after " + steps, e);
        }
        coverage.add("virtual seconds", scheduler.getMonotonicMs() / 1000);
        return coverage;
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

    private void noteStep(String name) {
        steps.add(name);
        recorder.note("life: " + name, "");
    }

    private LifeOperator getOperator() {
        return new LifeOperator(region, job, imports, () -> Objects.requireNonNull(lastStoredChangelogId));
    }

    private void startApplication() {
        noteStep(imports == null ? "library job" : "payments job");
        if (template.scenario().settings().maxFeatureLevel() != FeatureLevel.LATEST) {
            noteStep("feature level 4 until a later restart");
        }
        if (hasStartPosition) {
            noteStep("start position");
            // An ID that recurs in every window before the start is a known issue.
            recorder.note("life: avoided: a second retry before the start position", "");
            region.stopWorkers();
            producer.sendHistory(region.getCluster(), LifeJob.INPUT);
            region.runFor(MARKER_DELAY_MS);
            Instant timestamp = Instant.ofEpochMilli(producer.getEventTimeMs() + 1);
            producer.excludeLateRecords();
            if (job instanceof PaymentsJob payments) {
                payments.setStart(scheduler.drawChance(0.5) ? StartPosition.END : StartPosition.atTimestamp(timestamp));
            } else if (job instanceof CounterJob counter) {
                counter.startAtEnd(LifeJob.INPUT);
            }
            region.setApplication(job.createApplication(region.heldInputs));
            region.startWorkers();
        }
        region.waitUntil("the first start", region::areTasksRunning);
        sendRecords(Set.of());
        takeSnapshot();
    }

    private void runStep(Step step) {
        if (scheduler.drawChance(0.6)) {
            region.startFaults(faults);
        }
        switch (step) {
            case LOAD -> {
                noteStep("load");
                runLoad();
                probeState();
            }
            case DEPLOYMENT -> deployVersion();
            case ERASURE -> eraseKey(scheduler.drawElement(producer.keys));
            case IMPORT -> importRows();
            case GROWTH -> growInput(scheduler.drawElement(job.listInputs()));
            case SNAPSHOT -> {
                noteStep("snapshot");
                startLoad(Set.of());
                takeSnapshot();
            }
            case BLOCKED_SNAPSHOTS -> {
                noteStep("blocked snapshots");
                areSnapshotsBlocked = true;
            }
            case WAITING_REGION -> {
                noteStep("waiting region");
                getWaitingRegion();
            }
            case LOST_TOPICS -> loseTopics();
            case FAILOVER -> failOver();
        }
        stopLoad();
        if (scheduler.drawChance(0.7)) {
            runLoad();
        }
        checkResults();
        if (!region.refusals.isEmpty()) {
            throw new AssertionError("a worker was refused: " + region.refusals);
        }
    }

    private void sendRecords(Set<String> excludedKeys) {
        for (long count = 1 + scheduler.drawLogUniform(30); count > 0; count--) {
            producer.sendRandomRecord(region.getCluster(), scheduler.drawElement(job.listInputs()), excludedKeys);
        }
    }

    /** Sends records at random times of the next 20 s, or until {@link #stopLoad}. */
    private void startLoad(Set<String> excludedKeys) {
        long generation = ++loadGeneration;
        for (long count = scheduler.drawLogUniform(8); count > 0; count--) {
            scheduler.schedule(scheduler.drawLogUniform(20_000), () -> {
                if (generation == loadGeneration) {
                    sendRecords(excludedKeys);
                }
            });
        }
    }

    private void stopLoad() {
        loadGeneration++;
    }

    private void runLoad() {
        for (long count = 1 + scheduler.drawLogUniform(4); count > 0; count--) {
            sendRecords(Set.of());
            region.runFor(scheduler.drawLogUniform(2_000));
        }
    }

    /** Returns whether all input has its results. */
    private boolean checkResults() {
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

    private void waitForResults() {
        stopLoad();
        region.runFor(MARKER_DELAY_MS);
        region.waitUntil("all results", () -> region.areTasksRunning() && checkResults());
    }

    /** Lets the results show the state of every key. */
    private void probeState() {
        producer.keys.forEach(
                key -> producer.sendNewRecord(region.getCluster(), scheduler.drawElement(job.listInputs()), key));
        sendRecords(Set.of());
        waitForResults();
    }

    private void takeSnapshot() {
        areSnapshotsBlocked = false;
        getOperator().createSnapshots();
        markMirrorMinimum();
        if (imports != null) {
            imports.markSnapshot();
        }
    }

    private void markMirrorMinimum() {
        minMirroredCounts.clear();
        listMirroredPartitions()
                .forEach(partition -> minMirroredCounts.put(
                        partition.getName(), partition.readCommitted(0).size()));
    }

    private List<SimulatedPartition> listMirroredPartitions() {
        return region.listPartitions(
                Stream.concat(inputTopics.stream(), Stream.of(LifeJob.OUTPUT)).toList());
    }

    /** The other workers apply the canary's window until its rollback. */
    private void runCanary(PaymentsJob payments) {
        noteStep("canary with a longer window");
        checkResults();
        long windowSeconds = 2 * payments.getWindowSeconds();
        payments.getModel().beginDeployment(windowSeconds);
        // A fault would restart a further worker with the canary's version.
        region.stopFaults();
        waitForResults();
        region.waitUntil("every worker's start", region::haveWorkersJoined);
        Machine canary = scheduler.drawElement(region.listMachines());
        for (long seconds : List.of(windowSeconds, payments.getWindowSeconds())) {
            region.setApplication(payments.createApplication(region.heldInputs, seconds));
            region.restartWorker(canary);
            region.waitUntil("the canary's start", region::haveWorkersJoined);
            runLoad();
        }
    }

    private void deployVersion() {
        if (job instanceof PaymentsJob payments && region.listMachines().size() > 1 && scheduler.drawChance(0.25)) {
            runCanary(payments);
            return;
        }
        String topic = "input-" + inputTopics.size();
        inputTopics.add(topic);
        region.createTopic(topic);
        if (job instanceof CounterJob) {
            for (long count = scheduler.drawLogUniform(10); count > 0; count--) {
                producer.sendRandomRecord(region.getCluster(), topic, Set.of());
            }
            region.runFor(MARKER_DELAY_MS);
        }
        checkResults();
        List<String> formerInputs = job.listInputs();
        noteStep(job.beginDeployment(topic));
        if (!job.listInputs().contains(topic)) {
            inputTopics.remove(topic);
        }
        // The end of an added input is fixed at an unknown time.
        if (formerInputs.containsAll(job.listInputs())) {
            startLoad(Set.of());
        }
        restartWorkers();
        job.endDeployment();
        if (waitingRegion != null && scheduler.drawChance(0.7)) {
            updateWaitingRegion(waitingRegion);
        }
    }

    /** Restarts one worker at a time, and returns once the current version has given a result. */
    private void restartWorkers() {
        region.setApplication(job.createApplication(region.heldInputs));
        region.listMachines().forEach(region::restartWorker);
        producer.sendNewRecord(region.getCluster(), LifeJob.INPUT, scheduler.drawElement(producer.keys));
        region.runFor(MARKER_DELAY_MS);
        long removalTimeMs = scheduler.getMonotonicMs() + ABSENCE_TIMEOUT_MS;
        BooleanSupplier hasEnded = () -> !region.refusals.isEmpty() || checkResults();
        region.waitUntil("the deployment", () -> hasEnded.getAsBoolean() || scheduler.getMonotonicMs() > removalTimeMs);
        if (!hasEnded.getAsBoolean() && region.hasReplacedDisk()) {
            recorder.note("life: way on: upgrade remove --absent", region.describeProblems());
            ChangingJobRun.removeAbsentWorkers(region.environment, region.fleet);
        }
        region.waitUntil("the deployment", hasEnded);
        if (!region.refusals.isEmpty() && job instanceof CounterJob && job.followAdvice(region.refusals.get(0))) {
            recorder.note("life: way on: a drop instead of a rollback", region.refusals.get(0));
            region.stopWorkers();
            region.refusals.clear();
            region.startWorkers();
            restartWorkers();
        }
    }

    private void eraseKey(String key) {
        if (scheduler.drawChance(0.75)) {
            noteStep("erasure");
            startLoad(Set.of(key));
            getOperator().eraseSubject(key);
            addErasure(key);
            return;
        }
        noteStep("erasure without a worker");
        stopWorkers();
        sendRecords(Set.of());
        region.runFor(MARKER_DELAY_MS);
        if (getOperator().tryErasure(key, Duration.ofSeconds(2))) {
            throw new AssertionError("an erasure has succeeded without a worker");
        }
        addErasure(key);
        producer.sendNewRecord(region.getCluster(), scheduler.drawElement(job.listInputs()), key);
        region.startWorkers();
        if (!getOperator().tryErasure(key, Duration.ofMillis(LifeRegion.TIMEOUT_MS))) {
            throw new AssertionError("timeout for the erasure: " + region.describeProblems());
        }
    }

    private void addErasure(String key) {
        stopLoad();
        job.addErasure(key);
    }

    private void importRows() {
        if (imports != null) {
            noteStep("import");
            waitForResults();
            imports.importRows(region);
        }
    }

    private void growInput(String topic) {
        if (region.listPartitions(List.of(topic)).size() < 4 * taskCount) {
            noteStep("growth");
            IntStream.range(0, taskCount).forEach(index -> region.getCluster().addPartition(topic));
        }
    }

    private void stopWorkers() {
        if (scheduler.drawChance(0.5)) {
            region.stopWorkersGracefully();
        } else {
            region.stopWorkers();
        }
    }

    private void loseTopics() {
        Topics topics = region.environment.getTopics();
        UUID changelogId = region.getChangelogId();
        boolean losesChangelog = scheduler.drawChance(0.85);
        boolean losesControl = !losesChangelog || scheduler.drawChance(0.7);
        boolean losesDisks = scheduler.drawChance(0.4);
        boolean isRestore = losesChangelog && (losesDisks || scheduler.drawChance(0.3));
        noteStep("lost " + (!losesChangelog ? "control topic" : losesControl ? "topics" : "changelog")
                + (losesDisks ? " and disks" : "") + (isRestore ? ", restore" : ", recover"));
        boolean areWorkersRunning = scheduler.drawChance(0.4);
        if (areWorkersRunning) {
            noteStep("under running workers");
        } else {
            stopWorkers();
        }
        startLoad(Set.of());
        region.runFor(MARKER_DELAY_MS);
        if (losesChangelog) {
            region.createTopic(topics.getChangelog());
        }
        if (losesControl) {
            region.createTopic(topics.getControl().topic());
        }
        if (areWorkersRunning) {
            region.runFor(scheduler.drawLogUniform(10_000));
            stopWorkers();
        }
        checkResults();
        if (losesDisks) {
            region.listMachines().forEach(region::loseDisk);
        }
        if (isRestore
                && losesControl
                && job instanceof PaymentsJob payments
                && payments.getWindowSeconds() > PaymentsJob.FIRST_WINDOW_SECONDS
                && scheduler.drawChance(0.5)
                && isWindowStored(changelogId, payments.getWindowSeconds())) {
            noteStep("workers with the first window");
            region.setApplication(payments.createApplication(region.heldInputs, PaymentsJob.FIRST_WINDOW_SECONDS));
        }
        // A worker creates the topics.
        region.startWorkers();
        region.runFor(scheduler.getRandom().nextLong(3_000, 10_000));
        stopWorkers();
        region.refusals.forEach(refusal -> recorder.note("life: worker refused before a recovery", refusal));
        region.refusals.clear();
        int failoverCount = region.failoverCount;
        if (isRestore) {
            getOperator().restoreInPlace();
        } else {
            getOperator().recoverDisks();
        }
        if (region.failoverCount > failoverCount) {
            endFailover();
        } else if (!isRestore) {
            endRecovery();
        } else if (scheduler.drawChance(0.5)) {
            waitForResults();
        }
    }

    /** {@code recover} ends before any worker starts, and before a replay is compared. */
    private void endRecovery() {
        // A lost control topic before the next commit is a known issue.
        recorder.note("life: avoided: a further loss before the recovered tasks run", "");
        stopLoad();
        IntStream.range(0, taskCount)
                .forEach(task -> producer.sendNewRecord(region.getCluster(), LifeJob.INPUT, producer.getKey(task)));
        region.runFor(MARKER_DELAY_MS);
        LifeOperator operator = getOperator();
        for (int round = 0; round < 2 * taskCount; round++) {
            region.waitUntil("the recovered tasks", () -> operator.needsFollowUp() || checkResults());
            if (operator.needsFollowUp()) {
                operator.followUpRecovery();
            }
        }
        waitForResults();
    }

    /** Until the store has a longer window, its loss looks like the rollback of a canary. */
    private boolean isWindowStored(UUID lostChangelogId, long windowSeconds) {
        try {
            return StoredContext.readLatest(template.bucket().connect(null), Workload.APPLICATION_ID).stream()
                    .filter(context -> context.changelogId().equals(lostChangelogId))
                    .flatMap(context -> context.history().getLast().stores().values().stream())
                    .anyMatch(store -> store.windowSeconds() == windowSeconds);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LifeRegion getWaitingRegion() {
        if (waitingRegion == null) {
            waitingRegion = new LifeRegion(template, job);
            updateWaitingRegion(waitingRegion);
            if (!formerClusterIds.isEmpty() && scheduler.drawChance(0.7)) {
                noteStep("cleared former cluster");
                waitingRegion.isFormerCluster = true;
                waitingRegion.getCluster().setStateFlag(false);
                waitingRegion.getCluster().setClusterId(formerClusterIds.remove(formerClusterIds.size() - 1));
            }
        }
        return waitingRegion;
    }

    /** Gives {@code waiting} the topics and the version of the running region. */
    private void updateWaitingRegion(LifeRegion waiting) {
        for (String topic : inputTopics) {
            if (waiting.listPartitions(List.of(topic)).isEmpty()) {
                waiting.createTopic(topic);
            }
            while (waiting.listPartitions(List.of(topic)).size()
                    < region.listPartitions(List.of(topic)).size()) {
                waiting.getCluster().addPartition(topic);
            }
        }
        waiting.heldInputs.clear();
        waiting.heldInputs.addAll(job.listInputs());
        waiting.setApplication(job.createApplication(waiting.heldInputs));
        waiting.fleet.crashAll(/* isPowerLoss= */ false);
    }

    private void failOver() {
        LifeRegion target = getWaitingRegion();
        noteStep("failover");
        // The manual's steps of a failback include a snapshot, since the cleared cluster's own ones could be the
        // newest.
        if (target.isFormerCluster
                && snapshotDirectories.stream()
                                .filter(directory -> directory.contains(
                                        region.getChangelogId().toString()))
                                .count()
                        < taskCount) {
            takeSnapshot();
        }
        updateWaitingRegion(target);
        runLoad();
        target.waitUntil(
                "the waiting region's first start", () -> target.areTasksRunning() || !target.refusals.isEmpty());
        if (!target.refusals.isEmpty()) {
            recorder.note("life: way on: a reset of the waiting region", target.refusals.get(0));
            target.stopWorkers();
            waitingRegion = null;
            failOver();
            return;
        }
        if (job.forgetRemovedInputs()) {
            recorder.note("life: avoided: an input that is added again after a failover", "");
        }
        region.stopWorkers();
        region.runFor(MARKER_DELAY_MS);
        checkResults();
        SimulatedMirror mirror = new SimulatedMirror(region.getCluster(), target.getCluster());
        boolean isLagging = scheduler.drawChance(0.6);
        for (SimulatedPartition partition : listMirroredPartitions()) {
            int count = partition.readCommitted(0).size();
            int maxLag = count - minMirroredCounts.getOrDefault(partition.getName(), 0);
            int mirroredCount = count - (isLagging ? (int) scheduler.drawLogUniform(maxLag) : 0);
            mirror.copyRecords(partition.getName(), mirroredCount);
            if (partition.getName().topic().equals(LifeJob.OUTPUT)) {
                model.truncateResults(partition.getName().partition(), mirroredCount);
            }
        }
        formerClusterIds.add(region.getCluster().describeTopics(List.of()).clusterId());
        target.failoverCount = region.failoverCount;
        region = target;
        waitingRegion = null;
        region.runFor(scheduler.getRandom().nextLong(3_000, 10_000));
        region.isMirrorFirst = scheduler.drawChance(0.5);
        startLoad(Set.of());
        region.startFaults(faults);
        getOperator().failOver();
        endFailover();
    }

    private void endFailover() {
        waitForResults();
        markMirrorMinimum();
        if (imports != null) {
            imports.repeatRecentImports(region);
        }
    }
}
