package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.backup.Restoration;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One simulated Kafka cluster with the workers of a job from {@code payments} to {@code totals}. Regions share the bucket. */
final class Region {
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

    private final History history;
    private final Map<Integer, List<Integer>> mirroredNumbersByTask = new HashMap<>();

    Region(Environment template, Workload workload) {
        environment = new Environment(
                template.scheduler(),
                template.scenario(),
                new SimulatedCluster(template.scheduler()),
                workload,
                template.recorder(),
                template.bucket());
        getCluster().createTopics(environment.getTopics(), getTaskCount(), 1 << 20);
        history = new History(workload, getTaskCount());
        fleet = Fleet.start(environment);
    }

    SimulatedCluster getCluster() {
        return environment.cluster();
    }

    UUID getChangelogId() {
        String changelog = environment.getTopics().getChangelog();
        return getCluster()
                .describeTopics(List.of(changelog))
                .topics()
                .get(changelog)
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

    /** Notes that the mirror has written all present results. */
    void markMirroredResults() {
        IntStream.range(0, getTaskCount())
                .forEach(task -> mirroredNumbersByTask.put(task, PaymentLedger.listNumbers(readRecords(OUTPUT, task))));
    }

    /** Runs {@code attest restore}, and returns false if it has crashed in its wait number {@code crashPauseCount}. */
    boolean runRestore(boolean isSourceStopped, Set<String> acceptedHashes, long crashPauseCount) {
        RecoverProcess process = createProcess();
        process.scheduleCrash(crashPauseCount);
        return runRestore(process, isSourceStopped, acceptedHashes);
    }

    boolean runRestore(RecoverProcess process, boolean isSourceStopped, Set<String> acceptedHashes) {
        return process.runCommand(acceptedHashes, recovery -> {
            recovery.setMirrorFirst(isMirrorFirst);
            try {
                Restoration restoration = new Restoration(
                        process, recovery, STORE, environment.bucket().connect(null));
                restoration.setChangelogId(selectedChangelogId);
                restoration.restoreTasks(
                        StateDisk.DIRECTORY, isSourceStopped, this::listStatuses, Duration.ofMinutes(5));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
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

    private List<Integer> listExpectedNumbers(int task) {
        return PaymentLedger.listExpectedNumbers(
                mirroredNumbersByTask.getOrDefault(task, List.of()),
                listMirroredPartitions().stream()
                        .filter(partition ->
                                partition.topic().equals(INPUT) && partition.partition() % getTaskCount() == task)
                        .flatMap(partition -> readRecords(INPUT, partition.partition()).stream())
                        .toList());
    }

    boolean hasAllResults() {
        return IntStream.range(0, getTaskCount())
                .allMatch(task -> readRecords(OUTPUT, task).size()
                        >= listExpectedNumbers(task).size());
    }

    /** Checks that each record of the input has exactly one result, and that every result is right. */
    void checkResults(PaymentLedger ledger) {
        boolean hasAddedPartitions = listMirroredPartitions().size() > 2 * getTaskCount();
        for (int task = 0; task < getTaskCount(); task++) {
            var numbers = assertThat(PaymentLedger.listNumbers(readRecords(OUTPUT, task)))
                    .as("task %d of %s", task, fleet.describeWorkers());
            if (hasAddedPartitions) {
                numbers.containsExactlyInAnyOrderElementsOf(listExpectedNumbers(task));
            } else {
                numbers.isEqualTo(listExpectedNumbers(task));
            }
            ledger.checkResults(readRecords(OUTPUT, task));
        }
    }
}
