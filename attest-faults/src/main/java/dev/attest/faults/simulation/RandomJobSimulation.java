package dev.attest.faults.simulation;

import dev.attest.faults.eventtime.DriverRun;
import dev.attest.faults.eventtime.JobApplication;
import dev.attest.faults.eventtime.JobGenerator;
import dev.attest.faults.eventtime.JobInput;
import dev.attest.faults.eventtime.JobOracle;
import dev.attest.faults.eventtime.RandomJob;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.RandomJobWorkload;
import dev.attest.program.EventTimeState;
import dev.attest.program.RecordCounts;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputProgress;
import dev.attest.task.PhaseName;
import dev.attest.testkit.TaskHaltedException;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RandomJob} of a seed under that seed's faults, and then in the test driver. Both must match the oracle. */
final class RandomJobSimulation {
    private static final long PROGRESS_TIMEOUT_MS = 120_000;
    private static final long POLL_INTERVAL_MS = 250;

    /** Without a commit for this long, each floor and watermark is final. */
    private static final long IDLE_PERIOD_MS = 6_000;

    private final long seed;
    private final RandomJob job;
    private final JobOracle oracle;
    private final Simulation simulation;
    private final Environment environment;
    private long lastActivityMs;

    /** {@code trace} receives the job, and one line per event. */
    RandomJobSimulation(long seed, @Nullable Consumer<String> trace) {
        this.seed = seed;
        job = JobGenerator.generateJob(~seed, Scheduler.START_EPOCH_MS);
        oracle = new JobOracle(job, () -> getScheduler().getEpochMs());
        simulation = new Simulation(
                seed,
                random -> Scenario.drawAtLatestLevel(random, job.getSettings().taskCount()),
                (random, scenario) -> new RandomJobWorkload(job, oracle),
                trace);
        environment = simulation.getEnvironment();
        environment.recorder().addInvariant(this::observeEvent);
        if (trace != null) {
            trace.accept(job.toString());
            environment.recorder().addInvariant(event -> {
                if (event instanceof Event.Committed committed) {
                    trace.accept("  "
                            + EventTimeState.findInProgress(
                                    committed.commit().header().progress()));
                }
            });
        }
    }

    /** Returns what was reached, or throws {@link AssertionError} with the violated property. */
    Coverage run() {
        Coverage coverage = simulation.getCoverage();
        environment.recorder().note("runs", environment.scenario().toString());
        job.getInputs().stream()
                .collect(Collectors.groupingBy(JobInput::batch, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(this::runBatch);
        try {
            new DriverRun(job, seed).run();
        } catch (AssertionError | TaskHaltedException e) {
            throw new AssertionError("DriverMatchesSpecification: " + e.getMessage(), e);
        }
        coverage.add("jobs that match under faults and in the test driver", 1);
        coverage.add("job results", oracle.getResultCount());
        coverage.add("job results of late records", oracle.getLateRecordCount());
        job.listFeatures().forEach(feature -> coverage.add("job with " + feature, 1));
        return coverage;
    }

    private void observeEvent(Event event) {
        // Floors that follow the clock cause commits for ever.
        if ((event instanceof Event.Committed && !job.getSettings().advancesWhenIdle())
                || event instanceof Event.Transitioned) {
            lastActivityMs = getScheduler().getMonotonicMs();
        }
        if (event instanceof Event.Committed committed) {
            checkProgress(committed.commit().header().progress());
        }
    }

    private void checkProgress(InputProgress progress) {
        if (RecordCounts.fromProgress(progress).delayedCount() > 0) {
            if (job.getSettings().arrival() == RandomJob.Arrival.ON_TIME) {
                throw new AssertionError("a record that arrived on time counts as delayed");
            }
            simulation.getCoverage().add("commits after a delayed record", 1);
        }
        if (progress.positions().entrySet().stream()
                .anyMatch(position -> StageOffsets.getProcessedOffset(progress, position.getKey())
                        < position.getValue().offset())) {
            simulation.getCoverage().add("commits with spilled records", 1);
        }
    }

    private void runBatch(List<JobInput> inputs) {
        for (JobInput input : inputs) {
            if (input.arrivalMs() == 0) {
                appendInput(input);
            } else {
                getScheduler().schedule(input.arrivalMs(), () -> appendInput(input));
            }
        }
        simulation.runFaults(
                environment.scenario().faults(),
                JobInput.computePeriodMs(inputs) + environment.scenario().faultPeriodMs() / 8);
        awaitResults();
    }

    /** Idle time and a jump of time wait for a slow worker clock, which a process can also have that starts after the faults. */
    private void correctClocks() {
        simulation
                .getFleet()
                .listProcesses()
                .forEach(process -> process.getClock().setEpochOffsetMs(0));
    }

    private void appendInput(JobInput input) {
        oracle.recordAppend(input);
        if (input.transactionMs() == 0) {
            environment.cluster().append(JobApplication.createRecord(job, input));
        } else {
            SimulatedTransaction transaction = environment.cluster().beginTransaction();
            transaction.append(JobApplication.createRecord(job, input));
            getScheduler()
                    .schedule(input.transactionMs(), input.isAborted() ? transaction::abort : transaction::commit);
        }
    }

    /** Waits until the input so far has all its results, and the job is idle. */
    private void awaitResults() {
        lastActivityMs = getScheduler().getMonotonicMs();
        long deadlineMs = lastActivityMs + PROGRESS_TIMEOUT_MS;
        while (checkResults().isPresent() || !isIdle()) {
            long resultCount = oracle.getResultCount();
            correctClocks();
            simulation.runFor(POLL_INTERVAL_MS);
            if (oracle.getResultCount() > resultCount) {
                deadlineMs = getScheduler().getMonotonicMs() + PROGRESS_TIMEOUT_MS;
            } else if (getScheduler().getMonotonicMs() > deadlineMs) {
                throw new AssertionError(checkResults()
                                .map("EveryResultAppears: the results lack "::concat)
                                .orElse("IdleJobCommitsNothing")
                        + "; the workers report " + simulation.getFleet().describeWorkers());
            }
        }
    }

    private Optional<String> checkResults() {
        try {
            return oracle.checkResults();
        } catch (AssertionError e) {
            throw new AssertionError(
                    "ResultsMatchSpecification at " + getScheduler().getMonotonicMs() + " ms: " + e.getMessage(), e);
        }
    }

    private boolean isIdle() {
        return getScheduler().getMonotonicMs() - lastActivityMs > IDLE_PERIOD_MS
                && IntStream.range(0, job.getSettings().taskCount())
                        .allMatch(task -> simulation.getFleet().countCopies(task, PhaseName.RUNNING) == 1);
    }

    private Scheduler getScheduler() {
        return environment.scheduler();
    }
}
