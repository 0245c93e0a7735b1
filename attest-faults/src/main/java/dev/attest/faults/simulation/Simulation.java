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
import dev.attest.faults.simulation.invariant.HaltNamesTheDamage;
import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.faults.simulation.invariant.IdentityPrecedesClaims;
import dev.attest.faults.simulation.invariant.IntactDiskIsNotRebuilt;
import dev.attest.faults.simulation.invariant.OldInstanceNeverCommits;
import dev.attest.faults.simulation.invariant.OutputsAreOrdered;
import dev.attest.faults.simulation.invariant.ReadsSeeCommittedState;
import dev.attest.faults.simulation.invariant.StoreReceivesOnlyCommittedRecords;
import dev.attest.faults.simulation.invariant.VerifiedStateIsLastCommit;
import dev.attest.faults.simulation.workload.EventTimeWorkload;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One run of production workers under the faults that a seed selects. Invariants are checked after every event. The run
 * ends with a recovery that must complete, or is a {@link DamageRun}.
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
    private boolean areFaultsStarted;

    /** {@code trace} receives one line per event. */
    public Simulation(long seed, @Nullable Consumer<String> trace) {
        this(seed, null, trace);
    }

    /** Unless {@code drawDamage} is null, it replaces the seed's choice. */
    Simulation(long seed, @Nullable Function<Scheduler, DamageProfile> drawDamage, @Nullable Consumer<String> trace) {
        this(seed, drawDamage, 1, trace);
    }

    Simulation(
            long seed,
            @Nullable Function<Scheduler, DamageProfile> drawDamage,
            int minTaskCount,
            @Nullable Consumer<String> trace) {
        this(
                seed,
                random -> drawDamage == null
                        ? Scenario.draw(random, minTaskCount)
                        : Scenario.draw(random, drawDamage.apply(random), minTaskCount),
                // The ordered stage of the orders needs feature level 4.
                (random, drawn) ->
                        !drawn.settings().maxFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4) || random.drawChance(0.4)
                                ? createPayments(random, drawn)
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
                random -> drawAtLatestLevel(random, 2),
                (random, drawn) -> new EventTimeWorkload(random, topology, drawn.taskCount()),
                null);
    }

    /** Like {@link #createForEventTime}, with inputs that gain partitions during the faults. A null {@code topology} selects the payments job. */
    static Simulation createWithGrowingInputs(
            long seed, EventTimeWorkload.@Nullable Topology topology, @Nullable Consumer<String> trace) {
        Simulation simulation = new Simulation(
                seed,
                random -> drawAtLatestLevel(random, topology == null ? 1 : 2),
                (random, drawn) -> topology == null
                        ? createPayments(random, drawn)
                        : new EventTimeWorkload(random, topology, drawn.taskCount()),
                trace);
        new GrowingInputs(simulation.environment, simulation.fleet, simulation.producer)
                .scheduleGrowth(simulation.scenario.faultPeriodMs(), topology != null);
        return simulation;
    }

    /** Creates a run of the payments job with damage, whose input gains partitions before the first incident. */
    static Simulation createWithGrowthAndDamage(
            long seed, Function<Scheduler, DamageProfile> drawDamage, @Nullable Consumer<String> trace) {
        Simulation simulation = new Simulation(
                seed,
                random -> {
                    DamageProfile damage = drawDamage.apply(random);
                    return Stream.generate(() -> Scenario.draw(random, damage, 1))
                            .filter(drawn -> drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST)
                            .findFirst()
                            .orElseThrow();
                },
                Simulation::createPayments,
                trace);
        GrowingInputs inputs = new GrowingInputs(simulation.environment, simulation.fleet, simulation.producer);
        simulation.recorder.addInvariant(inputs::growAfterFirstResults);
        return simulation;
    }

    /** Creates a run of the payments job with input formats, of which one starts during the run. */
    static Simulation createWithInputFormats(long seed) {
        return new Simulation(
                seed,
                random -> drawAtLatestLevel(random, 1),
                (random, drawn) -> createPayments(random, drawn)
                        .enableInputFormats(Workload.START_TIME_MS + random.drawLogUniform(drawn.faultPeriodMs())),
                null);
    }

    /** Creates a run of the payments job whose lookups run in the background. */
    static Simulation createWithSlowLookups(long seed) {
        Simulation simulation =
                new Simulation(seed, random -> drawAtLatestLevel(random, 1), Simulation::createPayments, null);
        simulation.recorder.addInvariant(
                event -> simulation.fleet.listProcesses().forEach(WorkerProcess::delayLookups));
        return simulation;
    }

    /** Creates a run of the payments job in which writes to a third of the partitions are slow. That third keeps changing. */
    static Simulation createWithSlowPartitions(long seed) {
        Simulation simulation =
                new Simulation(seed, random -> drawAtLatestLevel(random, 8), Simulation::createPayments, null);
        Scheduler scheduler = simulation.scheduler;
        long periodMs = 2_000 + scheduler.drawLogUniform(30_000);
        long delayMs = scheduler.getRandom().nextLong(100, 600);
        ToLongFunction<Route> routeDelaysMs = route -> route.kind() == Route.Kind.PRODUCE
                        && route.target() instanceof TopicPartition partition
                        && partition.partition() > 0
                        && partition.partition() % 3 == Math.floorMod(scheduler.getMonotonicMs() / periodMs, 3)
                ? delayMs
                : 0;
        simulation.recorder.addInvariant(event -> simulation
                .fleet
                .listProcesses()
                .forEach(process -> process.getConnection().setRouteDelays(routeDelaysMs)));
        return simulation;
    }

    /** Adds brokers that answer from an old view to the faults of this run. */
    Simulation withStaleBrokers() {
        faults.enableStaleBrokers();
        return this;
    }

    private static Scenario drawAtLatestLevel(Scheduler random, int minTaskCount) {
        return Stream.generate(() -> Scenario.draw(random, minTaskCount))
                .filter(drawn -> drawn.damage() == null && drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST)
                .findFirst()
                .orElseThrow();
    }

    private static PaymentsWorkload createPayments(Scheduler random, Scenario scenario) {
        PaymentsWorkload payments = new PaymentsWorkload(random, scenario.taskCount());
        if (scenario.damage() != null && scenario.damage().awaitsCutover()) {
            payments.awaitCutover();
        }
        // Only the format identifies a takeover, and the payments command always has it.
        if (scenario.damage() != null
                && (random.drawChance(0.5) || scenario.damage().awaitsCutover())) {
            payments.enableResultFormat();
        }
        return scenario.damage() != null && random.drawChance(0.5) ? payments.omitImplausibleTimestamps() : payments;
    }

    /** Runs to the end and returns what was reached, or throws {@link AssertionError} with the violated property. */
    public Coverage run() {
        recorder.note("runs", scenario.toString());
        if (scenario.damage() != null) {
            new DamageRun(this, history, producer, scenario.damage()).run();
        } else {
            producer.start(scenario.maxInputGapMs());
            runFaults(scenario.faults(), scenario.faultPeriodMs());
            awaitRecovery();
            if (scheduler.drawChance(0.5)) {
                awaitRebuild();
            }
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
        if (scenario.damage() != null
                && scenario.damage().hasSharedOutput()
                && environment.workload() instanceof PaymentsWorkload payments) {
            int partitionCount = scenario.taskCount() > 1 ? scenario.taskCount() - 1 : 2;
            payments.setOutputPartitionCount(partitionCount);
            cluster.createTopic(topics.outputs().get(0), partitionCount, 1 << 20);
        }
        cluster.setMaxMarkerDelayMs(scenario.maxMarkerDelayMs());
        cluster.setTransactionTimeoutMs(scenario.transactionTimeoutMs());
        cluster.setRequiringMarkerWait(environment.scheduler().drawChance(0.25));
        cluster.setThrottleProbability(environment.scheduler().drawChance(0.1) ? 0.05 : 0);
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
        recorder.addInvariant(new HaltNamesTheDamage());
        if (scenario.damage() != null && scenario.damage().isCheckpointed()) {
            recorder.addInvariant(new FilesSurviveLogDamage(
                    committed -> environment.hasRebuildStart(committed.partition(), committed.commit())));
        }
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

    void startInput() {
        producer.start(scenario.maxInputGapMs());
    }

    void runFaults(List<Fault> enabled, long durationMs) {
        startFaults(enabled);
        runFor(durationMs);
        stopFaults();
    }

    /** Does nothing while faults are being injected. */
    void startFaults(List<Fault> enabled) {
        if (!areFaultsStarted) {
            faults.start(enabled);
        }
        areFaultsStarted = true;
    }

    void stopFaults() {
        areFaultsStarted = false;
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
    void awaitResults() {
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

    void awaitRebuild() {
        recorder.note("final rebuild", "every disk is lost");
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed())));
        awaitResults();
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

    void failProperty(String propertyName, String detail) {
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
