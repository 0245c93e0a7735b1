package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The disks of feature level 1 have no topic IDs, so only the consumer group shows their age once the changelog and the control
 * topic are lost. The fixture has deduplicated "a" and "b", and its older disk only "a".
 */
class Level1ReseedTest {
    private static final Path DIRECTORY = Path.of("/state");
    private static final ResultPolicy RESULTS_MATCH = new ResultPolicy(false, false, true);
    private static final List<Integer> PARTITIONS =
            IntStream.range(0, Deployment.TASK_COUNT).boxed().toList();

    private final Deployment deployment = new Deployment(1, "input", "output");

    @BeforeEach
    void loseInternalTopics() {
        deployment.loadLevel1Fixture("deduplication");
        deployment.settle();
        deployment.cluster.createTopics(Deployment.INTERNAL_TOPICS, Deployment.TASK_COUNT, 1 << 20);
        deployment.deploy(createApplication(), 0);
        deployment.killWorker(0);
    }

    @Test
    void reseedComparesAPositionOfAnUnknownTopicIdWithTheGroup() throws IOException {
        var recovery = new DeploymentRecovery(deployment, deployment.loadLevel1Disk(0, "deduplication-older-disk"));

        recovery.applyAction(Level1ReseedTest::reseedTasks);

        assertThatThrownBy(() -> recovery.applyAction(Level1ReseedTest::resumeTasks))
                .hasMessageContaining("tasks without a commit");
    }

    @Test
    void newestDiskContinuesExactly() throws IOException {
        var recovery = new DeploymentRecovery(deployment, deployment.loadLevel1Disk(0, "deduplication-disk"));

        recovery.applyAction(Level1ReseedTest::reseedTasks);
        recovery.applyAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), true, RESULTS_MATCH));
        recovery.applyAction(log -> SetAside.moveCopies(log, List.of(), DIRECTORY, false));
        recovery.applyAction(Level1ReseedTest::resumeTasks);

        List.of("a", "b", "c")
                .forEach(value -> deployment.sendToAll("input", value, deployment.scheduler.getEpochMs()));
        deployment.deploy(createApplication(), 0);
        deployment.getWorker(0).throwNextHalt();
        PARTITIONS.forEach(partition ->
                assertThat(deployment.readValues("output", partition)).containsExactly("a", "b", "c"));
    }

    private static void reseedTasks(DamagedLog log) {
        Reseed.writeCopies(log, PARTITIONS, DIRECTORY, ResultPolicy.EXACT);
    }

    private static void resumeTasks(DamagedLog log) {
        Resume.clearHalts(log, PARTITIONS, RESULTS_MATCH);
    }

    private static Application createApplication() {
        var output = Topic.of("output", Serdes.String(), Serdes.String());
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofHours(1));
        return Application.builder()
                .addStore(seen)
                .addOutput(output, Partitioning.SAME_AS_INPUT)
                .addInput(
                        Topic.of("input", Serdes.String(), Serdes.String()),
                        Processors.deduplicate(seen, record -> record.getValue(), Processors.forward(output)))
                .build();
    }
}
