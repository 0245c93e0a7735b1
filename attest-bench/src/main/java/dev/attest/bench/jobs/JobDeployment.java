package dev.attest.bench.jobs;

import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import dev.attest.bench.testbed.Topic;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/** The topics, the state directory and the worker of one measurement. Closing it deletes all topics of the testbed. */
public final class JobDeployment implements AutoCloseable {
    private final Testbed testbed;
    private final Topic resultTopic;
    private final Path directory;
    private final ChildProcess worker;

    /** {@code commandFactory} receives a temporary directory. */
    JobDeployment(Testbed testbed, JobSpec spec, int partitionCount, Function<Path, List<String>> commandFactory)
            throws IOException {
        this(
                testbed,
                Map.of(spec.getEventTopic(), partitionCount, spec.getTableTopic(), partitionCount),
                spec.getResultTopic(),
                partitionCount,
                directory -> Stream.concat(commandFactory.apply(directory).stream(), spec.formatArguments().stream())
                        .toList());
    }

    /** {@code inputs} has the partition count of each input topic. */
    public JobDeployment(
            Testbed testbed,
            Map<String, Integer> inputs,
            String resultTopicName,
            int partitionCount,
            Function<Path, List<String>> commandFactory)
            throws IOException {
        this.testbed = testbed;
        Admin admin = testbed.getCluster().getAdmin();
        inputs.forEach((topic, count) -> ClusterAdmin.createTopic(admin, topic, count, Map.of()));
        ClusterAdmin.createTopic(admin, resultTopicName, partitionCount, Map.of());
        resultTopic = new Topic(testbed.getCluster(), resultTopicName, partitionCount);

        directory = Files.createTempDirectory("attest-job");
        List<String> command = new ArrayList<>(commandFactory.apply(directory));
        command.add("bootstrap.servers=" + testbed.getCluster().getBootstrapServers());
        command.add("state.dir=" + directory.resolve("state"));
        worker = new ChildProcess(
                testbed.getWorkerCores().confineCommand(command),
                Map.of(),
                directory.resolve("worker.log"),
                ChildProcess.Lifetime.ATTACHED);
    }

    public ChildProcess getWorker() {
        return worker;
    }

    public ResultReader openResults() {
        return new ResultReader(resultTopic);
    }

    /** The JVM sizes itself for one core at its start. Further cores then let its compilers finish sooner. */
    public void startWorker() {
        worker.start();
        Host.sleep(Duration.ofSeconds(1));
        testbed.getAllCores().confineProcess(worker.getHandle());
    }

    @Override
    public void close() {
        worker.close();
        Host.deleteDirectory(directory);
        Admin admin = testbed.getCluster().getAdmin();
        ClusterAdmin.getResult(
                admin.deleteTopics(ClusterAdmin.getResult(admin.listTopics().names()))
                        .all());
    }
}
