package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.WorkerId;
import dev.attest.log.LogDescription;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import dev.attest.testkit.simulation.SimulatedTransaction;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import dev.attest.worker.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Faults between the workers and the brokers, and what other clients and the brokers may do to an intact log. */
record NetworkFaults(Environment environment, Fleet fleet, FaultSchedule schedule) {
    void partitionWorker(Machine machine) {
        int directions = getScheduler().getRandom().nextInt(1, 4);
        FaultSchedule.applyToProcess(machine, process -> {
            process.getConnection().setBlocked((directions & 1) != 0, (directions & 2) != 0);
            schedule.undoLater(() -> process.getConnection().setBlocked(false, false));
        });
    }

    /** Cuts some connections of one worker or of all, so that a worker acts on a stale view or stops between steps. */
    void blockRoutes(Machine machine) {
        Route.Kind kind = getScheduler().drawElement(List.of(Route.Kind.values()));
        Route controlFetch = new Route(Route.Kind.FETCH, environment.getTopics().getControl());
        long salt = environment.drawSeed();
        Predicate<Route> isDown = switch (getScheduler().getRandom().nextInt(3)) {
            case 0 -> route -> route.kind() == kind;
            case 1 ->
                route -> route.equals(controlFetch)
                        || route.target().equals(environment.getTopics().getHeartbeat());
            default -> route -> new SplittableRandom(salt + route.target().hashCode()).nextInt(3) == 0;
        };
        for (Machine affected : getScheduler().drawChance(0.2) ? fleet.listEnabled() : List.of(machine)) {
            FaultSchedule.applyToProcess(affected, process -> {
                process.getConnection().setRoutesDown(isDown);
                schedule.undoLater(() -> process.getConnection().setRoutesDown(route -> false));
            });
        }
    }

    /** Drops, resets or closes the peer connections of one worker or of all, or only delays their messages. */
    void blockPeers(Machine machine) {
        SimulatedPeerNetwork.Fault fault = getScheduler().drawElement(List.of(SimulatedPeerNetwork.Fault.values()));
        for (Machine affected : getScheduler().drawChance(0.2) ? fleet.listEnabled() : List.of(machine)) {
            FaultSchedule.applyToProcess(affected, process -> {
                process.getPeers().setMaxLatencyMs(schedule.drawDurationMs());
                process.getPeers().setFault(fault);
                schedule.undoLater(() -> {
                    process.getPeers().setMaxLatencyMs(environment.scenario().maxLatencyMs());
                    process.getPeers().setFault(SimulatedPeerNetwork.Fault.NONE);
                });
            });
        }
    }

    void loseMessages(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> {
            process.getConnection()
                    .setLossProbability(getScheduler().getRandom().nextDouble(0.5));
            schedule.undoLater(() -> process.getConnection().setLossProbability(0));
        });
    }

    void delayMessages(Machine machine) {
        FaultSchedule.applyToProcess(machine, process -> {
            process.getConnection().setMaxLatencyMs(schedule.drawDurationMs());
            schedule.undoLater(() -> process.getConnection()
                    .setMaxLatencyMs(environment.scenario().maxLatencyMs()));
        });
    }

    /** Takes the leader from a few partitions, from a third of them as a dead broker does, or from all. */
    void removeLeaders() {
        double probability = getScheduler().drawElement(List.of(0.1, 0.1, 0.33, 1.0));
        LogDescription description =
                environment.cluster().describeTopics(environment.getTopics().listAll());
        description.topics().forEach((name, topic) -> {
            for (int index = 0; index < topic.getPartitionCount(); index++) {
                if (getScheduler().drawChance(probability)) {
                    SimulatedPartition partition = environment.getPartition(name, index);
                    partition.beginOutage();
                    schedule.undoLater(partition::endOutage);
                }
            }
        });
    }

    /**
     * Moves the transaction coordinator while its log is not replicated. One worker meanwhile seems dead and does not
     * see its replacement, so its fence can be lost.
     */
    void pauseTransactionLog(Machine machine) {
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();
        transactionLog.pauseFollower();
        for (int index = 0; index < 8; index++) {
            schedule.injectLater(schedule.drawDurationMs(), transactionLog::moveCoordinator);
        }
        WorkerProcess process = machine.getProcess();
        if (process != null) {
            process.getConnection().setPaused(true);
        }
        schedule.undoLater(() -> {
            transactionLog.resumeFollower(getScheduler().drawChance(0.7));
            if (process != null) {
                process.getConnection().setPaused(false);
            }
        });
    }

    /** Lets coordinators decide the next transactions both ways, so that a repair can be torn too. */
    void tearTransactions() {
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();
        for (int count = getScheduler().getRandom().nextInt(1, 4); count > 0; count--) {
            transactionLog.tearTransaction(drawConflict(environment));
        }
        schedule.undoLater(transactionLog::cancelTears);
    }

    static SimulatedTransactionLog.Conflict drawConflict(Environment environment) {
        long salt = environment.drawSeed();
        return new SimulatedTransactionLog.Conflict(
                environment.scheduler().drawChance(0.5),
                partition -> new SplittableRandom(salt + partition.hashCode()).nextBoolean());
    }

    /** Holds the last stable offset of a changelog partition below later commits. */
    void holdChangelogTransaction() {
        int partition = environment.drawPartition();
        String changelog = environment.getTopics().getChangelog();
        if (environment.getPartition(changelog, partition).getOffsets().end() == 0) {
            // Workers rightly refuse to adopt a changelog topic that another client has written first.
            return;
        }
        SimulatedTransaction transaction = environment.cluster().beginTransaction();
        transaction.append(new ProducerRecord<>(changelog, partition, null, new byte[1]));
        schedule.undoLater(transaction::abort);
    }

    /** Keeps the tombstones, whose retention outlasts every reader's lag here. */
    void compactControl() {
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        long end = control.getOffsets().end();
        control.compact(end - getScheduler().drawLogUniform(end), Long.MAX_VALUE);
    }

    /** Every worker is frozen for a day, in which the brokers remove tombstones that a reader may not have fetched. */
    void expireTombstones() {
        environment.cluster().getPartition(environment.getTopics().getControl()).compact(Long.MAX_VALUE, -1);
        fleet.listProcesses()
                .forEach(process -> process.getClock()
                        .advanceMonotonicTime(Duration.ofDays(1).toMillis()));
    }

    /** Acts as a second coordinator with an arbitrary view: any owner, any standbys, any claims revoked. */
    void appendConflictingPlacement() {
        List<WorkerId> workers =
                fleet.listStatuses().stream().map(WorkerStatus::id).toList();
        if (workers.isEmpty()) {
            return;
        }
        TopicPartition control = environment.getTopics().getControl();
        int partition = environment.drawPartition();
        WorkerId owner = getScheduler().drawElement(workers);
        List<Long> revokedClaims = environment.cluster().getPartition(control).readCommitted(0).stream()
                .filter(record -> record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Claim claim
                        && claim.partition() == partition
                        && getScheduler().drawChance(0.9))
                .map(ConsumerRecord::offset)
                .toList();
        List<WorkerId> standbys = workers.stream()
                .filter(worker -> !worker.equals(owner) && getScheduler().drawChance(0.5))
                .toList();
        ControlRecord placement = new ControlRecord.Placement(partition, owner, standbys, revokedClaims);
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        control.topic(), 0, ControlCodec.encodeKey(placement), ControlCodec.encodeValue(placement)));
    }

    private Scheduler getScheduler() {
        return environment.scheduler();
    }
}
