package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.config.ConfigurationException;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.execution.ApplicationProgram;
import dev.attest.membership.Heartbeat;
import dev.attest.program.Program;
import dev.attest.store.FeatureLevel;
import dev.attest.task.CopyReport;
import dev.attest.testkit.simulation.ClusterFixture;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with ordered stages continues from the data of earlier releases, which {@code src/test/fixtures} has written. */
class StageUpgradeTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/stage-upgrade");

    private final Scheduler scheduler = new Scheduler(2);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final SimulatedDisk disk = new SimulatedDisk(2);

    static List<String> listFixtures() throws IOException {
        try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void resultsEqualThoseOfAnUninterruptedRun(String fixture) throws IOException {
        Program program = loadFixture(fixture);
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(10_000);
        assertThat(worker.getStatus().report().copies())
                .hasSize(UpgradeJob.TASK_COUNT)
                .noneMatch(CopyReport::isRebuilding);
        assertThat(readResults(cluster))
                .as("without new input")
                .containsExactlyElementsOf(computeExpectedResults(program, UpgradeJob.UPGRADE_STEP));

        for (int step = UpgradeJob.UPGRADE_STEP; step < UpgradeJob.STEP_COUNT; step++) {
            UpgradeJob.createInput(step).forEach(cluster::append);
            scheduler.runFor(20);
        }
        scheduler.runFor(10_000);
        assertThat(readResults(cluster))
                .containsExactlyElementsOf(computeExpectedResults(program, UpgradeJob.STEP_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void backlogEmptyDiskAndCrashesChangeNoResult(String fixture) throws IOException {
        Program program = loadFixture(fixture);
        disk.remove(Path.of("/state"));
        IntStream.range(UpgradeJob.UPGRADE_STEP, UpgradeJob.STEP_COUNT)
                .forEach(step -> UpgradeJob.createInput(step).forEach(cluster::append));
        AtomicInteger commitCount = new AtomicInteger();
        cluster.setListener((sessionId, records) -> commitCount.addAndGet(sessionId == null ? 0 : 1));
        for (int crashCount = 0; crashCount < 6; crashCount++) {
            DriverWorker worker =
                    new DriverWorker(program, scheduler, scheduler, cluster, disk, /* writeBufferBytes= */ 500);
            commitCount.set(0);
            assertThat(scheduler.runUntil(() -> commitCount.get() > 0, 30_000)).isTrue();
            worker.kill();
            disk.losePower();
        }
        var unused = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(20_000);
        assertThat(readResults(cluster))
                .containsExactlyElementsOf(computeExpectedResults(program, UpgradeJob.STEP_COUNT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0-UNTIMED-1-CRASH.zip", "0.3.0-MERGED-1-CRASH.zip"})
    void newEventWithAnOldTimestampFollowsTheWaitingEventsOfItsTask(String fixture) throws IOException {
        Program program = loadFixture(fixture);
        var lastInput = UpgradeJob.createInput(UpgradeJob.UPGRADE_STEP - 1);
        ProducerRecord<byte[], byte[]> last = lastInput.get(lastInput.size() - 1);
        long timestampMs = last.timestamp() - 1;
        cluster.append(new ProducerRecord<>(last.topic(), last.partition(), timestampMs, last.key(), last.value()));
        var unused = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(10_000);
        assertThat(readResults(cluster))
                .filteredOn(result -> result.startsWith(timestampMs + " ") && result.contains("event"))
                .singleElement()
                .asString()
                .contains("event after " + last.timestamp());
    }

    @Test
    void workerIsRefusedWhileOneOfTheEarlierReleaseRuns() throws IOException {
        Program program = loadFixture("0.3.0-MERGED-1-IDLE.zip");
        WorkerId older =
                Deployment.readControl(cluster).getRoster().listMembers().get(0).worker();
        for (long delayMs = 0; delayMs < 30_000; delayMs += 200) {
            byte[] heartbeat = new WireWriter(2)
                    .writeWorker(older)
                    .writeLong(delayMs)
                    .writeEnum(Heartbeat.State.ACTIVE)
                    .writeLong(0)
                    .writeList(List.of(), details -> {})
                    .toByteArray();
            scheduler.schedule(
                    delayMs, () -> cluster.append(new ProducerRecord<>("test-heartbeat", 0, null, heartbeat)));
        }
        DriverWorker refused = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(4));
        assertThatThrownBy(() -> scheduler.runFor(30_000))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("of an older release is running");
        refused.kill();
        scheduler.runFor(30_000);
        assertThat(Deployment.readControl(cluster).getFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_3);

        var unused = new DriverWorker(program, scheduler, scheduler, cluster, disk);
        scheduler.runFor(30_000);
        assertThat(Deployment.readControl(cluster).getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void versionThatNoLongerOrdersTheStageProcessesItsWaitingRecords() throws IOException {
        var unusedProgram = loadFixture("0.3.0-MERGED-1-CRASH.zip");
        Application unordered = UpgradeJob.createApplication(InputMode.MERGED, InputMode.PRIORITY, 1);
        assertThat(unordered.hasOrderedStages()).isFalse();
        var unused = new DriverWorker(
                new ApplicationProgram(unordered, TestDriver.APPLICATION_ID), scheduler, scheduler, cluster, disk);
        scheduler.runFor(30_000);
        assertThat(readResults(cluster))
                .filteredOn(result -> result.contains("event"))
                .map(result -> result.split(" ", 2)[0])
                .hasSize(UpgradeJob.UPGRADE_STEP)
                .doesNotHaveDuplicates();
    }

    private Program loadFixture(String name) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(FIXTURE_DIRECTORY.resolve(name));
                Stream<Path> files = Files.walk(archive.getPath("/state"))) {
            ClusterFixture.loadFile(archive.getPath("topics.txt"), cluster, scheduler);
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                disk.writeFile(Path.of(file.toString()), Files.readAllBytes(file));
            }
        }
        String[] fields = name.split("-", -1);
        return new ApplicationProgram(
                UpgradeJob.createApplication(InputMode.valueOf(fields[1]), Integer.parseInt(fields[2])),
                TestDriver.APPLICATION_ID);
    }

    private static List<String> computeExpectedResults(Program program, int stepCount) {
        Scheduler scheduler = new Scheduler(3);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopics(program.getTopics(), UpgradeJob.TASK_COUNT, 1 << 20);
        IntStream.range(0, stepCount)
                .forEach(step -> UpgradeJob.createInput(step).forEach(cluster::append));
        var unused = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(3));
        scheduler.runFor(10_000);
        List<String> results = readResults(cluster);
        assertThat(results)
                .filteredOn(result -> result.contains("event") && result.endsWith("counted true"))
                .hasSize(stepCount);
        return results;
    }

    private static List<String> readResults(SimulatedCluster cluster) {
        return IntStream.range(0, UpgradeJob.TASK_COUNT)
                .mapToObj(partition -> cluster.getPartition(new TopicPartition("results", partition)))
                .flatMap(partition -> partition.readCommitted(0).stream())
                .map(record -> record.timestamp() + " " + new String(record.key(), UTF_8) + " "
                        + new String(record.value(), UTF_8))
                .sorted()
                .toList();
    }
}
