package dev.attest.faults.simulation;

import dev.attest.backup.Restoration;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.recovery.Recovery;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One simulated Kafka cluster with the workers of a job from {@code payments} to {@code totals}. Regions share the bucket. */
class SimulatedRegion {
    static final URI STORE = URI.create("s3://bucket/");
    static final String INPUT = "payments";
    static final String OUTPUT = "totals";

    final Environment environment;
    final Fleet fleet;

    /** Whether the restore gets {@code --mirror-first}. */
    boolean isMirrorFirst;

    /** The restore's {@code --changelog}. */
    @Nullable
    UUID selectedChangelogId;

    /** Knows only the sessions of commands. */
    final History history;

    SimulatedRegion(Environment template, Workload workload) {
        environment = new Environment(
                template.scheduler(),
                template.scenario(),
                new SimulatedCluster(template.scheduler()),
                workload,
                template.recorder(),
                template.bucket());
        environment
                .cluster()
                .createTopics(environment.getTopics(), template.scenario().taskCount(), 1 << 20);
        history = new History(workload, /* taskCount= */ 0);
        fleet = Fleet.start(environment);
    }

    SimulatedCluster getCluster() {
        return environment.cluster();
    }

    UUID getChangelogId() {
        return getTopicId(environment.getTopics().getChangelog());
    }

    UUID getTopicId(String topic) {
        return Objects.requireNonNull(
                        getCluster().describeTopics(List.of(topic)).topics().get(topic))
                .id();
    }

    int getTaskCount() {
        return environment.scenario().taskCount();
    }

    /** Returns the partitions that a mirror copies. */
    List<TopicPartition> listMirroredPartitions() {
        return getCluster().listPartitions().stream()
                .map(partition -> partition.getName())
                .filter(partition ->
                        partition.topic().equals(INPUT) || partition.topic().equals(OUTPUT))
                .toList();
    }

    List<ConsumerRecord<byte[], byte[]>> readRecords(String topic, int partition) {
        return environment.getPartition(topic, partition).readCommitted(0);
    }

    void startWorkers() {
        fleet.machines().subList(0, environment.scenario().workerCount()).forEach(machine -> machine.setEnabled(true));
    }

    void stopWorkers() {
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        fleet.crashAll(/* isPowerLoss= */ true);
    }

    /** Runs {@code attest restore}, and returns false if it has crashed in its wait number {@code crashPauseCount}. */
    boolean runRestore(boolean isSourceStopped, Set<String> acceptedHashes, long crashPauseCount) {
        RecoverProcess process = createProcess();
        process.scheduleCrash(crashPauseCount);
        return runRestore(process, isSourceStopped, acceptedHashes);
    }

    boolean runRestore(RecoverProcess process, boolean isSourceStopped, Set<String> acceptedHashes) {
        return process.runCommand(acceptedHashes, recovery -> restoreTasks(process, recovery, isSourceStopped));
    }

    void restoreTasks(RecoverProcess process, Recovery recovery, boolean isSourceStopped) {
        recovery.setMirrorFirst(isMirrorFirst);
        try {
            Restoration restoration = new Restoration(
                    process, recovery, STORE, environment.bucket().connect(null));
            restoration.setChangelogId(selectedChangelogId);
            restoration.restoreTasks(StateDisk.DIRECTORY, isSourceStopped, this::listStatuses, Duration.ofMinutes(5));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    RecoverProcess createProcess() {
        return new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(environment.drawSeed()));
    }

    private List<Restoration.TaskStatus> listStatuses() {
        return IntStream.range(0, getTaskCount())
                .mapToObj(task ->
                        new Restoration.TaskStatus(task, getCondition(fleet.listCopies(task)), fleet.describeWorkers()))
                .toList();
    }

    private static Restoration.Condition getCondition(List<CopyReport> copies) {
        return copies.stream()
                .map(copy -> Restoration.Condition.fromStall(copy.phase() == PhaseName.RUNNING, copy.stall()))
                .min(Comparator.naturalOrder())
                .orElse(Restoration.Condition.PENDING);
    }
}
