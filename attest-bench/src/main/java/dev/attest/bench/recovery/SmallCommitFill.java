package dev.attest.bench.recovery;

import dev.attest.bench.system.AssignmentReader;
import dev.attest.bench.system.Job;
import dev.attest.bench.system.WorkerSpec;
import dev.attest.bench.testbed.Deployment;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.config.AttestConfig;
import dev.attest.execution.ApplicationProgram;
import dev.attest.harness.cluster.BrokerNode;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.Payments;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.Program;
import dev.attest.runtime.Clock;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives attest a changelog of small commits. A worker would need hours for their transactions, so this process runs the
 * same program and store on the real input, and writes the brokers' log segments itself. The results of that input are
 * not written; the check of all later results depends on the state that it leaves.
 */
final class SmallCommitFill {
    private static final int MAX_PART_BYTES = 1_000_000;
    private static final long MEMORY_BUDGET_BYTES = 512 << 20;

    private final Testbed testbed;
    private final LocalCluster cluster;
    private final Deployment deployment;
    private final Job job;
    private final int commitSize;
    private final Program program;

    SmallCommitFill(Testbed testbed, Deployment deployment, int commitSize) {
        this.testbed = testbed;
        this.deployment = deployment;
        this.commitSize = commitSize;
        cluster = testbed.getCluster();
        job = deployment.getJob();
        program = new ApplicationProgram(
                Payments.createApplication(job.inputTopic(), job.getOutputTopic(), Job.WINDOW), job.applicationId());
    }

    /** Fills the empty input, the changelog and the state directory of the first worker. */
    void fillState() throws IOException {
        // A worker creates the topics and the identity record.
        deployment.startWorker(0, testbed.getAllCores(), 1, 0, WorkerSpec.Traffic.STEADY);
        try (AssignmentReader assignments = deployment.openAssignmentReader()) {
            ClusterAdmin.waitUntil(
                    "running tasks", () -> assignments.readAssignment().owners().size() == job.partitionCount());
        }
        deployment.stopWorkers();
        deployment.getInput().extendTo(deployment.getInput().getLiveIdCount());
        LogDescription description = describeTopics();
        Path scratch = deployment.getStateDirectory(0).resolveSibling("segments");
        List<Path> segments;
        try (StateDirectory directory = StateDirectories.open(
                new LocalFileSystem(),
                deployment.getStateDirectory(0).resolve(job.applicationId()),
                StoreOptions.forMemoryBudget(MEMORY_BUDGET_BYTES),
                Runnable::run,
                new SecureRandom())) {
            segments = IntStream.range(0, job.partitionCount())
                    .parallel()
                    .mapToObj(partition -> writeSegment(directory, description, partition, scratch))
                    .toList();
        }
        installSegments(segments, scratch);
        deployment.skipResults();
    }

    private LogDescription describeTopics() {
        AttestConfig config = AttestConfig.of(Map.of(
                AttestConfig.BOOTSTRAP_SERVERS, job.bootstrapServers(),
                AttestConfig.APPLICATION_ID, job.applicationId(),
                AttestConfig.STATE_DIR, deployment.getStateDirectory(0).toString()));
        try (Log log = KafkaLog.connect(config, job.applicationId())) {
            return log.describeTopics(program.getTopics().listAll()).join();
        }
    }

    private Path writeSegment(StateDirectory directory, LogDescription description, int partition, Path scratch) {
        TopicPartition changelog = new TopicPartition(program.getTopics().getChangelog(), partition);
        ListOffsetsResultInfo end = ClusterAdmin.getResult(cluster.getAdmin()
                .listOffsets(Map.of(changelog, OffsetSpec.latest()))
                .partitionResult(changelog));
        UUID topicId = Objects.requireNonNull(description.topics().get(changelog.topic()))
                .id();
        try (TaskStore store = directory.openTask(new TaskIdentity(description.clusterId(), topicId, partition));
                SlicedInput input =
                        new SlicedInput(job.bootstrapServers(), new TopicPartition(job.inputTopic(), partition));
                ChangelogSegment segment = new ChangelogSegment(
                        scratch.resolve(changelog.toString()),
                        end.offset(),
                        end.leaderEpoch().orElse(0))) {
            store.setRole(CopyRole.OWNER);
            WriteBuffer buffer = store.openWriteBuffer(program.getStores());
            Execution execution = program.startExecution(new ExecutionContext(
                    partition,
                    buffer,
                    InputProgress.INITIAL,
                    input,
                    description,
                    Clock.SYSTEM,
                    () -> {},
                    new LocalQueries(description)));
            UUID sessionId = UUID.randomUUID();
            while (input.fetchSlice(commitSize)) {
                while (execution.processInput()) {}
                CommitRecord record =
                        buffer.seal(sessionId, 0, execution.drain().progress());
                store.apply(new CommittedRecord(record, segment.appendCommit(record.encodeParts(MAX_PART_BYTES))));
                store.runMaintenance(System.currentTimeMillis());
            }
            store.requestCheckpoint();
            store.runMaintenance(System.currentTimeMillis());
            return segment.getPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A broker that was killed builds the indexes of a new segment when it starts. */
    private void installSegments(List<Path> segments, Path scratch) throws IOException {
        cluster.getBrokers().forEach(ChildProcess::kill);
        for (Path segment : segments) {
            for (BrokerNode node : cluster.getNodes()) {
                Files.copy(
                        segment,
                        node.getDataDirectory().resolve(scratch.relativize(segment)),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            Files.delete(segment);
        }
        Host.deleteDirectory(scratch);
        cluster.getBrokers().forEach(ChildProcess::start);
        cluster.waitForBrokers();
    }
}
