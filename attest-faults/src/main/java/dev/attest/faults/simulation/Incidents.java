package dev.attest.faults.simulation;

import dev.attest.faults.simulation.Damage.Operation;
import dev.attest.faults.simulation.Damage.Target;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.store.CommitPoint;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the instant of each incident, and what the workers do at that instant. */
final class Incidents {
    /** Above the time for which the coordinator avoids a copy that has halted on a failing disk. */
    private static final long CHECKPOINT_TIMEOUT_MS = 390_000;

    private static final long TRIGGER_TIMEOUT_MS = 5_000;

    private static final long MAX_PAUSE_MS = 20_000;

    /** Above the delay of any late request, and the transaction timeout. */
    private static final long DRAIN_PERIOD_MS = 35_000;

    private final Simulation simulation;
    private final Environment environment;
    private final Scheduler scheduler;
    private final Fleet fleet;
    private final History history;
    private final InputProducer producer;
    private final DamageGenerator generator;
    private @Nullable String lastAcquirerName;
    private long lastCommitMs;
    private long pauseEndMs;

    Incidents(Simulation simulation, History history, InputProducer producer, DamageGenerator generator) {
        this.simulation = simulation;
        this.history = history;
        this.producer = producer;
        this.generator = generator;
        environment = simulation.getEnvironment();
        scheduler = environment.scheduler();
        fleet = simulation.getFleet();
        environment.recorder().addInvariant(event -> {
            if (event instanceof Event.Verified verified) {
                lastAcquirerName = verified.copy().workerName();
            } else if (event instanceof Event.Committed committed
                    && !committed.outputs().isEmpty()) {
                lastCommitMs = scheduler.getMonotonicMs();
            }
        });
    }

    void runIncident(List<Damage> incident, boolean isCheckpointed) {
        generator.copyDisks();
        long lossStartMs = isCheckpointed ? awaitCheckpoints() : awaitInstantUnderLoad(incident);
        boolean needsDrain = incident.stream()
                .anyMatch(damage -> damage.operation() == Operation.MIRROR || damage.operation() == Operation.APPEND);
        if (!needsDrain && scheduler.drawChance(0.5)) {
            generator.applyIncident(incident, lossStartMs);
            environment.recorder().note("incident while workers run", "");
            if (isCheckpointed
                    && incident.equals(List.of(new Damage(Operation.TRIM, Target.CHANGELOG)))
                    && scheduler.drawChance(0.5)) {
                awaitRewrites();
            }
            if (pauseEndMs > scheduler.getMonotonicMs()) {
                // The paused owner and a successor then both have this input to process.
                producer.appendToAll();
                simulation.runFor(pauseEndMs - scheduler.getMonotonicMs());
            }
            return;
        }
        simulation.stopFaults();
        List<Machine> enabled = fleet.listEnabled();
        enabled.forEach(machine -> machine.setEnabled(false));
        fleet.crashAll(scheduler.drawChance(0.7));
        if (needsDrain || scheduler.drawChance(0.3)) {
            producer.stop();
            producer.appendToAll();
            simulation.runFor(needsDrain ? DRAIN_PERIOD_MS : scheduler.drawLogUniform(DRAIN_PERIOD_MS));
        }
        generator.applyIncident(incident, lossStartMs);
        environment.recorder().note("incident while no worker runs", "");
        simulation.runFor(scheduler.drawLogUniform(5_000));
        generator.createMissingTopics();
        enabled.forEach(machine -> machine.setEnabled(true));
    }

    private long awaitCheckpoints() {
        // A copy that restores from a snapshot needs the store.
        simulation.await(
                "CopiesAreRestored",
                CHECKPOINT_TIMEOUT_MS,
                () -> IntStream.range(0, environment.scenario().taskCount())
                        .allMatch(task ->
                                fleet.countCopies(task, PhaseName.RUNNING) + fleet.countCopies(task, PhaseName.STANDBY)
                                        >= fleet.listEnabled().size()));
        // Each snapshot commits, and their interval can be shorter than that of checkpoints.
        environment
                .bucket()
                .runDuringOutage(() ->
                        simulation.await("CheckpointsCatchUp", CHECKPOINT_TIMEOUT_MS, this::isEveryCommitDurable));
        return drawLossStartMs();
    }

    /** Only an owner that keeps running repairs its changelog. An acquisition halts the task instead. */
    private void awaitRewrites() {
        Set<Integer> tasks = IntStream.range(0, environment.scenario().taskCount())
                .filter(task -> fleet.countCopies(task, PhaseName.RUNNING) > 0
                        && fleet.countCopies(task, PhaseName.ACQUIRING) == 0)
                .boxed()
                .collect(Collectors.toSet());
        environment.recorder().addInvariant(event -> {
            if (event instanceof Event.Transitioned transition && transition.to() == PhaseName.ACQUIRING) {
                tasks.remove(transition.copy().partition());
            }
        });
        simulation.await(
                "OwnerRewritesChangelog",
                CHECKPOINT_TIMEOUT_MS,
                () -> tasks.stream()
                        .allMatch(task -> environment.hasRebuildStart(
                                task, history.getLastStep(task).getCommit())));
    }

    private boolean isEveryCommitDurable() {
        for (int task = 0; task < environment.scenario().taskCount(); task++) {
            CommitPoint last = history.getLastCommit(task);
            for (Machine machine : fleet.listEnabled()) {
                if (last == null
                        || machine.getDisk().durableSequences().getOrDefault(task, 0L)
                                != last.header().sequence()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Runs to a random instant, or to one just after a tear or an acquisition. Returns the time from which writes are lost. */
    private long awaitInstantUnderLoad(List<Damage> incident) {
        producer.start(environment.scenario().maxInputGapMs());
        if (scheduler.drawChance(0.5)) {
            simulation.startFaults(environment.scenario().faults());
        }
        simulation.runFor(scheduler.getRandom().nextLong(environment.scenario().faultPeriodMs()));
        if (incident.contains(new Damage(Operation.ELECT, Target.TRANSACTION_STATE)) && scheduler.drawChance(0.7)) {
            awaitTear();
        } else if (scheduler.drawChance(0.25)) {
            return awaitAcquisition();
        }
        return drawLossStartMs();
    }

    private long drawLossStartMs() {
        return lastCommitMs - scheduler.drawLogUniform(10_000);
    }

    private void awaitTear() {
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();
        transactionLog.tearTransaction(NetworkFaults.drawConflict(environment));
        scheduler.runUntil(() -> !transactionLog.hasPendingTear(), TRIGGER_TIMEOUT_MS);
        transactionLog.cancelTears();
    }

    /** Kills owners, also idle ones. The last successor can then be paused, and notice the damage only after its next commit. */
    private long awaitAcquisition() {
        if (scheduler.drawChance(0.5)) {
            producer.stop();
            simulation.runFor(TRIGGER_TIMEOUT_MS);
        }
        long startMs = scheduler.getMonotonicMs();
        for (long count = 1 + scheduler.drawLogUniform(8); count > 0; count--) {
            fleet.listProcesses().stream()
                    .filter(process -> process.getName().equals(lastAcquirerName))
                    .forEach(process -> process.crash(false));
            lastAcquirerName = null;
            scheduler.runUntil(() -> lastAcquirerName != null, TRIGGER_TIMEOUT_MS);
        }
        Route controlFetch = new Route(Route.Kind.FETCH, environment.getTopics().getControl());
        for (WorkerProcess process : fleet.listProcesses()) {
            if (process.getName().equals(lastAcquirerName) && scheduler.drawChance(0.7)) {
                environment.recorder().note("new owner paused during an incident", process.getName());
                long pauseMs = scheduler.getRandom().nextLong(MAX_PAUSE_MS);
                scheduler.schedule(pauseMs, process.pause());
                process.getConnection().setRoutesDown(controlFetch::equals);
                pauseEndMs = scheduler.getMonotonicMs() + pauseMs + 1_000;
                scheduler.schedule(
                        pauseEndMs - scheduler.getMonotonicMs(),
                        () -> process.getConnection().setRoutesDown(route -> false));
            }
        }
        return startMs;
    }
}
