package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.backup.ErasureSteps;
import dev.attest.control.ControlState;
import dev.attest.control.ControlWriter;
import dev.attest.control.WorkerId;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Cursor;
import dev.attest.log.Topics;
import dev.attest.program.Erasure;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.worker.WorkerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Runs an application that a test replaces, under the faults of a seed. The test sends the input and checks the results. */
@SuppressWarnings("NullAway.Init") // startWorkers() sets fleet and faults.
final class ChangingJobRun {
    /** These halt tasks, or need a workload of the main simulation. */
    private static final Set<Fault> EXCLUDED_FAULTS =
            Set.of(Fault.FAILING_PROCESSOR, Fault.FOREIGN_DISK, Fault.UNSAFE_SETTING, Fault.QUERIES);

    private static final long TIMEOUT_MS = 180_000;

    final Scheduler scheduler;
    final Environment environment;
    final SimulatedCluster cluster;
    final int taskCount;
    private ApplicationProgram program;
    private Fleet fleet;
    private FaultSchedule faults;

    ChangingJobRun(long seed, Application application, Predicate<Scenario> condition) {
        this(seed, application, condition, new Coverage(), null);
    }

    /** {@code trace} receives one line per event. */
    ChangingJobRun(
            long seed,
            Application application,
            Predicate<Scenario> condition,
            Coverage coverage,
            @Nullable Consumer<String> trace) {
        scheduler = new Scheduler(seed);
        Scenario scenario = Stream.generate(() -> Scenario.draw(scheduler, 1))
                .filter(drawn -> drawn.taskCount() <= 3
                        && drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST
                        && condition.test(drawn))
                .findFirst()
                .orElseThrow();
        taskCount = scenario.taskCount();
        cluster = new SimulatedCluster(scheduler);
        environment = new Environment(
                scheduler, scenario, cluster, new CurrentVersion(), new Recorder(scheduler, coverage, trace));
        setApplication(application);
    }

    ChangingJobRun(long seed, Application application) {
        this(seed, application, scenario -> true);
    }

    /** Applies to the workers that start from now on. */
    void setApplication(Application application) {
        program = new ApplicationProgram(application, Workload.APPLICATION_ID);
        Topics topics = program.getTopics();
        Set<String> existing = cluster.describeTopics(topics.listAll()).topics().keySet();
        if (existing.isEmpty()) {
            cluster.createTopics(topics, taskCount, 1 << 20);
        } else {
            topics.listAll().stream()
                    .filter(topic -> !existing.contains(topic))
                    .forEach(topic -> cluster.createTopic(topic, taskCount, 1 << 20));
        }
    }

    Fleet getFleet() {
        return fleet;
    }

    void startWorkers() {
        fleet = Fleet.start(environment);
        fleet.machines().forEach(Machine::useStableName);
        faults = new FaultSchedule(environment, fleet);
    }

    void startFaults() {
        faults.start(environment.scenario().faults().stream()
                .filter(fault -> !EXCLUDED_FAULTS.contains(fault))
                .toList());
    }

    void stopFaults() {
        faults.stop();
    }

    /** Restarts one worker at a time with {@code application}, and runs {@code load} after each. */
    void deploy(Application application, Runnable load) {
        setApplication(application);
        for (Machine machine : fleet.machines()) {
            if (machine.getProcess() != null) {
                machine.crash(false);
                load.run();
            }
        }
    }

    /** Does what {@code attest upgrade remove --absent} does, for the disks that faults have replaced. */
    void removeAbsentWorkers() {
        removeAbsentWorkers(environment, fleet);
    }

    static void removeAbsentWorkers(Environment environment, Fleet fleet) {
        Set<WorkerId> running =
                fleet.listStatuses().stream().map(WorkerStatus::id).collect(Collectors.toSet());
        ControlWriter writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        readControl(environment).getRoster().listMembers().stream()
                .filter(member -> !running.contains(member.worker()))
                .forEach(member -> {
                    var unused = writer.appendTombstone(member);
                });
    }

    /** Runs {@code attest erase} until an attempt ends, and returns its tombstones. The first {@code crashCount} attempts can crash. */
    SortedMap<Integer, Erasure> eraseSubject(String subject, int crashCount) {
        AtomicReference<SortedMap<Integer, Erasure>> tombstones = new AtomicReference<>();
        for (int attempt = 0; tombstones.get() == null; attempt++) {
            RecoverProcess process = createCommand();
            if (attempt < crashCount) {
                process.scheduleCrash();
            }
            var unused = process.runCommand(
                    Set.of(),
                    recovery -> tombstones.set(ErasureSteps.eraseSubject(
                            process, subject.getBytes(UTF_8), Duration.ofMillis(TIMEOUT_MS))));
        }
        return tombstones.get();
    }

    RecoverProcess createCommand() {
        return new RecoverProcess(
                environment, fleet, new History(environment.workload(), /* taskCount= */ 0), StateDisk.createEmpty(0));
    }

    void runFor(long durationMs) {
        scheduler.runFor(durationMs);
        environment.recorder().throwIfViolated();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT_MS;
        while (!condition.getAsBoolean()) {
            if (scheduler.getMonotonicMs() >= deadlineMs) {
                throw new AssertionError(description + "; the workers report " + fleet.describeWorkers());
            }
            runFor(250);
        }
    }

    void sendRecord(String topic, int partition, long timestampMs, String key, String value) {
        cluster.append(new ProducerRecord<>(topic, partition, timestampMs, key.getBytes(UTF_8), value.getBytes(UTF_8)));
    }

    List<ConsumerRecord<byte[], byte[]>> readRecords(String topic, int partition) {
        return environment.getPartition(topic, partition).readCommitted(0);
    }

    List<String> readValues(String topic, int partition) {
        return readRecords(topic, partition).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    long getEndOffset(String topic, int partition) {
        return environment.getPartition(topic, partition).getOffsets().end();
    }

    ControlState readControl() {
        return readControl(environment);
    }

    static ControlState readControl(Environment environment) {
        SimulatedPartition partition =
                environment.cluster().getPartition(environment.getTopics().getControl());
        ControlState state = new ControlState();
        state.apply(
                new Cursor.Batch(
                        partition.readCommitted(0),
                        new InputPosition(partition.getOffsets().end(), -1)),
                changed -> {});
        return state;
    }

    private final class CurrentVersion implements Workload {
        @Override
        public ApplicationProgram getProgram() {
            return program;
        }

        @Override
        public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
            throw new UnsupportedOperationException("the test sends the input");
        }

        @Override
        public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
            return output.partition();
        }

        @Override
        public TaskModel createModel(int partition) {
            throw new UnsupportedOperationException("the test checks the results");
        }
    }
}
