package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.control.Agreement;
import dev.attest.control.DefinitionHistory;
import dev.attest.faults.simulation.RandomJobVersions.Version;
import dev.attest.faults.simulation.history.Coverage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deploys and rolls back {@linkplain RandomJobVersions random versions} of a job under load and faults. */
final class JobVersionSimulation {
    static final int PAIR_COUNT = 5;
    private static final int MAX_ROUND_COUNT = 3_000;
    private static final long ROUND_MS = 400;
    private static final long PARTITION_LAG_MS = 700;

    /** Covers the longest grace period and session, the roll-up and the maximum delay. */
    private static final long CLOSING_PERIOD_MS = 75_000;

    private final Coverage coverage = new Coverage();
    private final VersionOracle oracle = new VersionOracle();
    private final RandomJobVersions versions;
    private final ChangingJobRun run;
    private final long[] outputOffsets;
    private Version current;
    private @Nullable Version former;
    private boolean hasAccounts = true;

    /** {@code trace} receives one line per event. */
    JobVersionSimulation(long seed, @Nullable Consumer<String> trace) {
        versions = new RandomJobVersions(new SplittableRandom(seed), coverage);
        current = versions.drawFirst();
        run = new ChangingJobRun(seed, current.application(), scenario -> scenario.taskCount() > 1, coverage, trace);
        outputOffsets = new long[run.taskCount];
    }

    /** Returns what was reached, or throws {@link AssertionError} with the violated property. */
    Coverage run() {
        if (!current.features().has(JobFeatures.Feature.GLOBAL_JOIN)) {
            run.cluster.createTopic("rows", run.taskCount, 1 << 20);
        }
        run.sendRecord("rows", 0, run.scheduler.getEpochMs() - 86_400_000, "row", "found");
        noteVersion("first version", current);
        run.startWorkers();
        oracle.beginSteps(current.features(), 0);
        waitForAgreement();
        for (int count = 0; count < PAIR_COUNT; count++) {
            changeVersion();
            coverage.add("pairs of versions", 1);
        }
        runLoad(25);
        long endMs = run.scheduler.getEpochMs();
        // The records of another account end the sessions, and close the windows.
        hasAccounts = false;
        runUntil("the last window", () -> run.scheduler.getEpochMs() > endMs + CLOSING_PERIOD_MS);
        run.waitUntil("all results", () -> readTotalCount() >= oracle.getEventCount());
        run.runFor(6_000);
        readTotalCount();
        coverage.add("checked results", oracle.checkResults(endMs - PARTITION_LAG_MS * run.taskCount));
        return coverage;
    }

    private void changeVersion() {
        run.startFaults();
        runLoad(20);
        int kind = run.scheduler.getRandom().nextInt(5);
        if (kind == 0 && run.getFleet().listEnabled().size() > 1) {
            run.stopFaults();
            runCanary();
        } else if (kind == 1 && former != null) {
            deploy("version: rollback", versions.prepareRollback(former, current, readHistory()));
        } else {
            deploy("version: deployment", versions.drawNext(current, readHistory()));
        }
    }

    /** One worker has the next version for a while, which changes no result of the current steps. */
    private void runCanary() {
        waitForProgress();
        waitForStableWorkers();
        List<Machine> machines = run.getFleet().listEnabled();
        if (machines.size() == 1) {
            return;
        }
        Version next = versions.drawNext(current, readHistory());
        noteVersion("version: canary", next);
        Machine machine = run.scheduler.drawElement(machines);
        for (Version version : List.of(next, current)) {
            run.setApplication(version.application());
            machine.crash(false);
            runUntil("the canary", () -> hasJoined(machine));
            run.setApplication(current.application());
            runLoad(run.scheduler.getRandom().nextInt(75));
        }
        waitForAgreement();
        waitForProgress();
    }

    /** A stop that a fault has requested can outlast the faults. It would make a second canary, or overlap with the stop of a deployment. */
    private void waitForStableWorkers() {
        runUntil(
                "the workers",
                () -> run.getFleet().listEnabled().stream().allMatch(JobVersionSimulation::hasJoined)
                        && run.getFleet().listProcesses().stream().noneMatch(WorkerProcess::isStopRequested));
    }

    private static boolean hasJoined(Machine machine) {
        WorkerProcess process = machine.getProcess();
        var status = process == null ? null : process.getStatus();
        return status != null && status.hasJoined();
    }

    /** The removal of a stage needs a last worker that stops gracefully, and so no faults. Any other change gets kills. */
    private void deploy(String kind, Version next) {
        noteVersion(kind, next);
        readTotalCount();
        oracle.retainSteps(next.features());
        if (next.definition()
                .topics()
                .keySet()
                .containsAll(current.definition().topics().keySet())) {
            run.deploy(next.application(), () -> runLoad(5));
            run.stopFaults();
        } else {
            run.stopFaults();
            waitForProgress();
            waitForStableWorkers();
            run.setApplication(next.application());
            for (Machine machine : run.getFleet().machines()) {
                WorkerProcess process = machine.getProcess();
                if (process != null) {
                    process.requestStop();
                    runUntil("the stop", () -> !process.isAlive());
                }
            }
        }
        former = current;
        current = next;
        waitForAgreement();
        waitForProgress();
        oracle.beginSteps(current.features(), run.scheduler.getEpochMs());
    }

    private void noteVersion(String kind, Version version) {
        run.environment
                .recorder()
                .note(kind, version.features() + " " + version.definition().retirements());
    }

    private DefinitionHistory readHistory() {
        return DefinitionHistory.fromControl(run.readControl());
    }

    /** Each partition is in timestamp order, and lags by less than the maximum delay. */
    private void runLoad(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int partition = 0; partition < run.taskCount; partition++) {
                String account = "account-" + partition + "-"
                        + (hasAccounts ? run.scheduler.getRandom().nextInt(3) : 3);
                long timestampMs = run.scheduler.getEpochMs() - PARTITION_LAG_MS * partition;
                oracle.addEvent(account, timestampMs);
                run.sendRecord("input", partition, timestampMs, "key", account + " " + timestampMs);
            }
            // Current timestamps would rightly wait for workers whose clocks are weeks behind.
            run.getFleet().listProcesses().forEach(process -> process.getClock().setEpochOffsetMs(0));
            run.runFor(ROUND_MS);
        }
    }

    private void runUntil(String description, BooleanSupplier condition) {
        for (int round = 0; !condition.getAsBoolean(); round++) {
            if (round == MAX_ROUND_COUNT) {
                throw new AssertionError("timeout of " + description + "; the workers report "
                        + run.getFleet().describeWorkers());
            }
            runLoad(1);
        }
    }

    private void waitForAgreement() {
        runUntil("the agreement", () -> {
            run.removeAbsentWorkers();
            Agreement agreement = run.readControl().getAgreement();
            return agreement != null && agreement.getDefinition().equals(current.definition());
        });
    }

    private void waitForProgress() {
        runLoad(10);
        int eventCount = oracle.getEventCount();
        runUntil("the backlog", () -> readTotalCount() >= eventCount);
    }

    /** Passes the new results to the oracle. */
    private int readTotalCount() {
        for (int partition = 0; partition < run.taskCount; partition++) {
            for (var record :
                    run.environment.getPartition("output", partition).readCommitted(outputOffsets[partition])) {
                oracle.addResult(new String(record.value(), UTF_8));
                outputOffsets[partition] = record.offset() + 1;
            }
        }
        return oracle.getTotalCount();
    }
}
