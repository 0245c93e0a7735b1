package dev.attest.faults.simulation;

import dev.attest.api.Application;
import dev.attest.control.ResultFormat;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.life.LifeJob;
import dev.attest.faults.simulation.life.PaymentsJob;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.worker.WorkerStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** A region of a {@link LifeSimulation}, whose workers get new versions and faults. */
final class LifeRegion extends SimulatedRegion {
    static final long TIMEOUT_MS = 180_000;

    private static final long POLL_INTERVAL_MS = 200;
    private static final long MAX_FAULT_PERIOD_MS = 8_000;

    /** The inputs that wait, or have waited, for a failover. */
    final Set<String> heldInputs = new HashSet<>();

    /** The messages of refused workers, until an operator has read them. */
    final List<String> refusals;

    /** The number of failovers that the output has had, each of which restarts the offsets in its results. */
    int failoverCount;

    /** Whether the application has run on this cluster before a reset. */
    boolean isFormerCluster;

    /** Whether workers were running at the last loss of topics, and so can have written to the new ones. */
    boolean hasLostTopicsUnderWorkers;

    private final CurrentVersion version;
    private final FaultSchedule faults;
    private final List<StateDisk> firstDisks;
    private final Scheduler scheduler;

    LifeRegion(Environment template, LifeJob job) {
        this(template, new CurrentVersion(job));
    }

    private LifeRegion(Environment template, CurrentVersion version) {
        super(template, version);
        this.version = version;
        refusals = version.refusals;
        scheduler = template.scheduler();
        faults = new FaultSchedule(environment, fleet);
        fleet.machines().forEach(Machine::useStableName);
        firstDisks = listDisks();
    }

    /** Applies to the workers that start from now on. */
    void setApplication(Application application) {
        version.program = new ApplicationProgram(application, Workload.APPLICATION_ID);
    }

    void createTopic(String topic) {
        getCluster()
                .createTopic(
                        topic,
                        topic.equals(environment.getTopics().getControl().topic()) ? 1 : getTaskCount(),
                        1 << 20);
    }

    List<SimulatedPartition> listPartitions(List<String> topics) {
        return getCluster().listPartitions().stream()
                .filter(partition -> topics.contains(partition.getName().topic()))
                .toList();
    }

    List<Machine> listMachines() {
        return fleet.machines().subList(0, environment.scenario().workerCount());
    }

    /** Injects {@code kinds} for a random time, while the workers are enabled. */
    void startFaults(List<Fault> kinds) {
        faults.stop();
        if (!kinds.isEmpty()) {
            faults.start(kinds);
            faults.injectLater(scheduler.getRandom().nextLong(MAX_FAULT_PERIOD_MS), faults::stop);
        }
    }

    void stopFaults() {
        faults.stop();
    }

    @Override
    void stopWorkers() {
        faults.stop();
        super.stopWorkers();
    }

    void stopWorkersGracefully() {
        faults.stop();
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        fleet.listProcesses().forEach(WorkerProcess::requestStop);
        waitUntil("the workers' exit", () -> fleet.listProcesses().isEmpty());
    }

    /** Ends the process of {@code machine} with SIGTERM or SIGKILL. Its supervisor starts the current version. */
    void restartWorker(Machine machine) {
        WorkerProcess process = machine.getProcess();
        if (process != null && scheduler.drawChance(0.5)) {
            process.requestStop();
            waitUntil("the exit of " + machine, () -> !process.isAlive());
        } else {
            machine.crash(/* isPowerLoss= */ false);
        }
        runFor(scheduler.drawLogUniform(3_000));
    }

    void loseDisk(Machine machine) {
        machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed()));
    }

    boolean hasReplacedDisk() {
        return !listDisks().equals(firstDisks);
    }

    List<StateDisk> listDisks() {
        return listMachines().stream().map(Machine::getDisk).toList();
    }

    /** Also returns true after a refusal. */
    boolean haveWorkersJoined() {
        return !refusals.isEmpty()
                || fleet.listStatuses().stream().filter(WorkerStatus::hasJoined).count()
                        == listMachines().size();
    }

    boolean areTasksRunning() {
        return IntStream.range(0, getTaskCount()).allMatch(task -> fleet.countCopies(task, PhaseName.RUNNING) > 0);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT_MS;
        while (!condition.getAsBoolean()) {
            if (scheduler.getMonotonicMs() > deadlineMs) {
                throw new AssertionError("timeout for " + description + ": " + describeProblems());
            }
            runFor(POLL_INTERVAL_MS);
        }
    }

    String describeProblems() {
        return refusals.stream().distinct().toList() + " "
                + IntStream.range(0, getTaskCount())
                        .boxed()
                        .flatMap(task -> fleet.listCopies(task).stream())
                        .map(copy -> copy.stall() == null ? "" : copy.stall().detail())
                        .distinct()
                        .toList()
                + " " + fleet.describeWorkers();
    }

    void runFor(long durationMs) {
        scheduler.runFor(durationMs);
        environment.recorder().throwIfViolated();
    }

    private static final class CurrentVersion implements Workload {
        final List<String> refusals = new ArrayList<>();
        final boolean isPayments;
        ApplicationProgram program;

        CurrentVersion(LifeJob job) {
            isPayments = job instanceof PaymentsJob;
            program = new ApplicationProgram(job.createApplication(Set.of()), APPLICATION_ID);
        }

        @Override
        public ApplicationProgram getProgram() {
            return program;
        }

        @Override
        public boolean acceptRefusal(String message) {
            return refusals.add(message);
        }

        @Override
        public @Nullable ResultFormat getResultFormat() {
            return isPayments ? PaymentsWorkload.createResultFormat(/* startOffsets= */ null) : null;
        }

        @Override
        public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
            throw new UnsupportedOperationException("a LifeProducer sends the input");
        }

        @Override
        public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
            return output.partition();
        }

        @Override
        public TaskModel createModel(int partition) {
            throw new UnsupportedOperationException("a LifeModel checks the results");
        }
    }
}
