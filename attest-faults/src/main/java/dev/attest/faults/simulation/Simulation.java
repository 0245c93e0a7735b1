package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.invariant.ChangelogSufficesForRebuild;
import dev.attest.faults.simulation.invariant.DiskHoldsNoUncommittedId;
import dev.attest.faults.simulation.invariant.EvidenceIsTrue;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.FilesSurviveLogDamage;
import dev.attest.faults.simulation.invariant.ForeignFilesAreKept;
import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.faults.simulation.invariant.IdentityPrecedesClaims;
import dev.attest.faults.simulation.invariant.IntactDiskIsNotRebuilt;
import dev.attest.faults.simulation.invariant.OldInstanceNeverCommits;
import dev.attest.faults.simulation.invariant.OutputsAreOrdered;
import dev.attest.faults.simulation.invariant.ReadsSeeCommittedState;
import dev.attest.faults.simulation.invariant.RunbookEndsTheHalt;
import dev.attest.faults.simulation.invariant.StoreReceivesOnlyCommittedRecords;
import dev.attest.faults.simulation.invariant.VerifiedStateIsLastCommit;
import dev.attest.faults.simulation.workload.EventTimeWorkload;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.worker.WorkerStatus;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of production workers under the faults that a seed selects. Invariants are checked after every event. The run
 * ends with a recovery that must complete, or with damage to the log that must halt the affected tasks until an
 * operator has followed the runbook.
 */
public final class Simulation {

    /** Above the longest backoff of a copy after disk errors. */
    private static final long RECOVERY_TIMEOUT_MS = 90_000;

    private static final long BACKLOG_TIMEOUT_MS = 300_000;
    private static final long PLACEMENT_TIMEOUT_MS = 300_000;

    /** The coordinator avoids a copy for this long after it has halted on a failing or foreign disk. */
    private static final long BLOCKED_COPY_RETENTION_MS = 300_000;

    /** Lets the background jobs of a slow disk finish; a task polls while it waits for them. */
    private static final long IDLE_DELAY_MS = 5_000;

    private static final long STABLE_PERIOD_MS = 15_000;
    private static final long POLL_INTERVAL_MS = 250;
    private static final long RECOVERY_INPUT_GAP_MS = 2_000;
    private static final long IDLE_PERIOD_MS = 1_000;
    private static final long MAX_IDLE_STEP_COUNT = 300;

    private final Scheduler scheduler;
    private final Scenario scenario;
    private final Coverage coverage = new Coverage();
    private final Recorder recorder;
    private final Environment environment;
    private final History history;
    private final LogObserver logObserver;
    private final InputProducer producer;
    private final Fleet fleet;
    private final FaultSchedule faults;
    private long lastControlChangeMs;
    private long lastPlacementChangeMs;
    private long lastApplyMs;
    private boolean hasHaltedCopy;

    /** {@code trace} receives one line per event. */
    public Simulation(long seed, @Nullable Consumer<String> trace) {
        this(seed, null, trace);
    }

    /** Unless {@code damage} is null, it replaces the seed's choice. */
    Simulation(long seed, @Nullable LogDamage damage, @Nullable Consumer<String> trace) {
        this(seed, damage, 1, trace);
    }

    Simulation(long seed, @Nullable LogDamage damage, int minTaskCount, @Nullable Consumer<String> trace) {
        this(
                seed,
                random -> damage == null
                        ? Scenario.draw(random, minTaskCount)
                        : Scenario.draw(random, damage, minTaskCount),
                // The ordered stage of the orders needs feature level 4.
                (random, drawn) ->
                        !drawn.settings().maxFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4) || random.drawChance(0.4)
                                ? new PaymentsWorkload(random, drawn.taskCount())
                                : new OrdersWorkload(random),
                trace);
    }

    Simulation(
            long seed,
            Function<Scheduler, Scenario> drawScenario,
            BiFunction<Scheduler, Scenario, Workload> drawWorkload,
            @Nullable Consumer<String> trace) {
        scheduler = new Scheduler(seed);
        scenario = drawScenario.apply(scheduler);
        recorder = new Recorder(scheduler, coverage, trace);
        Workload workload = drawWorkload.apply(scheduler, scenario);
        environment = new Environment(scheduler, scenario, new SimulatedCluster(scheduler), workload, recorder);
        history = new History(workload, scenario.taskCount());
        logObserver = new LogObserver(environment, history);
        producer = new InputProducer(environment);
        fleet = Fleet.start(environment);
        faults = new FaultSchedule(environment, fleet);
        createTopics();
        addInvariants();
    }

    /** Creates a run of an {@link EventTimeWorkload} with several tasks, at the latest feature level and on an intact log. */
    static Simulation createForEventTime(long seed, EventTimeWorkload.Topology topology) {
        return new Simulation(
                seed,
                random -> Stream.generate(() -> Scenario.draw(random, 2))
                        .filter(drawn ->
                                drawn.logDamage() == null && drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST)
                        .findFirst()
                        .orElseThrow(),
                (random, drawn) -> new EventTimeWorkload(random, topology, drawn.taskCount()),
                null);
    }

    /** Runs to the end and returns what was reached, or throws {@link AssertionError} with the violated property. */
    public Coverage run() {
        recorder.note("runs", scenario.toString());
        producer.start(scenario.maxInputGapMs());
        runFaults(scenario.faults(), scenario.faultPeriodMs());
        awaitRecovery();
        if (scenario.logDamage() == LogDamage.CHANGELOG_TRIMMED_UNDER_OWNER) {
            awaitRewrite(scenario.logDamage());
            awaitRebuild();
        } else if (scenario.logDamage() != null) {
            awaitHalt(scenario.logDamage());
            if (scenario.logDamage().isFollowedByRunbook()) {
                followRunbook(scenario.logDamage());
                awaitRebuild();
            }
        } else if (scheduler.drawChance(0.5)) {
            awaitRebuild();
        }
        coverage.add("virtual seconds", scheduler.getMonotonicMs() / 1000);
        return coverage;
    }

    Environment getEnvironment() {
        return environment;
    }

    Fleet getFleet() {
        return fleet;
    }

    Coverage getCoverage() {
        return coverage;
    }

    private void createTopics() {
        SimulatedCluster cluster = environment.cluster();
        Topics topics = environment.getTopics();
        cluster.createTopics(topics, scenario.taskCount(), 1 << 20);
        cluster.createTopic(topics.getChangelog(), scenario.taskCount(), scenario.maxRecordBytes());
        cluster.setMaxMarkerDelayMs(scenario.maxMarkerDelayMs());
        cluster.setTransactionTimeoutMs(scenario.transactionTimeoutMs());
        cluster.setListener(logObserver);
    }

    private void addInvariants() {
        String changelog = environment.getTopics().getChangelog();
        recorder.addInvariant(new OldInstanceNeverCommits());
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new OutputsAreOrdered());
        recorder.addInvariant(new VerifiedStateIsLastCommit(history));
        recorder.addInvariant(new StoreReceivesOnlyCommittedRecords(history));
        recorder.addInvariant(new ReadsSeeCommittedState(history));
        recorder.addInvariant(new ForeignFilesAreKept());
        recorder.addInvariant(new EvidenceIsTrue(history));
        recorder.addInvariant(new IntactDiskIsNotRebuilt(environment.cluster(), changelog));
        recorder.addInvariant(new ChangelogSufficesForRebuild(environment.cluster(), changelog));
        recorder.addInvariant(new IdentityPrecedesClaims());
        recorder.addInvariant(new NoStallIsSilent(environment, fleet, history, UnaryOperator.identity()));
        recorder.addInvariant(new HaltsOnlyOnDamage());
        recorder.addInvariant(new FilesSurviveLogDamage());
        recorder.addInvariant(new RunbookEndsTheHalt());
        if (environment.workload() instanceof PaymentsWorkload payments) {
            recorder.addInvariant(new DiskHoldsNoUncommittedId(history, payments, coverage));
        }
        PlacementChanges changes =
                new PlacementChanges(environment.cluster().getTransactionLog()::hasReachedEpochLimit);
        recorder.addInvariant(event -> {
            if (changes.detectChange(event)) {
                lastPlacementChangeMs = scheduler.getMonotonicMs();
            }
            if (event instanceof Event.ControlAppended || event instanceof Event.Transitioned) {
                lastControlChangeMs = scheduler.getMonotonicMs();
            } else if (event instanceof Event.Applying) {
                lastApplyMs = scheduler.getMonotonicMs();
            } else if (event instanceof Event.VerdictGiven given
                    && given.verdict().kind() == Verdict.Kind.HALT) {
                hasHaltedCopy = true;
            }
        });
    }

    void runFaults(List<Fault> enabled, long durationMs) {
        faults.start(enabled);
        runFor(durationMs);
        faults.stop();
        recorder.note("faults stopped", "");
    }

    /** Every input must get its result; then placement must settle under load, and the workers must go idle. */
    private void awaitRecovery() {
        awaitResults();
        producer.start(RECOVERY_INPUT_GAP_MS);
        await(
                "PlacementSettles",
                PLACEMENT_TIMEOUT_MS + (hasHaltedCopy ? BLOCKED_COPY_RETENTION_MS : 0),
                () -> scheduler.getMonotonicMs() - lastPlacementChangeMs > STABLE_PERIOD_MS && isFullyPlaced());
        awaitResults();
        await("IdleWorkerSleeps", RECOVERY_TIMEOUT_MS, this::runIdlePeriod);
    }

    /** Returns false if a task had work before or during the period. Otherwise no thread may have been busy. */
    private boolean runIdlePeriod() {
        List<SimulatedThread> threads = fleet.listProcesses().stream()
                .flatMap(process -> process.getThreads().stream())
                .toList();
        List<Long> stepCounts =
                threads.stream().map(SimulatedThread::getStepCount).toList();
        long startMs = scheduler.getMonotonicMs();

        runFor(IDLE_PERIOD_MS);
        if (Math.max(lastControlChangeMs, lastApplyMs) > startMs - IDLE_DELAY_MS) {
            return false;
        }
        for (int index = 0; index < threads.size(); index++) {
            long stepCount = threads.get(index).getStepCount() - stepCounts.get(index);

            if (stepCount > MAX_IDLE_STEP_COUNT) {
                failProperty(
                        "IdleWorkerSleeps",
                        "thread " + index + " took " + stepCount + " steps in " + IDLE_PERIOD_MS + " ms");
            }
        }
        return true;
    }

    /** The backlog must keep shrinking, and be gone within {@link #BACKLOG_TIMEOUT_MS}. */
    private void awaitResults() {
        producer.stop();
        producer.appendToAll();
        long deadlineMs = scheduler.getMonotonicMs() + BACKLOG_TIMEOUT_MS;
        while (history.getUnprocessedCount() > 0 || producer.hasOpenTransaction() || logObserver.hasTornTransaction()) {
            await("TornTransactionIsRepaired", RECOVERY_TIMEOUT_MS, () -> !logObserver.hasTornTransaction());
            long remainingCount = history.getUnprocessedCount();
            await(
                    "EveryInputGetsItsResult",
                    Math.min(RECOVERY_TIMEOUT_MS, deadlineMs - scheduler.getMonotonicMs()),
                    () -> history.getUnprocessedCount() < Math.max(1, remainingCount)
                            && !producer.hasOpenTransaction());
        }
        await("EveryResultAppears", RECOVERY_TIMEOUT_MS, environment.workload()::checkResults);
    }

    private boolean isFullyPlaced() {
        int workerCount = fleet.listEnabled().size();
        int standbyCount = Math.min(scenario.settings().standbyCount(), workerCount - 1);
        return fleet.listStatuses().size() == workerCount
                && streamPartitions()
                        .allMatch(partition -> fleet.countCopies(partition, PhaseName.RUNNING) == 1
                                && fleet.countCopies(partition, PhaseName.STANDBY) == standbyCount);
    }

    private void awaitHalt(LogDamage damage) {
        await("CheckpointsCatchUp", RECOVERY_TIMEOUT_MS, this::isEveryCommitDurable);
        if (!damage.isDetectedWhileRunning() || scheduler.drawChance(0.5)) {
            fleet.crashAll(true);
        }
        List<Integer> partitions = damage.apply(environment, history);
        damage.deleteCopies(environment, fleet, partitions);
        recorder.record(new Event.LogDamaged(damage.name(), partitions));
        producer.start(scenario.maxInputGapMs());
        runFaults(scenario.faults(), scheduler.drawLogUniform(scenario.faultPeriodMs()));
        await("LogDamageHalts", RECOVERY_TIMEOUT_MS, () -> partitions.stream().allMatch(this::isHalted));
        fleet.crashAll(true);
        runFor(scenario.maxFaultDurationMs());
        await(
                "HaltSurvivesRestart",
                RECOVERY_TIMEOUT_MS,
                () -> partitions.stream().allMatch(this::isHalted));
    }

    /** The owner must write its state again, also while idle. Further faults or format version 1 can turn that into a halt. */
    private void awaitRewrite(LogDamage damage) {
        await("CheckpointsCatchUp", RECOVERY_TIMEOUT_MS, this::isEveryCommitDurable);
        int partition = damage.apply(environment, history).get(0);
        recorder.record(new Event.LogDamaged(damage.name(), List.of(partition)));
        long logStart = environment
                .getPartition(environment.getTopics().getChangelog(), partition)
                .getOffsets()
                .start();
        BooleanSupplier isRewritten = () -> Objects.requireNonNull(history.getLastCommit(partition))
                        .header()
                        .rebuildStart()
                        .offset()
                >= logStart;
        recorder.addInvariant(event -> {
            if (event instanceof Event.Committed committed
                    && committed.partition() == partition
                    && isRewritten.getAsBoolean()) {
                recorder.record(new Event.ChangelogRewritten(partition));
            }
        });
        if (scheduler.drawChance(0.5)) {
            producer.start(scenario.maxInputGapMs());
        }
        boolean hasFaults = scheduler.drawChance(0.6);
        boolean mayHalt = hasFaults
                || Objects.requireNonNull(history.getLastCommit(partition))
                                .header()
                                .getVersion()
                        == FormatVersion.V1;
        await(
                "OwnerNoticesTruncation",
                RECOVERY_TIMEOUT_MS,
                () -> coverage.getCounts().containsKey(ProcessObserver.TRUNCATION_NOTE) || isRewritten.getAsBoolean());
        if (hasFaults) {
            runFaults(scenario.faults(), scheduler.drawLogUniform(scenario.faultPeriodMs()));
            runFor(RECOVERY_TIMEOUT_MS);
        }
        await(
                "OwnerRewritesChangelog",
                BACKLOG_TIMEOUT_MS,
                () -> isRewritten.getAsBoolean() || (mayHalt && isHalted(partition)));
        if (mayHalt && isHalted(partition)) {
            followRunbook(damage);
        } else {
            awaitResults();
            recorder.note("recovered from: " + damage, "without an operator");
        }
    }

    /** Afterwards every retained input must get exactly one result, from the state that the earlier results imply. */
    private void followRunbook(LogDamage damage) {
        Operator operator = new Operator(environment, fleet, history);
        List<Machine> enabled = fleet.listEnabled();
        producer.stop();
        runFor(IDLE_DELAY_MS);
        if (operator.needsStoppedWorkers(damage)) {
            enabled.forEach(machine -> machine.setEnabled(false));
            fleet.listProcesses().forEach(WorkerProcess::requestStop);
            await(
                    "HaltedWorkersStop",
                    RECOVERY_TIMEOUT_MS,
                    () -> fleet.listProcesses().isEmpty());
        }
        try {
            operator.followRunbook(damage);
        } catch (RuntimeException e) {
            recorder.recordViolation("RunbookStepsSucceed", "after " + damage + ": " + e, e);
            recorder.throwIfViolated();
        }
        enabled.forEach(machine -> machine.setEnabled(true));
        producer.start(scenario.maxInputGapMs());
        runFaults(scenario.faults(), scheduler.drawLogUniform(scenario.faultPeriodMs()));
        awaitResults();
        recorder.note("recovered from: " + damage, "");
    }

    void awaitRebuild() {
        recorder.note("final rebuild", "every disk is lost");
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed())));
        awaitResults();
    }

    private boolean isEveryCommitDurable() {
        return fleet.listEnabled().stream()
                .allMatch(machine -> streamPartitions().allMatch(partition -> {
                    CommitPoint last = history.getLastCommit(partition);
                    return last != null
                            && machine.getDisk().durableSequences().getOrDefault(partition, 0L)
                                    == last.header().sequence();
                }));
    }

    /** A worker whose checks on the log fail runs no task, whether or not one is placed on it. */
    private boolean isHalted(int partition) {
        List<WorkerStatus> statuses = fleet.listStatuses();
        return statuses.size() == fleet.listEnabled().size()
                && fleet.countCopies(partition, PhaseName.RUNNING) == 0
                && (fleet.countCopies(partition, PhaseName.HALTED) > 0
                        || statuses.stream().allMatch(status -> status.fault() != null));
    }

    private IntStream streamPartitions() {
        return IntStream.range(0, scenario.taskCount());
    }

    void await(String propertyName, long timeoutMs, BooleanSupplier condition) {
        long deadlineMs = scheduler.getMonotonicMs() + timeoutMs;
        while (!condition.getAsBoolean()) {
            if (scheduler.getMonotonicMs() > deadlineMs) {
                String detail = "not reached in " + timeoutMs + " ms; " + history.getUnprocessedCount()
                        + " inputs are unprocessed, the last change was at " + lastPlacementChangeMs
                        + " ms, and the workers report " + fleet.describeWorkers();
                failProperty(propertyName, detail);
            }
            if (scheduler.getMonotonicMs() > deadlineMs - timeoutMs / 2) {
                new ClockCorrection(environment, fleet, history, producer).correctSlowClocks();
            }
            runFor(POLL_INTERVAL_MS);
        }
    }

    private void failProperty(String propertyName, String detail) {
        recorder.recordViolation(propertyName, detail, null);
        recorder.throwIfViolated();
    }

    void runFor(long durationMs) {
        long deadlineMs = scheduler.getMonotonicMs() + durationMs;
        long eventCount = 0;
        while (scheduler.runNextEvent(deadlineMs)) {
            recorder.throwIfViolated();
            eventCount++;
        }
        coverage.add("events", eventCount);
    }
}
